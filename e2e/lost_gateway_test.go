//go:build long

package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func startSingleNodeLineage(t *testing.T) *lineageTest {
	l := startLineageTest(t, localcluster.Options{
		NodeCount: 1, PartitionCount: 1, Gateway: config.Gateway{RequestTimeout: config.Duration(time.Second)},
	})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	return l
}

func (n *restoredNode) getConfigPath() string {
	return provision.GetConfigPath(filepath.Dir(n.clusterFilePath), 1)
}

func editGateways(t *testing.T, configPath string, edit func([]config.Gateway) []config.Gateway) {
	node, err := config.ReadNode(configPath)
	require.NoError(t, err)
	node.Cluster.Gateways = edit(node.Cluster.Gateways)
	require.NoError(t, node.Save(configPath))
}

// payClaim returns once the original cluster of one partition has paid a claim.
func (l *lineageTest) payClaim() {
	require.NoError(l, l.old.WaitUntilServing(l.Context()))
	l.enrollEntities()
	l.submitClaim("paid")
	l.waitForStatus(l.old.Client, 0, func(status client.PartitionStatus) bool {
		return len(status.Outboxes) > 0 && status.Outboxes[0].AppliedCount == 1
	})
}

// waitForHoldThatNeedsAStatement returns once restored has rejected the gateway's listing as evidence.
func (l *lineageTest) waitForHoldThatNeedsAStatement(restored *restoredNode) {
	const holdText = "URL or credential has changed"
	require.Equal(l, holdText, waitForLogLine(l.T, restored.Process, "payments are matched and resume", holdText))
}

func TestRestoreKeepsAGatewayThatWasAddedAfterTheBackup(t *testing.T) {
	l := startSingleNodeLineage(t)
	original := l.old.Nodes[0]
	original.Stop()
	var added config.Gateway
	editGateways(t, original.ConfigPath, func(gateways []config.Gateway) []config.Gateway {
		added = gateways[0]
		added.Name, added.URL = "second", added.URL+"?account=second"
		return append(gateways, added)
	})
	require.NoError(t, original.Start())
	l.registerAndArchive(l.old.Client, 0)
	original.Kill()
	node, err := config.ReadNode(l.restoreToNode().getConfigPath())
	require.NoError(t, err)
	require.Equal(t, added, node.Cluster.Gateways[1])
}

func TestRestoreOntoANewArchiveNoticesAScopeThatChangesBeforeTheFirstStart(t *testing.T) {
	t.Run("backup before the first payment", func(t *testing.T) {
		verifyScopeChangeOnANewArchive(t, startSingleNodeLineage(t))
	})
	t.Run("backup after it", func(t *testing.T) {
		l := startSingleNodeLineage(t)
		l.payClaim()
		l.createBackup(l.old.GetClusterFilePath())
		verifyScopeChangeOnANewArchive(t, l)
	})
}

func verifyScopeChangeOnANewArchive(t *testing.T, l *lineageTest) {
	l.old.Nodes[0].Kill()
	restored := l.restoreToNode("--no-roll-forward", "--new-archive", "--archive", filepath.Join(t.TempDir(), "new"))
	editGateways(t, restored.getConfigPath(), func(gateways []config.Gateway) []config.Gateway {
		gateways[0].URL += "?account=second"
		return gateways
	})
	require.NoError(t, restored.Start())
	acknowledgeLostArchive(t, restored.clusterFilePath)
	l.waitForHoldThatNeedsAStatement(restored)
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
