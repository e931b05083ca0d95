package daemon

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

func TestNodeThatItsPeersCannotReachNamesTheCause(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	startNodes(nodes...)
	node := nodes[2]
	node.stop()
	nodeConfig, err := config.ReadNode(node.ConfigPath)
	require.NoError(t, err)
	nodeConfig.ListenAddress = porttest.ReserveAddresses(t, 1)[0]
	require.NoError(t, nodeConfig.Save(node.ConfigPath))
	node.URL = "http://" + nodeConfig.ListenAddress
	node.start()
	require.Eventually(t, func() bool {
		_, body := node.sendRequest(http.MethodGet, "/readyz", "")
		return strings.Contains(body, "the peers [n1 n2] cannot reach its registered URL")
	}, testTimeout, pollInterval)
}
