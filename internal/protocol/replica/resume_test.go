package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
)

// enableRestartMarkers takes effect with each machine's next start.
func (c *testCluster) enableRestartMarkers() {
	for _, m := range c.machines {
		m.markerRegion = make([]byte, restartmarker.GetSize(1))
	}
}

// startClusterWithMarkers returns a healthy group whose first machine leads.
func startClusterWithMarkers(t *testing.T, machineCount int) *testCluster {
	c := newCluster(t, 1, machineCount)
	c.enableRestartMarkers()
	startMachines(c.machines...)
	c.waitUntilHealthy()
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == c.machines[0] })
	return c
}

func restartMachines(machines ...*machine) {
	killMachines(machines...)
	startMachines(machines...)
}

func (m *machine) hasRestartRecord() bool { return m.replica.config.Log.LoadRestartRecord() != nil }

func TestRestartWithTwoMachinesDownKeepsTheGroupRunning(t *testing.T) {
	c := startClusterWithMarkers(t, 5)
	killMachines(c.machines[3:]...)
	for _, restarted := range [][]*machine{c.machines[2:3], c.machines[:1], c.machines[:3]} {
		restartMachines(restarted...)
		c.waitUntilHealthy()
	}
	require.Len(t, c.history.epochs, 1)
}

func TestRestartOfAllProcessesKeepsTheEpoch(t *testing.T) {
	for _, machineCount := range []int{1, 3, 5} {
		c := startClusterWithMarkers(t, machineCount)
		restartMachines(c.machines...)
		c.waitUntilHealthy()
		require.Len(t, c.history.epochs, 1)
	}
}

// Each case leaves three running machines, one of which must not vote.
func TestReplicaWithoutProofOfItsDiskDoesNotVote(t *testing.T) {
	for name, restart := range map[string]func(c *testCluster, m *machine){
		"OldDisk": func(c *testCluster, m *machine) {
			backup := m.disk.Clone()
			c.waitForCommit()
			m.replaceDisk(backup)
		},
		"EmptyDisk": func(_ *testCluster, m *machine) { m.replaceDisk(nil) },
		"OldMarker": func(c *testCluster, m *machine) {
			backup := slices.Clone(m.markerRegion)
			c.RunFor(100 * time.Millisecond)
			m.killProcess()
			m.markerRegion = backup
		},
		"Reboot": func(_ *testCluster, m *machine) {
			m.killProcess()
			clear(m.markerRegion)
		},
		"ExpiredMarker": func(c *testCluster, m *machine) {
			m.killProcess()
			c.RunFor(recovery.RecordLifetime + time.Second)
		},
		"RevertedMachineWithRevertedClock": func(c *testCluster, m *machine) {
			m.killProcess()
			c.RunFor(recovery.RecordLifetime + time.Second)
			m.isClockTrusted = false
			m.startProcess()
			m.process.WallOffset = -recovery.RecordLifetime
		},
		"FaultOfTheApplication": func(c *testCluster, m *machine) {
			m.application.applyError = errors.New("test")
			c.waitUntil("the fault", func() bool { return m.fault != nil })
			m.killProcess()
		},
		"FaultOfTheDisk": func(c *testCluster, m *machine) {
			m.disk.SetFull(true)
			c.waitUntil("the fault", func() bool { return m.fault != nil })
			m.killProcess()
			m.disk.SetFull(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithMarkers(t, 5)
			killMachines(c.machines[3:]...)
			restart(c, c.machines[2])
			c.machines[2].startProcess()
			c.requireNoService()
			require.Equal(t, PhaseRecovering, c.machines[2].replica.GetDetails().Phase)
			require.False(t, c.machines[2].hasRestartRecord())
			startMachines(c.machines...)
			c.waitUntilHealthy()
		})
	}
}

func TestResumptionWaitsForATrustedClock(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	for _, m := range c.machines {
		m.isClockTrusted = false
	}
	restartMachines(c.machines...)
	c.requireNoService()
	// A restart during the wait loses nothing, and one peer's clock is enough.
	restartMachines(c.machines...)
	c.machines[2].isClockTrusted = true
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 1)
}

