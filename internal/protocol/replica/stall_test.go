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
