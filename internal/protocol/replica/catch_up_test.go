package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// absence is a group whose state is larger than what its last two machines miss.
type absence struct {
	*testCluster
	present, absent []*machine
	chunkCount      int
}

func startAbsence(t *testing.T, seed uint64) *absence {
	a := &absence{testCluster: newCluster(t, seed, 5)}
	a.present, a.absent, a.isStateGrowing = a.machines[:3], a.machines[3:], true
	a.enableRestartMarkers()
	startMachines(a.machines...)
	for _, m := range a.machines {
		m.store.EnableStagedEntries() // In an earlier format, a retained log ends with its process.
	}
	a.waitUntilHealthy()
	a.RunFor(10 * time.Second)
	a.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		if envelope.SnapshotChunk != nil {
			a.chunkCount++
		}
		return false
	}
	killMachines(a.absent...)
	return a
}

func (a *absence) requireRetainedLogs() {
	a.t.Helper()
	logBytes := uint64(storage.GetSmallLimits().LogBytes)
	for _, m := range a.present {
		require.Greater(a.t, m.store.GetStatistics().RetainedLogBytes, 2*logBytes, m.id)
	}
}

func TestAbsentReplicasCatchUpFromTheLogOfAnyLeader(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*absence){
		"no fault":         func(*absence) {},
		"change of leader": func(a *absence) { a.changeLeader() },
		"loss of a vote":   func(a *absence) { a.assignVotes(5, 1, 2, 3, 4) },
		"restart of all":   func(a *absence) { restartMachines(a.present...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startAbsence(t, 1)
			for range 3 {
				a.RunFor(10 * time.Second)
				interrupt(a)
				a.waitForCommit()
			}
			a.requireRetainedLogs()
			startMachines(a.absent...)
			lastIndex := a.history.lastIndex
			for _, m := range a.absent {
				a.waitUntil("the catch-up", func() bool { return m.application.applied.Index > lastIndex })
			}
			require.Zero(t, a.chunkCount)
			a.RunFor(2 * time.Second)
			for _, m := range a.machines {
				require.Zero(t, m.store.GetStatistics().RetainedLogBytes, m.id)
			}
		})
	}
}

func TestAbsentReplicasCatchUpFromTheLogAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		a := startAbsence(t, seed)
		a.RunFor(30*time.Second + time.Duration(a.GetRandom().Int64N(int64(time.Second))))
		a.requireRetainedLogs()
		for _, m := range a.machines {
			m.killProcess()
			m.disk.LosePower()
			clear(m.markerRegion)
		}
		startMachines(a.machines...)
		a.waitUntilHealthy()
		require.Zero(t, a.chunkCount)
	})
}

func TestRandomFaultsDuringACatchUpLoseNothing(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		a := startAbsence(t, seed)
		f := &faultInjector{testCluster: a.testCluster, backups: make([][]*simdisk.Disk, len(a.machines))}
		a.RunFor(30 * time.Second)
		a.requireRetainedLogs()
		a.setRoundTrip(a.absent[0], 200*time.Millisecond)
		a.faultRate = []float64{0, 0.01, 0.1}[seed%3]
		startMachines(a.absent...)
		for range faultCount / 2 {
			a.RunFor(time.Duration(a.GetRandom().ExpFloat64() * float64(500*time.Millisecond)))
			f.injectFault()
		}
		f.repairAll()
		a.faultRate, a.getDelay = 0, nil
		f.requireRecovery()
	})
}

func (c *testCluster) setRoundTrip(distant *machine, roundTrip time.Duration) {
	c.getDelay = func(from, to group.NodeID) time.Duration {
		if from == distant.id || to == distant.id {
			return roundTrip / 2
		}
		return time.Millisecond
	}
}

func TestLogIsReleasedOnceASnapshotIsCheaper(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.machines[4].killProcess()
	var maxRetainedBytes uint64
	for range 300 {
		c.RunFor(100 * time.Millisecond)
		maxRetainedBytes = max(maxRetainedBytes, c.machines[1].store.GetStatistics().RetainedLogBytes)
	}
	require.Positive(t, maxRetainedBytes)
	require.LessOrEqual(t, maxRetainedBytes, uint64(storage.GetSmallLimits().LogBytes))
	for _, m := range c.machines[:4] {
		require.Zero(t, m.store.GetStatistics().RetainedLogBytes, m.id)
	}
	c.machines[4].startProcess()
	c.waitUntilHealthy()
}

