//go:build long

package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// observationPeriod is how long a test watches a partition that must not serve. It exceeds a cold start and its fence.
const observationPeriod = 8 * time.Second

// startSplitLoad runs two partitions that share no node.
func startSplitLoad(t *testing.T) (l *pairLoad, replicas [2][]*localcluster.Node) {
	l = startPairLoad(t, localcluster.Options{NodeCount: 6, PartitionCount: 2, ReplicaCount: 3})
	replicas = [2][]*localcluster.Node{l.getReplicas(0), l.getReplicas(1)}
	require.False(t, slices.ContainsFunc(replicas[0], func(node *localcluster.Node) bool { return slices.Contains(replicas[1], node) }))
	waitUntil(t, func() error {
		if l.countPaidClaims() == 0 {
			return errors.New("no claim has been paid")
		}
		return nil
	})
	return l, replicas
}

// requireNoService requires, for observationPeriod, that no read of the given halves of a cross-partition pair succeeds.
func (l *pairLoad) requireNoService(halves ...int) {
	for deadline := time.Now().Add(observationPeriod); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, half := range halves {
			for _, consistency := range []client.Consistency{client.ConsistencyStrong, client.ConsistencySession} {
				total, err := l.readHalf(0, half, consistency)
				require.Error(l.t, err, "half %d was read as %d", half, total)
			}
		}
	}
}

// requireHalt requires that both partitions halt although their loss is accepted, and neither run nor pay one of lostClaims again.
func (l *pairLoad) requireHalt(lostClaims []*sentClaim) {
	l.waitForStatus(func(partition client.PartitionStatus) bool {
		return l.cluster.AcceptDataLoss(l.t.Context()) == nil && strings.Contains(partition.HaltReason, "disagree about their transactions")
	})
	for _, claim := range lostClaims[:pairCount] {
		_, err := l.singleClient.Submit(l.t.Context(), claim.command)
		require.Error(l.t, err)
	}
	l.requireNoService(0, 1)
	require.Positive(l.t, l.countPaidClaims())
}

func isBehindArchive(partition client.PartitionStatus) bool {
	return strings.Contains(partition.HaltReason, "the disks are older than the archive")
}

func TestRollbackOfAllNodesToOneMoment(t *testing.T) {
	const keyRetention = 6 * time.Second
	l := startPairLoad(t, localcluster.Options{
		PartitionCount: 2, Gateway: config.Gateway{KeyRetention: config.Duration(keyRetention), RequestTimeout: config.Duration(time.Second)},
	})
	require.NoError(t, l.cluster.UpdateGatewaySettings(t.Context(), map[string]any{"key_retention_ms": keyRetention.Milliseconds()}))
	keptClaims := l.listReceipts()
	rollBack := l.copyData(l.cluster.Nodes)
	lostClaims := l.waitForReceipts(func(*sentClaim) bool { return true })
	l.stopSending()
	l.waitForStatus(isIdle)
	paidCount := l.countPaidClaims()
	require.Equal(t, l.countExecutedClaims(), paidCount)

	rollBack()
	time.Sleep(keyRetention)
	require.NoError(t, localcluster.StartNodes(l.cluster.Nodes...))
	l.waitForStatus(isBehindArchive)
	_, err := l.readHalf(0, 0, client.ConsistencyStrong)
	require.ErrorContains(t, err, "--accept-data-loss")
	require.NoError(t, l.cluster.WaitUntilServingAfterLoss(t.Context()))
	require.Contains(t, runCommand(t, 0, "effects", "release", "--cluster", l.cluster.GetClusterFilePath()).stdout, "Released")
	l.waitForStatus(isIdle)
	keptCount := l.countExecutedClaims()
	require.LessOrEqual(t, keptCount, paidCount-len(lostClaims))
	for _, claim := range keptClaims {
		require.Equal(t, claim.receipt, submitCommand(t, l.cluster, claim.command).Receipt)
	}
	for _, claim := range lostClaims {
		_, err := l.cluster.Client.Submit(t.Context(), claim.command)
		require.Equal(t, client.CodeTooOld, client.GetCode(err), "%v", err)
	}
	require.Equal(t, keptCount, l.countExecutedClaims())

	// Under a new ID a lost claim runs, but the gateway, which has forgotten its key, must not pay it again.
	for _, claim := range lostClaims {
		claim.command.ID = client.CommandID{}
		require.Nil(t, submitCommand(t, l.cluster, claim.command).Rejection)
	}
	l.waitForStatus(isIdle)
	require.Equal(t, keptCount+len(lostClaims), l.countExecutedClaims())
	require.Equal(t, paidCount, l.countPaidClaims())
}

func TestRollbackOfAllNodesToDifferentMoments(t *testing.T) {
	l, replicas := startSplitLoad(t)
	rollBackDecider := l.copyData(replicas[1])
	l.waitForReceipts(isCrossPartition)
	rollBackHome := l.copyData(replicas[0])
	lostClaims := l.waitForReceipts(isCrossPartition)
	localcluster.KillNodes(l.cluster.Nodes...)
	rollBackHome()
	rollBackDecider()
	require.NoError(t, localcluster.StartNodes(l.cluster.Nodes...))
	l.requireNoService(0, 1)
	l.requireHalt(lostClaims)
}

func TestRollbackOfOnePartitionWhileItsPeerIsPaused(t *testing.T) {
	for half, name := range []string{"Home", "Decider"} {
		t.Run(name, func(t *testing.T) {
			l, replicas := startSplitLoad(t)
			rollBack := l.copyData(replicas[half])
			lostClaims := l.waitForReceipts(isCrossPartition)
			for _, node := range replicas[1-half] {
				require.NoError(t, node.Pause())
			}
			rollBack()
			require.NoError(t, localcluster.StartNodes(replicas[half]...))
			// The copy may hold a lock on pair 0, so only the reason shows that the partition itself refuses.
			waitUntil(t, func() error {
				_, err := l.readHalf(0, half, client.ConsistencyStrong)
				require.Error(t, err)
				if !strings.Contains(err.Error(), "to confirm that no transaction was lost") && !strings.Contains(err.Error(), "older than the archive") {
					return err
				}
				return nil
			})
			l.requireNoService(half)
			for _, node := range replicas[1-half] {
				require.NoError(t, node.Resume())
			}
			l.requireHalt(lostClaims)
		})
	}
}

func TestDeciderWithoutMajorityStrandsOnlyWhatWasInFlight(t *testing.T) {
	l, replicas := startSplitLoad(t)
	localcluster.KillNodes(replicas[1][:2]...)
	l.waitForReceipts(func(claim *sentClaim) bool { return !isCrossPartition(claim) })
	l.waitForStatus(func(partition client.PartitionStatus) bool {
		require.LessOrEqual(t, partition.LockCount, uint64(pairCount/2))
		require.NotContains(t, partition.LockedEntityTypes, "provider")
		return partition.ID == 1 || partition.Serving && partition.LockCount > 0
	})
	require.NoError(t, errors.Join(localcluster.StartNodes(replicas[1][:2]...), l.cluster.WaitUntilServing(t.Context())))
	l.waitForReceipts(isCrossPartition)
	l.stopSending()
	l.waitForStatus(isIdle)
	require.Equal(t, l.countExecutedClaims(), l.countPaidClaims())
	for _, claim := range l.listReceipts() {
		require.Equal(t, claim.receipt, submitCommand(t, l.cluster, claim.command).Receipt)
	}
}
