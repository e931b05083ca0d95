package replica

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
)

// ConfirmAbsence calls onAbsent, on the Raft loop, if this replica leads, has no change of configuration pending, and none of
// nodes is a voter or a learner. It follows every earlier SetTarget. It is safe for concurrent use.
func (r *Replica) ConfirmAbsence(nodes []group.NodeID, onAbsent func(term uint64)) {
	r.tasks.post(func() {
		m := r.member
		if m == nil || m.leadership == nil || r.applied.Term != m.term || r.applied.Index < m.leadership.configurationChangeIndex {
			return
		}
		if !slices.ContainsFunc(nodes, func(node group.NodeID) bool { return membership.HasMachine(m.configuration, node) }) {
			onAbsent(m.term)
		}
	})
}
