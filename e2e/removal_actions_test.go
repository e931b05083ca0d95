//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestNodesRecordTheirOwnRemovalBeforeTheyAreRefused(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--nodes", "8", "--partitions", "1")
	file, err := client.LoadClusterFile(cluster.clusterFilePath)
	require.NoError(t, err)
	cluster.runClientCommand(t, 0, "cluster", "drain", "n6", "n7", "n8")
	for _, node := range file.Nodes[5:] {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/v1/nodes/"+node.ID+"/remove", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+file.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		time.Sleep(time.Second / 3) // The nodes forward their actions once a second, at about the same moment.
	}
	waitUntil(t, func() error {
		if count := strings.Count(cluster.runClientCommand(t, 0, "cluster", "actions").stdout, "/remove"); count != 3 {
			return fmt.Errorf("%d of 3 removals are recorded", count)
		}
		return nil
	})
	cluster.runClientCommand(t, 0, "cluster", "remove", "n6", "n7", "n8")
}
