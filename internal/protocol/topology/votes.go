package topology

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CountVotes returns, for every member, the number of groups in which it votes. Spares do not count, since no payment needs their nodes.
func CountVotes(t *wire.Topology) map[group.NodeID]int {
	voteCounts := map[group.NodeID]int{}
	for _, member := range ListMembers(t) {
		voteCounts[group.NodeID(member.Id)] = 0
	}
	for _, placement := range OmitSpares(t).Groups {
		for _, id := range placement.Replicas {
			voteCounts[group.NodeID(id)]++
		}
	}
	return voteCounts
}

// ListTargetVoters returns the target without its non-voter, in the same memory.
func ListTargetVoters(placement *wire.GroupPlacement) []uint32 {
	if placement.GetNonVoter() != 0 {
		return placement.Target[:len(placement.Target)-1]
	}
	return placement.GetTarget()
}
