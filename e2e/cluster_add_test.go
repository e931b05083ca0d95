//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/membership"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

func TestClusterAddRegistersOnlyNodesThatCanRun(t *testing.T) {
	const addedCount = 6
	cluster := createDevCluster(t, "--tls", "--nodes", "3", "--partitions", "1")
	clusterFilePath, addresses := filepath.Join(cluster.directory, "cluster.json"), porttest.ReserveAddresses(t, addedCount)
	connection, err := client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: cluster.Token, CertificateAuthorityFile: cluster.CertificateAuthority})
	require.NoError(t, err)
	defer connection.Close()
	addNode := func(url string) error {
		_, err := membership.AddNode(t.Context(), connection, clusterFilePath, client.NodeAddress{URL: url})
		return err
	}
	requireNodeCount := func(t *testing.T, expected int) {
		list, err := connection.ListConfirmedNodes(t.Context())
		require.NoError(t, err)
		require.Len(t, list.Nodes, expected)
		file, err := client.LoadClusterFile(clusterFilePath)
		require.NoError(t, err)
		require.Len(t, file.Nodes, expected)
	}

	t.Run("concurrent", func(t *testing.T) {
		var additions errgroup.Group
		for _, address := range addresses[1:] {
			additions.Go(func() error { return addNode("https://" + address) })
		}
		require.NoError(t, additions.Wait())
		requireNodeCount(t, 3+addedCount-1)
	})
	t.Run("another spelling", func(t *testing.T) {
		for _, host := range []string{"localhost:", "LOCALHOST.:", "127.0.0.1:0", "[::ffff:127.0.0.1]:"} {
			url := strings.Replace(cluster.Nodes[0].URL, "127.0.0.1:", host, 1)
			require.ErrorContains(t, addNode(url), "is the address of n1", url)
			require.ErrorContains(t, membership.SetNodeURL(t.Context(), connection, clusterFilePath, "n4", url), "is the address of n1", url)
		}
	})
	t.Run("missing key", func(t *testing.T) {
		require.NoError(t, os.Remove(filepath.Join(cluster.directory, "tls", "ca.key")))
		url := "https://" + addresses[0]
		for _, err := range []error{addNode(url), membership.SetNodeURL(t.Context(), connection, clusterFilePath, "n4", url)} {
			require.ErrorContains(t, err, "ca.key")
			require.NotContains(t, err.Error(), "is registered")
		}
		require.NoError(t, addNode("https://"+addresses[1]), "a repeat issues no certificate")
		requireNodeCount(t, 3+addedCount-1)
	})
}
