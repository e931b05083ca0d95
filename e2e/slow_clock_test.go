//go:build long

package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/localcluster"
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
	for _, claim := range lostClaims {
		waitUntil(t, func() error {
			_, err := l.singleClient.Submit(t.Context(), claim.command)
			require.Error(t, err, "a lost command has run again")
			if client.GetCode(err) == client.CodeTooOld {
				return nil
			}
			return err
		})
	}
	require.NoError(t, l.cluster.WaitUntilServing(t.Context()))
}
