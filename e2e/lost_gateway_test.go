//go:build long

package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const changedScopeText = "URL or credential has changed"

func startSingleNodeLineage(t *testing.T) *lineageTest {
	l := startLineageTest(t, localcluster.Options{
		NodeCount: 1, PartitionCount: 1, Gateway: config.Gateway{RequestTimeout: config.Duration(time.Second)},
	})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	return l
}

func (n *restoredNode) getConfigPath() string {
	return daemon.GetConfigPath(filepath.Dir(n.clusterFilePath), 1)
}

func editGateways(t *testing.T, configPath string, edit func([]config.Gateway) []config.Gateway) {
	node, err := config.ReadNode(configPath)
	require.NoError(t, err)
	node.Cluster.Gateways = edit(node.Cluster.Gateways)
	require.NoError(t, node.Save(configPath))
}

func TestRestoreReportsAGatewayThatOnlyLostHistoryHad(t *testing.T) {
	l := startSingleNodeLineage(t)
	addGateway := func(configPath, query string) {
		editGateways(t, configPath, func(gateways []config.Gateway) []config.Gateway {
			added := gateways[0]
			added.Name, added.URL, added.LostScopes = "second", added.URL+query, nil
			return append(gateways, added)
		})
	}
	original := l.old.Nodes[0]
	original.Stop()
	addGateway(original.ConfigPath, "?account=second")
	require.NoError(t, original.Start())
	l.registerAndArchive(l.old.Client, 0)
	original.Kill()

	restored := l.restoreToNode("--no-roll-forward")
	require.NoError(t, restored.Start())
	const holdText = "1 lost payments are open"
	require.Equal(t, holdText, waitForLogLine(t, restored.Process, "payments are matched and resume", holdText))
	page, err := restored.client.ListLostPayments(t.Context(), "bank", "")
	require.NoError(t, err)
	require.Contains(t, page.Payments[0].Detail, `gateway "second"`)

	// The listing of another account does not show the lost history's payments.
	restored.Stop()
	addGateway(restored.getConfigPath(), "?account=third")
	require.NoError(t, restored.Start())
	require.Equal(t, changedScopeText, waitForLogLine(t, restored.Process, "payments are matched and resume", changedScopeText))
	acknowledgement := client.Acknowledgement{Keys: []string{page.Payments[0].Key}, Booked: true}
	require.NoError(t, restored.client.AcknowledgeLostPayments(t.Context(), "bank", acknowledgement))
	waitForLogLine(t, restored.Process, "payments are matched and resume")
	require.Contains(t, runCommand(t, 0, "status", "--cluster", restored.clusterFilePath).stdout, "second is held")
}

func TestRestoreOntoANewArchiveNoticesAScopeThatChangesBeforeTheFirstStart(t *testing.T) {
	l := startSingleNodeLineage(t)
	l.old.Nodes[0].Kill()
	restored := l.restoreToNode("--no-roll-forward", "--new-archive", "--archive", filepath.Join(t.TempDir(), "new"))
	editGateways(t, restored.getConfigPath(), func(gateways []config.Gateway) []config.Gateway {
		gateways[0].URL += "?account=second"
		return gateways
	})
	require.NoError(t, restored.Start())
	require.Equal(t, changedScopeText,
		waitForLogLine(t, restored.Process, "payments are matched and resume", "lost payments are open", changedScopeText))
}

func TestRestoreKeepsAKeyRetentionThatWasLoweredAfterTheBackup(t *testing.T) {
	const lowered = config.Duration(time.Minute)
	l := startSingleNodeLineage(t)
	original := l.old.Nodes[0]
	original.Stop()
	editGateways(t, original.ConfigPath, func(gateways []config.Gateway) []config.Gateway {
		gateways[0].KeyRetention = lowered
		return gateways
	})
	require.NoError(t, original.Start())
	l.registerAndArchive(l.old.Client, 0)
	original.Kill()
	node, err := config.ReadNode(l.restoreToNode().getConfigPath())
	require.NoError(t, err)
	gateway := node.Cluster.Gateways[0]
	require.Equal(t, lowered, gateway.KeyRetention)
}
