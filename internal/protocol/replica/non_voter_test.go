package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// startZonedCluster founds a group on machines 1 to 5, which are in the zones a, a, b, b, c. Machines 6, 7 and 8 are in c, b and c.
func startZonedCluster(t *testing.T) *testCluster {
	c := startClusterWithSpares(t, 1, 5, 8)
	c.voteRules.GetZone = func(node group.NodeID) string { return "aabbccbc"[node-1 : node] }
	return c
}

// assignVotes returns once voters, and no others, vote.
func (c *testCluster) assignVotes(nonVoter group.NodeID, voters ...group.NodeID) {
	c.t.Helper()
	c.voteRules.NonVoter = nonVoter
	c.setTarget(append(slices.Clone(voters), nonVoter)...)
	c.waitUntil("the voters to change", func() bool {
		leader := c.getLeader()
		return leader != nil && !leader.getStatus().ReplacingVoter && slices.Equal(leader.getStatus().Voters, voters)
	})
	c.waitForCommit()
}

func TestNonVoterReplicatesAndRegainsAVote(t *testing.T) {
	c := startZonedCluster(t)
	killMachines(c.machines[:2]...)
	c.assignVotes(2, 1, 3, 4, 5)
	c.assignVotes(7, 3, 4, 5, 6)
	c.waitUntil("the non-voter to catch up", func() bool { return c.getLeader().getStatus().CurrentNonVoter == 7 })
	c.RunFor(2 * time.Second)
	require.Equal(t, []group.NodeID{3, 4, 5, 6}, c.getLeader().getStatus().Voters)

	killMachines(c.machines[4:6]...)
	c.requireNoService() // Three replicas run in zone b.
	startMachines(c.machines[4:6]...)
	c.waitForCommit()

	c.machines[0].startProcess()
	c.voteRules.NonVoter = 0
	c.moveTo(1, 3, 4, 5, 6)
}

func TestThreeOfFourVotersColdStartWithOneOldDisk(t *testing.T) {
	c := startZonedCluster(t)
	killMachines(c.machines[:2]...)
	c.assignVotes(2, 1, 3, 4, 5)
	c.RunFor(time.Second)
	oldDisk := c.machines[2].disk.Clone()
	c.waitForCommit()
	c.machines[2].replaceDisk(oldDisk)
	c.machines[2].startProcess()
	c.waitForCommit()
}

func TestFourVotersColdStartAfterAZoneLosesItsDisks(t *testing.T) {
	c := startZonedCluster(t)
	killMachines(c.machines[:2]...)
	c.assignVotes(2, 1, 3, 4, 5)
	c.assignVotes(2, 3, 4, 5, 6)
	c.machines[2].replaceDisk(nil)
	c.machines[3].replaceDisk(nil)
	c.machines[2].startProcess()
	c.requireNoService()
	c.machines[3].startProcess()
	c.waitForCommit()
}

func TestLeaderKeepsItsVotersSpreadWhenTheTargetIsTwoMovesAhead(t *testing.T) {
	c := startZonedCluster(t)
	c.moveTo(1, 3, 4, 5, 6)
	c.machines[0].killProcess()
	// Machine 7 catches up first. The vote of the dead machine 1 would give zone b a majority.
	c.dropMessage = func(_, to group.NodeID, _ *replicapb.Envelope) bool { return to == 2 }
	c.setTarget(5, 2, 4, 6, 7)
	c.waitUntil("machine 7 to vote", func() bool {
		leader := c.getLeader()
		return leader != nil && slices.Contains(leader.getStatus().Voters, 7)
	})
	require.Equal(t, []group.NodeID{1, 4, 5, 6, 7}, c.getLeader().getStatus().Voters)
}

func TestLeaderKeepsAVoteThatItsMajorityNeeds(t *testing.T) {
	c := startZonedCluster(t)
	killMachines(c.machines[:2]...)
	c.RunFor(2 * time.Second)
	c.voteRules.NonVoter = 5
	c.setTarget(3, 1, 2, 4, 5)
	c.RunFor(2 * time.Second)
	c.waitForCommit()
	require.Len(t, c.getLeader().getStatus().Voters, 5)
}
