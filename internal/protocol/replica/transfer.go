package replica

// This file carries the state of transfers across changes of leader.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
)

// transferState is a member's part in transfers, apart from its Receiver and its leadership's Sender.
type transferState struct {
	// formerSender is nil, or belongs to an earlier leadership.
	formerSender *snapshot.Sender
	retention    snapshot.Retention
	streams      logStreams
	replay       replayState
	needs        logNeeds
	// installedIndex is the position of the last installed snapshot until a leader appends after it, and otherwise 0.
	installedIndex uint64
}

// retireSender lets the uploads of a leadership that has ended continue.
func (t *transferState) retireSender(sender *snapshot.Sender) {
	t.streams = nil
	if sender.EndLeadership(); sender.HasUpload() {
		t.endUploads()
		t.formerSender = sender
	}
}

func (t *transferState) endUploads() {
	if t.formerSender != nil {
		t.formerSender.SetPeers(nil)
		t.formerSender = nil
	}
}

func (r *Replica) tickTransfers(m *member) {
	t := &m.transfers
	if t.formerSender != nil {
		t.formerSender.Tick(0)
	}
	if m.leadership != nil {
		t.retention.ObserveIndex(m.leadership.sender.GetRetainedIndex())
		t.needs.tickLeader(m, r.config.Log)
		r.tickStreams(m)
	}
	r.tickReplay(m)
	t.retention.Tick()
}

func (m *member) handleSnapshotAck(from group.NodeID, ack *replicapb.SnapshotAck) {
	if sender := m.transfers.formerSender; sender != nil {
		sender.HandleAck(from, ack)
	}
	if m.leadership != nil {
		m.leadership.sender.HandleAck(from, ack)
	}
}

// describeTransfers completes an outgoing message.
func (m *member) describeTransfers(message *replicapb.RaftMessage) {
	if m.leadership == nil {
		message.DownloadIndex, message.DownloadBytes = m.receiver.GetInheritedDownload(message.Term)
	} else if raftpb.MessageType(message.Type) == raftpb.MsgHeartbeat {
		message.RetainedIndex, message.DownloadBytes = m.leadership.sender.GetRetainedIndex()
		message.NeededIndex = m.transfers.needs.getLeaderIndex(m, m.transfers.retention.Config.Log)
	}
}

// newInstallAck returns what Raft itself answers to a MsgSnap. The leader of term then resumes replication.
func (t *transferState) newInstallAck(leaderID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), To: &leaderID, Term: &term, Index: new(t.installedIndex)}
}
