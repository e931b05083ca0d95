package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// stallApplyLoops delays the next task of each machine's apply loop by a minute.
func (c *testCluster) stallApplyLoops(machines ...*machine) {
	isPending := map[*simloop.Process]bool{}
	for _, m := range machines {
		isPending[m.process] = true
	}
	c.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		if loopName != "apply" || !isPending[process] {
			return 0
		}
		isPending[process] = false
		return time.Minute
	}
}

func TestLeaderWithStalledApplyLoopHandsOverToAnUnstalledPeer(t *testing.T) {
	c := startCluster(t, 5)
	c.isLoadPaused = true
	c.RunFor(time.Second)
	c.stallApplyLoops(c.machines[:2]...)
	c.RunFor(5 * time.Second)
	successor := c.machines[2]
	require.True(t, successor.getStatus().Leading)
	term := successor.getStatus().Term
	c.RunFor(50 * time.Second)
	require.Equal(t, term, successor.getStatus().Term)
	c.isLoadPaused = false
	c.waitUntil("the preferred leader", func() bool { return c.machines[0].getStatus().Term > term && c.machines[0].getStatus().Leading })
	c.waitUntilHealthy()
}

// delayLeadersApplyTasks delays each task on the apply loop of whichever machine leads.
func (c *testCluster) delayLeadersApplyTasks(getDelay func(leader *machine) time.Duration) {
	c.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		for _, m := range c.machines {
			if loopName == "apply" && m.process == process && m.replica.member != nil && m.replica.member.leadership != nil {
				return getDelay(m)
			}
		}
		return 0
	}
}

func TestLeaderWhoseApplyLoopHasABacklogStays(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	leader := c.getLeader()
	term := leader.getStatus().Term
	// Each task takes 50 ms, and the leader's entries follow each other without waiting for it.
	c.delayLeadersApplyTasks(func(*machine) time.Duration { return 50 * time.Millisecond })
	r := leader.replica
	for range 60 {
		r.tasks.post(func() {
			if r.member.leadership != nil {
				require.NoError(t, r.member.node.Propose(nil))
				r.queueReady()
			}
		})
		c.RunFor(20 * time.Millisecond)
	}
	require.True(t, c.RunUntil(2*time.Second, func() bool { return r.GetApplyDelay() >= time.Second }))
	c.RunFor(2 * time.Second)
	require.Equal(t, term, c.machines[1].getStatus().Term)
}

func TestLeadershipReturnsLateToAReplicaThatStallsOnlyAsLeader(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	term := c.getLeader().getStatus().Term
	c.delayLeadersApplyTasks(func(leader *machine) time.Duration {
		if leader == c.machines[0] {
			return 2 * time.Second
		}
		return 0
	})
	c.RunFor(12 * time.Second)
	require.Equal(t, term+1, c.machines[1].getStatus().Term)
}

func TestStalledApplyLoopsEverywhereMoveNothing(t *testing.T) {
	c := startCluster(t, 5)
	c.RunFor(time.Second)
	term := c.getLeader().getStatus().Term
	c.stallApplyLoops(c.machines...)
	c.RunFor(2 * time.Minute)
	require.Equal(t, term, c.getLeader().getStatus().Term)
}

func TestApplyDelayShowsAStallUntilItEnds(t *testing.T) {
	c := startCluster(t, 3)
	c.stallApplyLoops(c.machines[1])
	c.RunFor(30 * time.Second)
	require.InDelta(t, 30, c.machines[1].replica.GetApplyDelay().Seconds(), 1)
	require.Zero(t, c.machines[0].replica.GetApplyDelay())
	c.RunFor(31 * time.Second)
	require.Zero(t, c.machines[1].replica.GetApplyDelay())
}

func TestSuccessorCampaignsOnceItHasAppliedAChangeOfConfiguration(t *testing.T) {
	c := startClusterWithSpares(t, 1, 3, 4)
	c.RunFor(time.Second)
	leader, orderCount := c.machines[0], 0
	require.Same(t, leader, c.getLeader())
	c.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		if loopName == "apply" && process != leader.process {
			return 5 * time.Millisecond
		}
		return 0
	}
	c.dropMessage = func(from, _ group.NodeID, envelope *replicapb.Envelope) bool {
		if from == leader.id && envelope.Raft.GetType() == int32(raftpb.MsgTimeoutNow) {
			orderCount++
		}
		return false
	}
	c.moveTo(2, 3, 4)
	require.Equal(t, 1, orderCount)
}
