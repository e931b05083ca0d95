//go:build long

package e2e

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestPauseCoversGatewaysThatTheAnsweringNodeLacks(t *testing.T) {
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 2, PartitionCount: 2, ReplicaCount: 1, ConfigureNode: func(node *config.Node) {
		node.Cluster.PartitionReplicas, node.Cluster.ControlReplicas = [][]group.NodeID{{1}, {2}}, []group.NodeID{1}
		node.Cluster.DisableBalancing = true
		if cards, wires := node.Cluster.Gateways[0], node.Cluster.Gateways[0]; node.ID == 1 {
			cards.Name, wires.Name = "cards", "wires"
			node.Cluster.Gateways = append(slices.Clone(node.Cluster.Gateways), cards, wires)
		} else {
			node.Cluster.Gateways = node.Cluster.Gateways[:1]
		}
	}})
	runCommand(t, 0, "module", "deploy", "testdata/twogateways", "--cluster", cluster.GetClusterFilePath())
	file, filePath := cluster.GetClusterFile(), filepath.Join(t.TempDir(), "cluster.json")
	file.Nodes = file.Nodes[1:]
	require.NoError(t, config.WriteJSONFile(filePath, file))
	requirePaused := func(expected ...string) {
		status, err := cluster.Client.GetStatus(t.Context())
		require.NoError(t, err)
		for _, partition := range status.Partitions {
			var paused []string
			for _, outbox := range partition.Outboxes {
				if outbox.Paused {
					paused = append(paused, outbox.Gateway)
				}
			}
			require.Equal(t, expected, paused, "partition %d", partition.ID)
		}
	}

	runCommand(t, 0, "effects", "pause", "--cluster", filePath)
	requirePaused("bank", "cards", "wires")
	for _, gateway := range []string{"bank", "cards", "wires"} {
		runCommand(t, 0, "effects", "resume", "--gateway", gateway, "--cluster", filePath)
	}
	requirePaused()
	for _, partition := range []string{"0", "1"} {
		sendHTTP(t, http.MethodPost, file.Nodes[0].URL+"/v1/partitions/"+partition+"/effects", `{"action": "pause"}`,
			"Authorization", "Bearer "+file.Token, "Idempotency-Key", cluster.Client.NewCommandID().String())
	}
	requirePaused("bank", "cards", "wires")
}

func TestCredentialInAGatewayURLIsNotLogged(t *testing.T) {
	f := startBankFixture(t, func(gateway *config.Gateway) {
		gateway.URL = strings.Replace(gateway.URL, "://", "://private-user:private-password@", 1) + "/private-path?key=private-key"
	})
	f.submitPayout("paid", fixedAnswer{})
	f.waitForSends("paid", 1)
	f.cluster.KillAll()
	require.NoError(t, filepath.WalkDir(f.cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		isConfig := func(node *localcluster.Node) bool { return node.ConfigPath == path }
		if err != nil || !entry.Type().IsRegular() || slices.ContainsFunc(f.cluster.Nodes, isConfig) {
			return err
		}
		content, err := os.ReadFile(path)
		require.False(t, bytes.Contains(content, []byte("private-")), "%s holds the credential", path)
		return err
	}))
}

func TestRestoreTakesTheCredentialOfAURLFromTheBackup(t *testing.T) {
	d := startDecisionTest(t, http.StatusBadRequest)
	original := d.old.Nodes[0]
	changeURL := func(old, replacement string) string {
		original.Stop()
		node, err := config.ReadNode(original.ConfigPath)
		require.NoError(t, err)
		gateway := &node.Cluster.Gateways[0]
		gateway.URL = strings.Replace(gateway.URL, old, replacement, 1) + "/next"
		require.NoError(t, errors.Join(node.Save(original.ConfigPath), original.Start(), d.old.WaitUntilServing(t.Context())))
		return gateway.URL
	}
	changeURL("://", "://user:password@")
	d.createBackup(d.old.GetClusterFilePath())
	expectedURL := changeURL("", "")
	d.nightly.run(0, "effects", "pause")
	original.Kill()
	node, err := config.ReadNode(d.restoreToNode().getConfigPath())
	require.NoError(t, err)
	require.Equal(t, expectedURL, node.Cluster.Gateways[0].URL)
}

func TestPauseCoversGatewaysThatALaterDeploymentNames(t *testing.T) {
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 2, PartitionCount: 1, ReplicaCount: 1, ConfigureNode: func(node *config.Node) {
		node.Cluster.PartitionReplicas, node.Cluster.ControlReplicas = [][]group.NodeID{{1}}, []group.NodeID{1}
		node.Cluster.DisableBalancing, node.Cluster.Gateways = true, slices.Clone(node.Cluster.Gateways[:1])
		if cards, wires := node.Cluster.Gateways[0], node.Cluster.Gateways[0]; node.ID == 1 {
			cards.Name, wires.Name = "cards", "wires"
			node.Cluster.Gateways = append(node.Cluster.Gateways, cards, wires)
		}
	}})
	file, filePath := cluster.GetClusterFile(), filepath.Join(t.TempDir(), "cluster.json")
	file.Nodes = file.Nodes[1:]
	require.NoError(t, config.WriteJSONFile(filePath, file))
	runCommand(t, 0, "effects", "pause", "--cluster", filePath)
	runCommand(t, 0, "module", "deploy", "testdata/twogateways", "--cluster", cluster.GetClusterFilePath())
	runCommand(t, 0, "submit", "orders", "place_order", `{"id": "1", "amount_cents": 1}`, "--cluster", cluster.GetClusterFilePath())
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Partitions[0].Outboxes, 3)
	for _, outbox := range status.Partitions[0].Outboxes {
		require.True(t, outbox.Paused, outbox.Gateway)
	}
}
