//go:build long

package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestCutOffNodeStopsAcceptingARevokedToken(t *testing.T) {
	network := &localcluster.Network{}
	t.Cleanup(network.Close)
	l := startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: 1, ConfigureNode: network.ConfigureNode})
	cluster := l.old
	require.NoError(t, network.GetError())
	clusterFlag := "--cluster=" + cluster.GetClusterFilePath()
	token := strings.TrimSpace(runCommand(t, 0, "token", "create", "auditor", "--role", "audit", clusterFlag).stdout)
	others, isolated := cluster.Nodes[:2], cluster.Nodes[2:]
	waitForStatus := func(expected int) {
		t.Helper()
		waitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, isolated[0].URL+"/v1/partitions/0/root", nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return checkContains(response.Status, fmt.Sprint(expected))
		})
	}
	setLinks := func(state localcluster.LinkState) {
		network.SetLinks(others, isolated, state)
		network.SetLinks(isolated, others, state)
	}
	waitForStatus(http.StatusOK)

	// The archive would tell the isolated node of the revocation before its lease ends.
	require.NoError(t, os.Remove(l.mountPath))
	setLinks(localcluster.LinkReset)
	tokenID := fmt.Sprintf("%.8x", sha256.Sum256([]byte(token)))
	// The command line would tell the isolated node itself, so only n1 is asked.
	revocation, err := http.NewRequestWithContext(t.Context(), http.MethodPost, others[0].URL+"/v1/tokens/"+tokenID+"/revoke", nil)
	require.NoError(t, err)
	revocation.Header.Set("Authorization", "Bearer "+cluster.GetClusterFile().Token)
	response, err := http.DefaultClient.Do(revocation)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	waitForStatus(http.StatusServiceUnavailable)

	setLinks(localcluster.LinkOpen)
	waitForStatus(http.StatusUnauthorized)
}
