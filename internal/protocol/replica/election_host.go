package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/election"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// electionHost implements election.Host.
type electionHost struct {
	replica *Replica
	member  *member
}

// GetLeader asks Raft, because member.leaderID changes only with the next Ready.
func (h electionHost) GetLeader() group.NodeID {
	return membership.GetNodeID(h.member.node.BasicStatus().Lead)
}

func (h electionHost) GetLastPosition() storage.Position {
	return h.replica.config.Log.GetLastPosition()
}

func (h electionHost) IsApplyBehind() bool {
	return h.replica.applied.Index < h.member.commitIndexAtTicks[1]
}

func (h electionHost) IsStarting() bool {
	return h.replica.starter != nil && h.replica.starter.IsStarting()
}

func (h electionHost) GetVoters() []group.NodeID { return h.replica.recovery.GetNodes() }
func (h electionHost) IsWillingToLead() bool     { return h.replica.isWillingToLead() }

func (h electionHost) PostAfter(delay time.Duration, task func()) {
	h.replica.tasks.postAfter(delay, task)
}

func (h electionHost) ForgetLeader() {
	_ = h.member.node.ForgetLeader() // Never fails.
	h.replica.queueReady()
}

func (h electionHost) Campaign() bool {
	if !h.replica.canCampaign(h.member) {
		return false
	}
	_ = h.member.node.Campaign() // Never fails.
	h.replica.queueReady()
	return true
}

// stepMessage passes a peer's message to Raft.
func (r *Replica) stepMessage(m *member, message *raftpb.Message) {
	_ = m.node.Step(message) // Fails only for a sender outside the configuration.
	r.queueReady()
}

func (r *Replica) handlePreVote(m *member, message *raftpb.Message) {
	if m.leadership != nil || message.GetTerm() <= m.term {
		r.stepMessage(m, message)
		return
	}
	m.election.ReceivePreVote(election.PreVote{
		Candidate:    membership.GetNodeID(message.GetFrom()),
		LastPosition: storage.Position{Index: message.GetIndex(), Term: message.GetLogTerm()},
		Deliver:      func() { r.stepMessage(m, message) },
	})
}

func (r *Replica) handlePreVoteResponse(m *member, message *raftpb.Message) {
	if !message.GetReject() && !m.election.IsCampaigning() {
		return
	}
	wasPreCandidate := m.node.BasicStatus().RaftState == raft.StatePreCandidate
	if r.stepMessage(m, message); wasPreCandidate && m.node.BasicStatus().RaftState == raft.StateCandidate {
		m.election.ObserveCandidate()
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