// Two replicas that resumed after their promise could acknowledge an entry that the new epoch lacks.
func TestPromiseEndsTheMember(t *testing.T) {
	c := startClusterWithMarkers(t, 5)
	survivors := c.machines[3:]
	for _, m := range c.machines[:3] {
		m.killProcess()
		clear(m.markerRegion)
		m.startProcess()
	}
	c.waitUntil("the promises", func() bool {
		return survivors[0].replica.getPhase() == PhaseFrozen && survivors[1].replica.getPhase() == PhaseFrozen
	})
	for _, m := range survivors {
		require.False(t, m.hasRestartRecord())
	}
}

func TestResumedReplicaKeepsItsVote(t *testing.T) {
	c := startClusterWithMarkers(t, 5)
	voter := c.machines[4]
	raftID, epoch, term := voter.replica.recovery.GetRaftID(), voter.replica.member.epoch, voter.replica.member.term+5
	candidateIDs := []uint64{c.machines[1].replica.recovery.GetRaftID(), c.machines[2].replica.recovery.GetRaftID()}
	killMachines(c.machines[:4]...)
	requestVote := func(candidateID uint64) (isGranted bool) {
		c.RunFor(time.Second)
		var response *replicapb.RaftMessage
		c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
			if raftpb.MessageType(envelope.Raft.GetType()) == raftpb.MsgVoteResp {
				response = envelope.Raft
			}
			return true
		}
		voter.replica.Receive(membership.GetNodeID(candidateID), replicapb.Encode(&replicapb.Envelope{
			From: candidateID, To: raftID, Epoch: epoch,
			Raft: &replicapb.RaftMessage{Type: int32(raftpb.MsgVote), Term: term, LogTerm: term - 1, Index: 1 << 20},
		}))
		c.waitUntil("the response", func() bool { return response != nil })
		return !response.Reject
	}
	require.True(t, requestVote(candidateIDs[0]))
	restartMachines(voter)
	require.False(t, requestVote(candidateIDs[1]))
	require.True(t, requestVote(candidateIDs[0]))
}

func TestResumedReplicaAnswersOnlyOnceItHasCaughtUp(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	follower := c.machines[2]
	raftID := follower.replica.recovery.GetRaftID()
	follower.killProcess()
	c.RunFor(200 * time.Millisecond)
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		return to == follower.id && raftpb.MessageType(envelope.Raft.GetType()) == raftpb.MsgApp
	}
	follower.startProcess()
	require.False(t, c.RunUntil(time.Second, func() bool { return follower.getStatus().CaughtUp }))
	require.Equal(t, c.machines[0].id, follower.getStatus().Leader)
	c.healNetwork()
	c.waitUntilHealthy()
	require.Equal(t, raftID, follower.replica.recovery.GetRaftID())
}

func TestSnapshotStartsAgainWhenItsReceiverResumes(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	leader, receiver := c.machines[0], c.machines[2]
	raftID, lastIndex := receiver.replica.recovery.GetRaftID(), receiver.replica.config.Log.GetLastPosition().Index
	receiver.killProcess()
	c.waitUntil("compaction", func() bool {
		firstIndex, _ := leader.replica.config.Log.FirstIndex()
		return firstIndex > lastIndex+10
	})
	receiver.startProcess()
	c.waitUntil("acknowledged chunks", func() bool {
		ackedCount, _ := leader.replica.member.leadership.sender.GetProgress(receiver.id)
		return ackedCount > 1
	})
	receiver.killProcess()
	c.RunFor(time.Second) // The chunks in flight are lost, so the next message is a probe.
	receiver.startProcess()
	c.waitUntilHealthy()
	require.Equal(t, raftID, receiver.replica.recovery.GetRaftID())
}

func TestNoRecordWhileTheConfigurationIsTwoEntriesBehindTheLog(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	follower := c.machines[2]
	r, m := follower.replica, follower.replica.member
	for offset, expected := range []bool{true, false} {
		index := r.dispatched.Index + 100 + uint64(offset)
		m.recorder.NoteEntries([]*raftpb.Entry{{Index: &index, Type: raftpb.EntryConfChangeV2.Enum()}})
		m.updateRestartRecord(r.dispatched.Index, false)
		require.Equal(t, expected, follower.hasRestartRecord())
	}
	c.waitUntil("the record", follower.hasRestartRecord)
}

