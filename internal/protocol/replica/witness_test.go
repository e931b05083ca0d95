package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

func TestOldDiskOfTheOnlyWitnessCausesNoColdStart(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		// The limit of one entry for each message makes the transfer outlast a leader's wait for a deadlock.
		for _, isSlow := range []bool{false, true} {
			c, _, _ := startLaggingCluster(t, 3, 1)
			witness := c.machines[1]
			oldDisk := witness.disk.Clone()
			for range 5 {
				c.waitForCommit()
			}
			witness.replaceDisk(oldDisk)
			witness.startProcess()
			c.healNetwork()
			var nextTime time.Duration
			c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
				if !isSlow || envelope.CommittedEntries == nil {
					return false
				}
				if message := envelope.CommittedEntries.Append; c.GetElapsed() >= nextTime {
					nextTime, message.Entries = c.GetElapsed()+time.Second, message.Entries[:1]
					witness.replica.Receive(from, replicapb.Encode(envelope))
				}
				return true
			}
			require.Equal(t, isSlow, c.waitUntilHealthy() > 4*time.Second)
			require.Len(t, c.history.epochs, 1)
		}
	})
}

func TestOldDiskConfirmsNoSnapshotOfADivergedLeader(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, leader, receiver := startLaggingCluster(t, 3, 1)
		leader.corruptState()
		c.machines[1].restartWithoutLastEntries()
		c.healNetwork()
		c.requireNoInstall(receiver)
	})
}

// startUnadmittedReplica returns a replica whose log has entries that it has not applied.
func startUnadmittedReplica(t *testing.T) (*testCluster, *Replica) {
	c := startCluster(t, 3)
	witness := c.machines[1]
	c.waitUntil("entries that are not flushed", func() bool {
		return witness.application.applied.Index > witness.replica.config.State.GetDurableIndex()+2
	})
	c.isolateMachines(witness)
	restartMachines(witness)
	c.RunFor(time.Second)
	require.Greater(t, witness.replica.config.Log.GetLastPosition().Index, witness.replica.dispatched.Index+1)
	return c, witness.replica
}

// replaceEntry offers r one committed entry of term at index, and reports whether its log now ends with that.
func replaceEntry(t *testing.T, r *Replica, index, term uint64) bool {
	previousTerm, err := r.config.Log.Term(index - 1)
	require.NoError(t, err)
	message := &replicapb.RaftMessage{Index: index - 1, LogTerm: previousTerm, Entries: []*replicapb.RaftEntry{{Term: term}}}
	r.appendCommittedEntries(&replicapb.CommittedEntries{Index: index, Term: term, Append: message})
	last := r.config.Log.GetLastPosition()
	return last.Index == index && last.Term == term
}

func TestCommittedEntriesReplaceOnlyUnappliedEntriesOfAnEarlierTerm(t *testing.T) {
	_, r := startUnadmittedReplica(t)
	raftID, last := r.recovery.GetRaftID(), r.config.Log.GetLastPosition()
	require.False(t, replaceEntry(t, r, last.Index-1, last.Term-1), "a deposed leader has truncated the log")
	require.Equal(t, raftID, r.recovery.GetRaftID())

	require.True(t, replaceEntry(t, r, last.Index-1, last.Term+1))
	require.NotEqual(t, raftID, r.recovery.GetRaftID(), "an admission of the former log is still valid")
}

func TestCommittedEntriesReplaceNoAppliedEntry(t *testing.T) {
	c, r := startUnadmittedReplica(t)
	last := r.config.Log.GetLastPosition()
	require.True(t, snapshotHost{r}.ApplyWithoutMembership(last))
	c.RunFor(time.Second)
	require.False(t, replaceEntry(t, r, last.Index, last.Term+1))
}

func TestWitnessWithEntriesThatNeverCommittedCausesNoColdStart(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, _, _ := startLaggingCluster(t, 3, 1)
		witness := c.machines[1]
		witness.restartWithoutLastEntries()
		c.isolateMachines(witness)
		c.RunFor(tickPeriod)
		// The leader has an entry of a later term at this index.
		last := witness.replica.config.Log.GetLastPosition()
		entry := &raftpb.Entry{Index: new(last.Index + 1), Term: new(last.Term - 1)}
		witness.replica.writeLog(storage.Update{Entries: []*raftpb.Entry{entry}}, nil)
		c.healNetwork()
		c.waitUntilHealthy()
		require.Len(t, c.history.epochs, 1)
	})
}

func TestDivergedLeaderWithoutAWitnessDoesNotSpreadItsState(t *testing.T) {
	runWithoutCheckpoints(t, func(t *testing.T, startLaggingCluster laggingClusterFactory) {
		c, leader, receiver := startLaggingCluster(t, 3, 1)
		c.machines[1].killProcess()
		leader.corruptState()
		c.healNetwork()
		c.RunFor(30 * time.Second)
		require.False(t, receiver.hasCorruptState())
	})
}
