package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/election"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// countTerms returns the number of elections during the next duration.
func (c *testCluster) countTerms(duration time.Duration) uint64 {
	c.waitForCommit()
	term := c.getLeader().getStatus().Term
	c.RunFor(duration)
	c.waitForCommit()
	return c.getLeader().getStatus().Term - term
}

func TestPausedLeaderConfirmsNoStaleRead(t *testing.T) {
	c := startCluster(t, 5)
	paused := c.getLeader()
	paused.process.Pause()
	c.isolateMachines(paused)
	t.Log("committed after", c.waitForCommit())
	var results []bool
	paused.replica.config.ApplyLoop.Post(func() {
		paused.replica.ConfirmRead(func(confirmed bool) { results = append(results, confirmed) })
	})
	paused.process.Resume()
	c.waitUntil("the read", func() bool { return len(results) > 0 })
	c.healNetwork()
	c.waitUntilHealthy()
	require.Equal(t, []bool{false}, results)
}

func TestDisconnectHintElectsBeforeLeaseEnds(t *testing.T) {
	c := startCluster(t, 5)
	leader := c.getLeader()
	leader.killProcess()
	leader.closeConnections()
	elapsed := c.waitForCommit()
	t.Log("committed after", elapsed)
	require.Less(t, elapsed, (health.LeaseTicks-1)*tickPeriod)
}

func TestWrongHintOrStallCausesNoElection(t *testing.T) {
	c := startCluster(t, 5)
	term := c.getLeader().getStatus().Term
	c.machines[1].replica.NotifyDisconnect(c.getLeader().id)
	c.RunFor(time.Second)
	for _, m := range c.machines {
		m.process.Pause()
	}
	c.RunFor(5 * time.Second)
	for _, m := range c.machines {
		m.process.Resume()
	}
	c.RunFor(time.Second)
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

func TestLeadershipMovesAndSettles(t *testing.T) {
	faults := map[string]func(c *testCluster, leader *machine){
		"stuck disk": func(_ *testCluster, leader *machine) { leader.disk.SetStuck(true) },
		"slow disk":  func(_ *testCluster, leader *machine) { leader.disk.SyncDelay = 100 * time.Millisecond },
		"full disk":  func(_ *testCluster, leader *machine) { leader.disk.SetFull(true) },
		"ineligible": func(_ *testCluster, leader *machine) { leader.replica.SetLeaderEligible(false) },
		"cut off":    func(c *testCluster, leader *machine) { c.isolateMachines(leader) },
		"cannot send": func(c *testCluster, leader *machine) {
			c.dropMessage = func(from, _ group.NodeID, _ *replicapb.Envelope) bool { return from == leader.id }
		},
		"cannot receive": func(c *testCluster, leader *machine) {
			c.dropMessage = func(_, to group.NodeID, _ *replicapb.Envelope) bool { return to == leader.id }
		},
		"reaches one peer": func(c *testCluster, leader *machine) {
			c.isolateMachines(leader)
			delete(c.blockedLinks, [2]group.NodeID{leader.id, 2})
			delete(c.blockedLinks, [2]group.NodeID{2, leader.id})
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5)
			c.RunFor(time.Second)
			faulty := c.getLeader()
			injectFault(c, faulty)
			t.Log("moved after", c.waitUntil("a new leader", func() bool { return c.getLeader() != nil && c.getLeader() != faulty }))
			require.Zero(t, c.countTerms(20*time.Second))
			require.False(t, faulty.getStatus().Leading)
		})
	}
}

func TestSlowDisksEverywhereMoveNothing(t *testing.T) {
	c := startCluster(t, 5)
	for _, m := range c.machines {
		m.disk.SyncDelay = 150 * time.Millisecond
	}
	require.Zero(t, c.countTerms(time.Minute))
}

func TestHandOverAndReturnAbandonNoProposal(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	preferred := c.machines[0]
	require.Equal(t, []group.NodeID{1, 2, 3, 4, 5}, preferred.getStatus().CurrentNodes)
	isDone := false
	preferred.replica.HandOver(func() { isDone = true })
	t.Log("handed over after", c.waitUntil("the handover", func() bool { return isDone }))
	preferred.killProcess()
	require.Zero(t, c.countTerms(time.Second))
	require.Equal(t, []group.NodeID{2, 3, 4, 5}, c.getLeader().getStatus().CurrentNodes)
	preferred.startProcess()
	c.waitUntil("the preferred leader", func() bool { return c.getLeader() == preferred })
	require.Zero(t, c.history.abandonedCount)
}

func TestHandOverWithoutSuccessorFinishes(t *testing.T) {
	for _, machineCount := range []int{1, 3} {
		c := startCluster(t, machineCount)
		doneCount := 0
		for _, m := range c.machines {
			m.replica.HandOver(func() { doneCount++ })
		}
		c.waitUntil("the handovers", func() bool { return doneCount == machineCount })
	}
}

func TestUnfitReplicaWithTheLongestLogCampaignsEarly(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	leader, other, unfit := c.machines[0], c.machines[1], c.machines[2]
	require.Same(t, leader, c.getLeader())
	unfit.replica.SetLeaderEligible(false)
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		return to > unfit.id && envelope.Raft.GetType() == int32(raftpb.MsgApp)
	}
	c.waitForCommit()
	c.dropMessage = nil
	c.isolateMachines(leader, other)
	require.Less(t, c.waitForCommit(), (health.LeaseTicks+election.MaxDelayTicks)*tickPeriod)
	c.waitUntil("a fit leader", func() bool { return c.getLeader() != nil && c.getLeader().id > unfit.id })
}

func TestProposalsSurviveFailedTransfer(t *testing.T) {
	c := startCluster(t, 3)
	c.RunFor(time.Second)
	leader := c.getLeader()
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.Raft.GetType() == int32(raftpb.MsgTimeoutNow)
	}
	leader.replica.SetLeaderEligible(false)
	c.waitUntil("the transfer", func() bool {
		h := leader.replica.member.leadership.handover
		return h != nil && h.isTransferring
	})
	leader.application.status.HandingOver = false
	c.waitForCommit()
	require.Same(t, leader, c.getLeader())
	require.Zero(t, c.history.abandonedCount)
}

func TestEntryCostsThreeMessagesPerFollower(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	messageCount, firstIndex := 0, c.history.lastIndex
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		if messageType := raftpb.MessageType(envelope.Raft.GetType()); messageType == raftpb.MsgApp || messageType == raftpb.MsgAppResp {
			messageCount++
		}
		return false
	}
	c.isLoadPaused = true
	leader := c.getLeader().application
	for range 100 {
		leader.pending = append(leader.pending, pendingProposal{data: []byte{1}})
		leader.replica.Propose(leader.status.Term, []byte{1})
		c.RunFor(17 * time.Millisecond)
	}
	messagesPerFollower := float64(messageCount) / float64(c.history.lastIndex-firstIndex) / 4
	t.Log("messages per entry and follower:", messagesPerFollower)
	require.InDelta(t, 3, messagesPerFollower, 0.3)
}
