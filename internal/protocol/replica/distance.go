package replica

// This file spares a leader round trips, and allows for those that remain. Only speed depends on it.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

// maxLagTicks is how long a peer may take at most to acknowledge a committed entry and still count as current.
const maxLagTicks = 3

var stepSkipProbe = probe.NewStep("replica.skip_probe")

// getExpectedIndex returns the entry that a current replica on node has acknowledged by now.
func (m *member) getExpectedIndex(node group.NodeID) uint64 {
	extraTicks := (m.roundTrips.GetRoundTrip(node) + health.TickPeriod - 1) / health.TickPeriod
	return m.commitIndexAtTicks[min(int(extraTicks), maxLagTicks-1)]
}

// describeLogEnd adds the end of this replica's log to a vote for a distant candidate. Raft ignores those fields of a vote.
func (r *Replica) describeLogEnd(message *raftpb.Message, candidate group.NodeID) {
	if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() && r.config.RoundTrips.GetRoundTrip(candidate) > 0 {
		last := r.config.Log.GetLastPosition()
		message.Index, message.LogTerm = &last.Index, &last.Term
	}
}

// handleVote steps message. Once the member has won, it steps for each voter with a shorter log the rejection with which
// that voter will answer the first append. The entries that it lacks then leave a round trip earlier.
func (r *Replica) handleVote(m *member, message *raftpb.Message) {
	r.stepMessage(m, message)
	status := m.node.BasicStatus()
	if len(m.votes) > 0 && m.votes[0].GetTerm() != status.GetTerm() {
		m.votes = nil
	}
	if message.GetIndex() != 0 && message.GetTerm() == status.GetTerm() {
		m.votes = append(m.votes, message)
	}
	if status.RaftState != raft.StateLeader {
		return
	}
	for _, vote := range m.votes {
		var probedIndex uint64
		m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == vote.GetFrom() && progress.State == tracker.StateProbe {
				probedIndex = progress.Next - 1
			}
		})
		if vote.GetIndex() < probedIndex {
			stepSkipProbe.Record()
			r.stepMessage(m, &raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: vote.From, To: vote.To, Term: vote.Term,
				Reject: new(true), Index: &probedIndex, RejectHint: vote.Index, LogTerm: vote.LogTerm,
			})
		}
	}
	m.votes = nil
}

// findPreferredPeer returns the peer to which leadership should return once that has been ready for long enough, or nil. That is
// the first of the target. While that one is not ready, it is the first that is, if it is distant and precedes this replica.
func (r *Replica) findPreferredPeer(m *member) *peer {
	for index, node := range r.recovery.GetTarget() {
		switch candidate := m.leadership.getPeer(node); {
		case candidate == nil:
			return nil
		case candidate.readyTicks == 0:
		case candidate.laggingTicks > 0:
			return nil
		case index == 0 || r.config.RoundTrips.GetRoundTrip(node) > 0:
			return candidate
		default:
			return nil
		}
	}
	return nil
}
