package replica

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
)

// nonVoterProgress is what a leader knows of the target's non-voter.
type nonVoterProgress struct {
	// node is a running learner that has caught up, or 0. It counts as such for remainingTicks more.
	node           group.NodeID
	remainingTicks int
}

func (n *nonVoterProgress) tick(m *member, nonVoter group.NodeID) {
	n.remainingTicks--
	peer, index := m.leadership.getPeer(nonVoter), membership.FindMachine(m.configuration.Learners, nonVoter)
	if peer != nil && index >= 0 && peer.silentTicks <= health.ResponsiveTicks && m.hasCaughtUp(m.configuration.Learners[index]) {
		n.node, n.remainingTicks = nonVoter, currentTicks
	} else if n.remainingTicks <= 0 || n.node != nonVoter {
		*n = nonVoterProgress{}
	}
}
