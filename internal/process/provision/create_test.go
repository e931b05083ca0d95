package provision

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
)

func newClusterOptions(t *testing.T, nodeCount, partitionCount, replicaCount int) ClusterOptions {
	options := ClusterOptions{Directory: t.TempDir(), PartitionCount: partitionCount, ReplicaCount: replicaCount, DedupRetention: time.Hour}
	for index := range nodeCount {
		options.NodeURLs = append(options.NodeURLs, fmt.Sprintf("http://127.0.0.1:%d", 7100+index))
	}
	return options
}

func TestCreateClusterWritesPrivateConfigsAndTrustRoot(t *testing.T) {
	options := newClusterOptions(t, 3, 8, 3)
	created, err := CreateCluster(options)
	require.NoError(t, err)
	content, err := os.ReadFile(created.TrustRootPath)
	require.NoError(t, err)
	trustRoot, err := audit.ParseTrustRoot(string(content))
	require.NoError(t, err)
	var signers []*audit.Signer
	var chain []string

	for _, node := range created.Nodes {
		info, err := os.Stat(node.ConfigPath)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		loaded, err := config.LoadNode(node.ConfigPath)
		require.NoError(t, err)
		require.Equal(t, node.DataDirectory, loaded.DataDirectory)
		require.Equal(t, config.HashToken(created.Token), loaded.TokenHash)
		require.Equal(t, group.ID(5), loaded.Cluster.Placement.GetPartition("member:r13/M1"))

		signer, err := audit.NewSigner(loaded.SigningKey)
		require.NoError(t, err)
		signers, chain = append(signers, signer), loaded.Cluster.AuditMemberships[:1]
	}
	authority, _, _ := strings.Cut(string(content), "+")
	text := (&audit.Checkpoint{Origin: audit.Origin{Authority: authority}}).Format()
	_, err = trustRoot.VerifyCheckpoint(audit.JoinNote(text, signers[0].Sign(text), signers[2].Sign(text)), chain, 0)
	require.NoError(t, err)

	_, err = CreateCluster(options)
	require.ErrorContains(t, err, "n1.json exists")
}

func TestPlacementIsBalanced(t *testing.T) {
	for _, shape := range [][3]int{{5, 64, 5}, {5, 8, 3}, {6, 64, 3}, {7, 64, 5}, {300, 64, 5}, {1, 4, 1}} {
		options := newClusterOptions(t, shape[0], shape[1], shape[2])
		cluster, err := buildCluster(&options)
		require.NoError(t, err)
		replicaCounts, leaderCounts := map[group.NodeID]int{}, map[group.NodeID]int{}
		for _, replicas := range cluster.PartitionReplicas {
			leaderCounts[replicas[0]]++
			for _, id := range replicas {
				replicaCounts[id]++
			}
		}
		for _, peer := range cluster.Nodes {
			require.InDelta(t, float64(shape[1]*shape[2])/float64(shape[0]), replicaCounts[peer.ID], 0.999, "shape %v", shape)
			require.InDelta(t, float64(shape[1])/float64(shape[0]), leaderCounts[peer.ID], 1.5, "shape %v", shape)
		}
	}
}

func TestCreateClusterRefusesInvalidOptions(t *testing.T) {
	for expectedError, edit := range map[string]func(*ClusterOptions){
		"replica count is 4":   func(options *ClusterOptions) { options.ReplicaCount = 4 },
		"partition count is 0": func(options *ClusterOptions) { options.PartitionCount = 0 },
		"dedup_retention":      func(options *ClusterOptions) { options.DedupRetention = 0 },
		"expected a loopback":  func(options *ClusterOptions) { options.NodeURLs[1] = "http://0.0.0.0:7100" },
		"expected http://":     func(options *ClusterOptions) { options.NodeURLs[1] = "127.0.0.1:7101" },
		"expected both unique": func(options *ClusterOptions) { options.NodeURLs[1] = options.NodeURLs[0] },
		"gateways[0].url":      func(options *ClusterOptions) { options.Gateways = []config.Gateway{{Name: "bank"}} },
		"dial_addresses: node 9": func(options *ClusterOptions) {
			options.ConfigureNode = func(node *config.Node) { node.DialAddresses = map[group.NodeID]string{9: "127.0.0.1:1"} }
		},
	} {
		options := newClusterOptions(t, 3, 8, 3)
		edit(&options)
		_, err := CreateCluster(options)
		require.ErrorContains(t, err, expectedError)
		entries, err := os.ReadDir(options.Directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestLoadNodeChecksEditedConfig(t *testing.T) {
	created, err := CreateCluster(newClusterOptions(t, 1, 1, 1))
	require.NoError(t, err)
	path := created.Nodes[0].ConfigPath
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	loadEdited := func(content string) error {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := config.LoadNode(path)
		return err
	}
	require.NoError(t, loadEdited("\uFEFF"+strings.ReplaceAll(string(original), "\n", "\r\n")))
	require.ErrorContains(t, loadEdited(strings.Replace(string(original), "token_hash", "token", 1)), `unknown field "token"`)
	require.ErrorContains(t, loadEdited(strings.Replace(string(original), `"n1"`, `"."`, 1)), "inside its data_directory")
	require.ErrorContains(t, loadEdited(strings.Replace(string(original), "127.0.0.1", "0.0.0.0", 1)), "expected a loopback")
}
