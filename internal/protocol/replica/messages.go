package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// laneDeferred is network.LaneNormal for a message that causes no frame of its own.
const laneDeferred network.Lane = network.LaneCount

// sendToNode sends envelope to whichever replica runs on node.
func (r *Replica) sendToNode(node group.NodeID, lane network.Lane, envelope *replicapb.Envelope) bool {
	if r.hasUnhandledAbsence() {
		// A reverted leader could otherwise send a second content for a position.
		r.tasks.post(r.rejoinAfterAbsence)
		return false
	}
	envelope.From = r.recovery.GetRaftID()
	if r.member != nil {
		envelope.Epoch = r.member.epoch
	}
	payload := replicapb.Encode(envelope)
	if node == r.config.NodeID {
		r.tasks.post(func() { r.handlePayload(node, payload) })
		return true
	}
	message := network.Message{Kind: network.KindReplica, Group: r.config.Group, Payload: payload}
	if lane == laneDeferred {
		return r.config.Ticker.SendLater(node, message)
	}
	return r.config.Ticker.Send(node, lane, message)
}

// send sends envelope to the Raft ID to.
func (r *Replica) send(to uint64, lane network.Lane, envelope *replicapb.Envelope) bool {
	envelope.To = to
	return r.sendToNode(membership.GetNodeID(to), lane, envelope)
}

func (r *Replica) handlePayload(from group.NodeID, payload []byte) {
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	defer buffer.releaseMemory()
	envelope := buffer.decodeEnvelope(payload)
	if r.recovery.GetRaftID() == 0 || envelope == nil || membership.GetNodeID(envelope.From) != from {
		return
	}
	r.rejoinAfterAbsence()
	m := r.member
	isForMember := m != nil && envelope.To == r.recovery.GetRaftID() && envelope.Epoch == m.epoch
	executed := envelope.ExecutedEntry
	if isForMember && executed != nil && m.leadership != nil && executed.Term == m.term {
		m.leadership.digests = append(m.leadership.digests,
			group.FollowerDigest{Node: from, Index: executed.Index, Digest: executed.Digest})
		r.queueReady()
	}
	switch {
	case isForMember && envelope.Raft != nil:
		r.handleRaftMessage(m, envelope)
	case isForMember && envelope.SnapshotChunk != nil:
		m.receiver.HandleChunk(envelope.From, envelope.SnapshotChunk)
	case isForMember && envelope.SnapshotAck != nil:
		m.handleSnapshotAck(from, envelope.SnapshotAck)
	case isForMember && envelope.Resignation.GetTerm() == m.term:
		r.suspectNode(from)
	case envelope.DigestReport != nil:
		r.comparer.HandleReport(envelope.From, envelope.DigestReport)
	case envelope.CommittedEntries.GetAppend() != nil && envelope.To == r.recovery.GetRaftID():
		r.appendCommittedEntries(envelope.CommittedEntries)
	case envelope.JoinRequest != nil:
		r.handleJoinRequest(envelope.From, envelope.JoinRequest)
	default:
		r.recovery.HandleMessage(envelope.CloneVT())
	}
}

// rejoinAfterAbsence ends a Raft ID whose later votes and acknowledgements this process may have forgotten.
func (r *Replica) rejoinAfterAbsence() {
	if r.hasUnhandledAbsence() {
		r.absenceCount = r.config.GetAbsenceCount()
		r.recovery.Restart()
	}
}

func (r *Replica) hasUnhandledAbsence() bool {
	return r.config.GetAbsenceCount != nil && r.config.GetAbsenceCount() != r.absenceCount
}

// getLane returns the lane of a type of Raft message, and false if peers never exchange it.
func getLane(messageType raftpb.MessageType) (network.Lane, bool) {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		return network.LaneNormal, true
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		return network.LaneUrgent, true
	default:
		return 0, false
	}
}

