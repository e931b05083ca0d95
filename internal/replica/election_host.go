package replica

import (
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/recovery"
)

// electionHost implements election.Host.
type electionHost struct {
	replica *Replica
	member  *member
}

func (h electionHost) GetLeader() group.NodeID   { return membership.GetNodeID(h.member.leaderID) }
func (h electionHost) GetVoters() []group.NodeID { return h.replica.recovery.GetNodes() }
func (h electionHost) IsWillingToLead() bool     { return h.replica.isWillingToLead() }

func (h electionHost) PostAfter(delay time.Duration, task func()) {
	h.replica.tasks.postAfter(delay, task)
}

func (h electionHost) ForgetLeader() {
	_ = h.member.node.ForgetLeader() // Never fails.
	h.replica.queueReady()
}

func (h electionHost) Campaign() {
	if h.replica.canCampaign(h.member) {
		_ = h.member.node.Campaign() // Never fails.
		h.replica.queueReady()
	}
}

// canCampaign is false until the log holds the epoch's first entry: only that
// entry shows that the log extends the one that the cold start chose.
func (r *Replica) canCampaign(m *member) bool {
	return !r.shutdown.isRequested && m.node != nil && m.isPrefixVerified &&
		membership.HoldsVote(m.configuration, m.raftID) &&
		recovery.GetEpochID(r.config.Log.GetLastPosition().Term) >= m.epoch
}

// suspectNode acts on a hint that node's replica has ended.
func (r *Replica) suspectNode(node group.NodeID) {
	switch m := r.member; {
	case m == nil || m.node == nil || node == r.config.NodeID:
	case m.leadership != nil:
		m.leadership.markSilent(node)
	case membership.GetNodeID(m.leaderID) == node:
		m.election.SuspectLeader()
	}
}