func TestLogStreamWidensItsWindowForADistantReplica(t *testing.T) {
	t.Parallel()
	a := startAbsence(t, 1)
	distant := a.absent[0]
	a.RunFor(30 * time.Second)
	a.setRoundTrip(distant, 300*time.Millisecond)
	distant.startProcess()
	var maxUnackedCount uint64
	a.waitUntil("the catch-up", func() bool {
		for _, stream := range a.getLeader().replica.member.transfers.streams {
			maxUnackedCount = max(maxUnackedCount, stream.sentIndex-stream.ackedIndex)
		}
		return distant.getStatus().CaughtUp
	})
	require.Greater(t, maxUnackedCount*proposalBytes, uint64(maxStreamChunks/2*distant.replica.config.SnapshotChunkBytes))
	require.Zero(t, a.chunkCount)
}

func TestLogStreamRepairsTheLossOfItsLastAppends(t *testing.T) {
	t.Parallel()
	a := startAbsence(t, 1)
	a.RunFor(30 * time.Second)
	a.isLoadPaused = true
	appendCount, leader := 0, a.getLeader()
	a.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		if to != a.absent[0].id || envelope.Raft.GetType() != int32(raftpb.MsgApp) || len(envelope.Raft.Entries) == 0 {
			return false
		}
		appendCount++
		return appendCount > 20 && appendCount < 60
	}
	a.absent[0].startProcess()
	a.waitUntil("the catch-up", func() bool { return a.absent[0].application.applied == leader.application.applied })
	require.Greater(t, appendCount, 60)
	a.RunFor(tickPeriod)
	require.Empty(t, leader.replica.member.transfers.streams)
}

func TestReplayingReplicaPacesItsLeaderAndDeclinesLeadership(t *testing.T) {
	t.Parallel()
	a := startAbsence(t, 1)
	slow, other := a.absent[0], a.present[2]
	a.RunFor(30 * time.Second)
	slow.startProcess()
	storedIndex := slow.replica.config.Log.GetLastPosition().Index
	// The other replica stands for another group of the same node, so their clocks must begin together.
	restartMachines(other)
	other.replica.config.ReplayMonitor = slow.replica.config.ReplayMonitor
	a.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		if process == slow.process && loopName == "apply" {
			return 150 * time.Millisecond
		}
		return 0
	}
	isAccepting := func() bool { return other.isMember() && other.replica.acceptsLeadership(other.replica.member) }
	var maxBacklogCount uint64
	hasAccepted, hasDeclined := false, false
	a.waitUntil("the catch-up", func() bool {
		maxBacklogCount = max(maxBacklogCount, slow.replica.config.Log.GetLastPosition().Index-max(slow.application.applied.Index, storedIndex))
		hasAccepted, hasDeclined = hasAccepted || isAccepting(), hasDeclined || hasAccepted && !isAccepting()
		return slow.getStatus().CaughtUp
	})
	require.Less(t, maxBacklogCount*proposalBytes, uint64((maxUnappliedChunks+maxStreamChunks)*slow.replica.config.SnapshotChunkBytes))
	require.True(t, hasDeclined)
	a.GetTaskDelay = nil
	a.waitUntil("the end of the replay", isAccepting)
}

func TestReplayTakesLittleWhileItsNodeHasManyEntriesQueued(t *testing.T) {
	t.Parallel()
	a := startAbsence(t, 1)
	a.RunFor(30 * time.Second)
	slow := a.absent[0]
	slow.startProcess()
	r := slow.replica
	storedIndex, chunkBytes := r.config.Log.GetLastPosition().Index, r.config.SnapshotChunkBytes
	loop.PostEvery(r.config.RaftLoop, tickPeriod, func() {
		r.config.ReplayMonitor.addQueuedBytes(maxNodeUnappliedChunks*chunkBytes+1, r.config.RaftLoop.GetElapsed())
	})
	a.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		if process == slow.process && loopName == "apply" {
			return time.Duration(r.dispatches.byteCount) * 5 * time.Microsecond
		}
		return 0
	}
	a.setRoundTrip(slow, 10*time.Millisecond)
	a.isLoadPaused = true
	var maxBacklogCount uint64
	a.waitUntil("the catch-up", func() bool {
		maxBacklogCount = max(maxBacklogCount, r.config.Log.GetLastPosition().Index-max(slow.application.applied.Index, storedIndex))
		return slow.getStatus().CaughtUp
	})
	require.Less(t, maxBacklogCount*proposalBytes, uint64(maxUnappliedChunks/2*chunkBytes))
}

func TestTransferOutlastsAnOutageAsLongAsItself(t *testing.T) {
	t.Parallel()
	c := startSlowTransfer(t)
	c.RunFor(20 * time.Second)
	require.False(t, c.receiver.getStatus().CaughtUp)
	c.isolateMachines(c.receiver)
	c.RunFor(25 * time.Second)
	clear(c.blockedLinks)
	c.waitUntilHealthy()
	require.Len(t, c.transfers, 1)
	require.False(t, c.hasResumed)
}