func TestRecordFollowsEachDispatchedConfiguration(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	rebooted := c.machines[2]
	rebooted.killProcess()
	clear(rebooted.markerRegion)
	rebooted.startProcess()
	c.waitUntil("the rejoin", func() bool {
		for _, m := range c.machines {
			r, record := m.replica, &replicapb.RestartRecord{}
			if r.member != nil && r.member.isCaughtUp && r.member.configuration.Index == r.dispatched.Index {
				require.NoError(t, record.UnmarshalVT(r.config.Log.LoadRestartRecord()))
				require.Equal(t, r.dispatched.Index, record.Configuration.GetIndex(), "node %s", m.id)
			}
		}
		return rebooted.getStatus().CaughtUp
	})
}

func TestWrongWallClockDoesNotStampTheRecord(t *testing.T) {
	for name, restart := range map[string]func(c *testCluster, m *machine){
		"Running": func(*testCluster, *machine) {},
		"Resumed": func(_ *testCluster, m *machine) { m.killProcess() },
		"Rejoined": func(_ *testCluster, m *machine) {
			m.killProcess()
			clear(m.markerRegion)
		},
		"ColdStart": func(c *testCluster, _ *machine) {
			killMachines(c.machines...)
			c.enableRestartMarkers()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithMarkers(t, 3)
			m := c.machines[2]
			m.isClockTrusted = false
			restart(c, m)
			startMachines(c.machines...)
			m.process.WallOffset = time.Hour
			c.waitUntilHealthy()
			c.RunFor(3 * time.Second)
			record := &replicapb.RestartRecord{}
			require.NoError(t, record.UnmarshalVT(m.replica.config.Log.LoadRestartRecord()))
			require.InDelta(t, time.Second, c.GetUnixNanos()-record.UnixNanos, float64(time.Second))
		})
	}
}

func TestRandomFaultsWithRestartMarkersLoseNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, false)
		c.enableRestartMarkers()
		runRandomFaultsOn(c)
	})
}

func TestRandomRollbacksWithRestartMarkersConverge(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, true)
		c.enableRestartMarkers()
		runRandomFaultsOn(c)
	})
}

func TestDetectedRevertOfMemoryLosesNoAcknowledgedEntry(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	leader, reverted, lagging := c.machines[0], c.machines[1], c.machines[2]
	c.isolateMachines(lagging)
	reverted.killProcess()
	oldDisk, oldMarker := reverted.disk.Clone(), append([]byte(nil), reverted.markerRegion...)
	reverted.startProcess()
	c.waitForCommit()
	acknowledged := c.history.lastAcknowledged

	leader.killProcess()
	reverted.replaceDisk(oldDisk)
	c.RunFor(time.Second)
	reverted.markerRegion = oldMarker
	reverted.startProcess()
	c.RunFor(time.Second)
	reverted.replica.config.GetAbsenceCount = func() uint64 { return 1 }
	c.healNetwork()
	c.RunFor(15 * time.Second)
	require.True(t, c.getLeader() == nil, "the reverted replica has voted")
	leader.startProcess()
	c.waitUntilHealthy()
	require.Equal(t, acknowledged.Term, c.history.terms[acknowledged.Index])
	require.Len(t, c.history.epochs, 1)
}

func TestLeaderReplicatesNothingAfterADetectedAbsence(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	c.waitForCommit()
	leader, follower := c.machines[0], c.machines[1]
	require.True(t, c.getLeader() == leader)
	raftID := leader.replica.recovery.GetRaftID()
	leader.replica.config.GetAbsenceCount = func() uint64 { return 1 }
	require.False(t, leader.replica.sendToNode(follower.replica.config.NodeID, network.LaneNormal, &replicapb.Envelope{}))
	c.waitUntil("a new Raft ID", func() bool { return leader.replica.recovery.GetRaftID() != raftID })
	c.waitUntilHealthy()
	require.Len(t, c.history.epochs, 1)
}
