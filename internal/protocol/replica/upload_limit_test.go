package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
)

// startLaggingReplica returns a cluster whose last machine needs a snapshot, and its leader's limit.
func startLaggingReplica(t *testing.T) (*testCluster, *machine, *snapshot.UploadLimit) {
	c, limit := startCluster(t, 5), &snapshot.UploadLimit{}
	receiver := c.machines[4]
	receiver.killProcess()
	c.RunFor(20 * time.Second)
	c.getLeader().replica.snapshotConfig.UploadLimit = limit
	receiver.startProcess()
	return c, receiver, limit
}

// otherReceiver is a machine that has no replica of the group.
const otherReceiver group.NodeID = 99

func isUploadAdmitted(limit *snapshot.UploadLimit, receiver group.NodeID) bool {
	permit := limit.AcquirePermit(receiver, false)
	permit.ReleasePermit()
	return permit != nil
}

func TestUploadWaitsForThoseOfOtherGroups(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	permit := limit.AcquirePermit(otherReceiver, false)
	c.RunFor(10 * time.Second)
	require.False(t, receiver.getStatus().CaughtUp)
	permit.ReleasePermit()
	c.waitUntilHealthy()
	c.RunFor(tickPeriod)
	require.True(t, isUploadAdmitted(limit, receiver.id))
}

func TestUploadWithoutProgressBecomesInactive(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.SnapshotChunk.GetSequence() > 0
	}
	c.waitUntil("the upload", func() bool { return !isUploadAdmitted(limit, otherReceiver) })
	c.RunFor((snapshot.ActiveUploadTicks + 2) * tickPeriod)
	_, isReading := c.getLeader().replica.member.leadership.sender.GetProgress(receiver.id)
	require.True(t, isReading)
	require.True(t, isUploadAdmitted(limit, otherReceiver))
	require.False(t, isUploadAdmitted(limit, receiver.id), "a slow receiver must not get more uploads")
	c.RunFor(snapshot.StuckUploadTicks * tickPeriod)
	require.True(t, isUploadAdmitted(limit, receiver.id))
}

func TestUploadHoldsItsPermitDuringTheComparisonAndTheCatchUp(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.DigestReport.GetStatus() == replicapb.DigestReport_STATUS_HASHED
	}
	c.waitUntil("the upload", func() bool { return !isUploadAdmitted(limit, receiver.id) })
	c.RunFor(3 * time.Second)
	require.False(t, isUploadAdmitted(limit, receiver.id))

	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		return to == receiver.id && len(envelope.Raft.GetEntries()) > 0
	}
	c.waitUntil("the installation", func() bool { return receiver.application.restoreCount > 1 })
	c.RunFor(3 * time.Second)
	require.False(t, isUploadAdmitted(limit, receiver.id))
}

func TestNewLeaderRespectsTheUploadLimit(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	limit.AcquirePermit(otherReceiver, false)
	for _, m := range c.machines {
		m.replica.snapshotConfig.UploadLimit = limit
	}
	c.RunFor(3 * time.Second)
	c.changeLeader()
	c.RunFor(3 * time.Second)
	require.False(t, receiver.getStatus().CaughtUp)
}

func TestUploadThatTheQuorumNeedsExceedsTheLimit(t *testing.T) {
	c, limit := startCluster(t, 5), &snapshot.UploadLimit{}
	limit.AcquirePermit(otherReceiver, false)
	for _, m := range c.machines {
		m.replica.snapshotConfig.UploadLimit = limit
	}
	c.isolateMachines(c.machines[4])
	c.RunFor(20 * time.Second)
	c.healNetwork()
	killMachines(c.machines[2:4]...)
	c.waitForCommit()
}
