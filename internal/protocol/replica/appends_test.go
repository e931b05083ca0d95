package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// startIdleCluster returns a group of five without load, and the number of appends that each machine is sent from now on.
func startIdleCluster(t *testing.T) (*testCluster, map[group.NodeID]int) {
	c, appendCounts := startCluster(t, 5), map[group.NodeID]int{}
	c.isLoadPaused = true
	c.RunFor(time.Second - c.GetElapsed()%tickPeriod + 5*time.Millisecond)
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		if envelope.Raft.GetType() == int32(raftpb.MsgApp) {
			appendCounts[to]++
		}
		return false
	}
	return c, appendCounts
}

// proposeAndRead returns once the leader has applied the entry.
func (c *testCluster) proposeAndRead() {
	application := c.getLeader().application
	c.isLoadPaused = false
	application.generateLoad()
	c.isLoadPaused = true
	c.waitUntil("the commit", func() bool { return len(application.pending) == 0 })
}

func TestUnselectedFollowersGetOneAppendForSeveralEntries(t *testing.T) {
	c, appendCounts := startIdleCluster(t)
	leader := c.machines[0]
	leader.replica.SelectFollowers(leader.getStatus().Term, []group.NodeID{2, 3})
	for range trailingBatchEntries - 1 {
		c.proposeAndRead()
		c.RunFor(2 * time.Millisecond)
	}
	require.Equal(t, map[group.NodeID]int{2: 14, 3: 14}, appendCounts)
	c.proposeAndRead()
	c.RunFor(10 * time.Millisecond)
	require.Equal(t, map[group.NodeID]int{2: 16, 3: 16, 4: 1, 5: 1}, appendCounts)
	require.Equal(t, leader.application.applied, c.machines[4].application.applied)
}

func TestEntryCommitsWithoutTheSelectedFollowers(t *testing.T) {
	c, _ := startIdleCluster(t)
	leader, startTime := c.machines[0], c.GetElapsed()
	leader.replica.SelectFollowers(leader.getStatus().Term, []group.NodeID{2, 3})
	killMachines(c.machines[1:3]...)
	c.proposeAndRead()
	require.Less(t, c.GetElapsed()-startTime, 2*maxAppendDelay)
}

func TestSingleEntryWaitsForTheTickOfUnselectedFollowers(t *testing.T) {
	c, appendCounts := startIdleCluster(t)
	leader := c.machines[0]
	leader.replica.SelectFollowers(leader.getStatus().Term, []group.NodeID{2, 3})
	c.proposeAndRead()
	c.RunFor(2 * maxAppendDelay)
	require.Equal(t, map[group.NodeID]int{2: 2, 3: 2}, appendCounts)
	c.RunFor(tickPeriod)
	require.Equal(t, map[group.NodeID]int{2: 2, 3: 2, 4: 1, 5: 1}, appendCounts)
	require.Equal(t, leader.application.applied, c.machines[4].application.applied)
}

func TestProbeWithCommittedEntriesIsSentOnceInATick(t *testing.T) {
	sentCount := 0
	p := &peer{appends: appendQueue{send: func(*raftpb.Message, bool) { sentCount++ }}}
	addProbe := func(previousIndex, commitIndex uint64) {
		p.appends.addAppend(&raftpb.Message{To: new(uint64(2)), Index: &previousIndex, Commit: &commitIndex, Entries: []*raftpb.Entry{{}}})
	}
	for commitIndex := range uint64(30) {
		addProbe(5, 100+commitIndex)
	}
	require.Equal(t, 1, sentCount)
	(&appendScheduler{}).tickPeer(p)
	addProbe(5, 130)
	addProbe(4, 130)
	require.Equal(t, 3, sentCount)
}
