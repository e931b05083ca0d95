//go:build long

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestRollbackWithUncorrectedSlowClocksRunsNoLostCommandAgain(t *testing.T) {
	const clockError = 20 * time.Second
	l := startPairLoad(t, localcluster.Options{NodeCount: 3, PartitionCount: 2, ConfigureNode: localcluster.EnableFaultFiles})
	rollBack := l.copyData(l.cluster.Nodes)
	time.Sleep(5 * time.Second) // The lost commands are then behind no fence of the kept history.
	lostClaims := l.waitForReceipts(func(*sentClaim) bool { return true })
	l.stopSending()
	l.waitForStatus(isIdle)

	rollBack()
	for _, node := range l.cluster.Nodes {
		require.NoError(t, errors.Join(node.SetClockOffset(-clockError), os.Remove(node.ConfigPath+".clock")))
	}
	require.NoError(t, localcluster.StartNodes(l.cluster.Nodes...))
	l.waitForStatus(func(partition client.PartitionStatus) bool {
		return isBehindArchive(partition) && partition.Leader != ""
	})
	l.waitForStatus(func(partition client.PartitionStatus) bool {
		return l.cluster.AcceptDataLoss(t.Context()) == nil && partition.Epoch != 0 && partition.ArchivedEpoch == partition.Epoch
	})
	for _, claim := range lostClaims {
		waitUntilTooOld(t, l.singleClient, claim.command)
	}
	require.NoError(t, l.cluster.WaitUntilServing(t.Context()))
}

func TestRestoreWithUncorrectedSlowClocksRunsNoDiscardedCommandAgain(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	time.Sleep(5 * time.Second) // The discarded command is then behind no fence of the kept history.
	discarded := l.buildRegistration(l.old.Client, 0)
	_, err := l.old.Client.Submit(t.Context(), discarded)
	require.NoError(t, err)
	l.registerAndArchive(l.old.Client, 0)
	l.old.Nodes[0].Kill()

	restored := l.restoreToNode("--no-roll-forward")
	configPath := provision.GetConfigPath(filepath.Dir(restored.clusterFilePath), 1)
	node, err := config.ReadNode(configPath)
	require.NoError(t, err)
	node.WallOffsetFile, restored.Command = configPath+".offset", append(restored.Command, "--allow-fault-injection")
	require.NoError(t, errors.Join(os.WriteFile(node.WallOffsetFile, []byte("-25s"), 0o600), node.Save(configPath), restored.Start()))
	waitUntilTooOld(t, restored.client, discarded)
}

func waitUntilTooOld(t *testing.T, target *client.Client, command client.Command) {
	waitUntil(t, func() error {
		_, err := target.Submit(t.Context(), command)
		require.Error(t, err, "a lost command has run again")
		if client.GetCode(err) == client.CodeTooOld {
			return nil
		}
		return err
	})
}