// sendRaftMessages sends those of messages that are for peers and tell them something new.
func (r *Replica) sendRaftMessages(m *member, messages []*raftpb.Message) {
	for index, message := range messages {
		if message.GetType() == raftpb.MsgSnap && m.leadership != nil {
			m.leadership.sender.StartUpload(message.GetTo())
			m.transfers.retention.ObserveIndex(m.leadership.sender.GetRetainedIndex())
		}
		lane, isForPeer := getLane(message.GetType())
		if !isForPeer || message.GetTo() == m.raftID || isSuperseded(message, messages[index+1:]) ||
			r.holdAck(m, message) || m.isRepeatedAck(message) ||
			message.GetType() == raftpb.MsgApp && m.transfers.streams.findStream(message.GetTo()) != nil {
			continue
		}
		if l := m.leadership; l != nil && message.GetType() == raftpb.MsgApp && message.GetTerm() == m.term {
			if peer := l.getPeer(membership.GetNodeID(message.GetTo())); peer != nil {
				peer.appends.addAppend(message)
				continue
			}
		}
		if message.GetType() == raftpb.MsgHeartbeatResp && m.transfers.installedIndex != 0 {
			// A leader that has not sent the snapshot would otherwise react to message with another one.
			r.sendRaftMessage(m, lane, m.transfers.newInstallAck(message.GetTo(), message.GetTerm()), false)
		}
		r.describeLogEnd(message, membership.GetNodeID(message.GetTo()))
		r.sendRaftMessage(m, lane, message, m.isTrailing && isAcknowledgement(message))
	}
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// sendRaftMessage defers a trailing batch or its acknowledgement, and an acknowledgement whose digest will follow.
func (r *Replica) sendRaftMessage(m *member, lane network.Lane, message *raftpb.Message, isTrailing bool) {
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	defer buffer.releaseMemory()
	envelope := buffer.wrapMessage(message)
	envelope.Raft.AcceptsLeadership = r.acceptsLeadership(m)
	envelope.Raft.IsTrailing = isTrailing && len(message.Entries) > 0
	m.describeTransfers(envelope.Raft)
	describeOverdueCommit(r, m, message.GetTo(), envelope.Raft)
	isExecuting := false
	if s := m.speculation; s != nil && isAcknowledgement(message) && message.GetTerm() == s.term {
		envelope.ExecutedEntry, isExecuting = s.takeDigest(message.GetIndex(), &buffer.executed)
	}
	if isTrailing || isExecuting {
		lane = laneDeferred
	}
	if !r.send(message.GetTo(), lane, envelope) && message.GetType() == raftpb.MsgApp {
		m.node.ReportUnreachable(message.GetTo())
	}
}

// isSuperseded reports whether one of later makes message, an acknowledgement, redundant.
func isSuperseded(message *raftpb.Message, later []*raftpb.Message) bool {
	messageType := message.GetType()
	if messageType != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	return slices.ContainsFunc(later, func(other *raftpb.Message) bool {
		return other.GetType() == messageType && other.GetTo() == message.GetTo() && !other.GetReject() &&
			other.GetTerm() == message.GetTerm() && other.GetIndex() >= message.GetIndex()
	})
}

// isRepeatedAck reports whether message repeats the last acknowledgement, as the
// answer to each commit notice does. A heartbeat clears the record, so a lost
// acknowledgement is sent again when the leader next asks.
func (m *member) isRepeatedAck(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() || message.GetIndex() == 0 {
		return false
	}
	isRepeated := message.GetTerm() == m.lastAckTerm && message.GetIndex() == m.lastAckIndex
	m.lastAckTerm, m.lastAckIndex = message.GetTerm(), message.GetIndex()
	return isRepeated
}

func (r *Replica) handleRaftMessage(m *member, envelope *replicapb.Envelope) {
	message := decodeRaftMessage(envelope)
	if _, isForPeer := getLane(message.GetType()); !isForPeer || m.node == nil {
		return
	}
	observeOverdueCommit(r, m, envelope.From, envelope.Raft)
	isCurrent := message.GetTerm() >= m.term
	switch message.GetType() {
	case raftpb.MsgApp:
		if isCurrent && !r.verifyPrefix(m, message.GetIndex(), message.GetLogTerm()) {
			return
		}
		if isCurrent {
			m.isTrailing, m.transfers.replay.leaderCommitIndex = envelope.Raft.IsTrailing, message.GetCommit()
			m.election.ObserveLeaderContact(membership.GetNodeID(envelope.From))
		}
		if isCurrent && message.GetIndex() == m.transfers.installedIndex {
			m.transfers.installedIndex = 0
		}
	case raftpb.MsgHeartbeat:
		m.lastAckIndex = 0
		if isCurrent {
			m.transfers.retention.ObserveIndex(envelope.Raft.RetainedIndex, envelope.Raft.DownloadBytes)
			m.transfers.needs.setIndex(envelope.Raft.NeededIndex, r.config.Log)
			m.election.ObserveLeaderContact(membership.GetNodeID(envelope.From))
		}
	case raftpb.MsgPreVote:
		r.handlePreVote(m, message)
		return
	case raftpb.MsgPreVoteResp:
		r.handlePreVoteResponse(m, message)
		return
	case raftpb.MsgVoteResp:
		r.handleVote(m, message)
		return
	case raftpb.MsgVote:
		if message.GetTerm() > m.term {
			m.election.ObserveCandidate()
		}
	case raftpb.MsgTimeoutNow:
		m.takeover = takeover{order: message, arrivalTick: r.health.GetTickCount()}
		r.queueReady()
		return
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if m.leadership != nil && message.GetTerm() == m.term {
			m.leadership.recordResponse(envelope.From, envelope.Raft.AcceptsLeadership)
			m.leadership.sender.ObserveDownload(
				membership.GetNodeID(envelope.From), envelope.Raft.DownloadIndex, envelope.Raft.DownloadBytes)
			if message.GetType() == raftpb.MsgAppResp {
				r.handleAppendResponse(m, message)
				return
			}
		}
	default:
	}
	r.stepMessage(m, message)
}
