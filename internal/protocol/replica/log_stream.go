package replica

// Raft's appends suit a follower that is current: their window is fixed, and they share a lane with every group's new
// entries. A follower that is far behind therefore gets the committed entries in a stream: the same appends, but on the
// bulk lane and in a window that follows the link. Raft sees its acknowledgements, finds no entries for it meanwhile,
// and takes over near the end. To Raft, the stream is only earlier messages that the network has duplicated.

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/sendwindow"
)

// These are multiples of Config.SnapshotChunkBytes, which is also the size of a stream's appends.
const (
	// A stream begins for a follower that lacks more than streamStartChunks, and ends at streamEndChunks, Raft's own window.
	streamStartChunks = 16
	streamEndChunks   = 4
	minStreamChunks   = 2
	maxStreamChunks   = 64
)

var stepStreamLog = probe.NewStep("replica.stream_log")

// logStream sends committed entries to one Raft ID. ackedIndex is below the last dispatched entry.
type logStream struct {
	raftID                uint64
	ackedIndex, sentIndex uint64
	window                *sendwindow.Window
	// hasProgress is true if ackedIndex has risen since the last tick.
	hasProgress bool
	// isQueued is true while a task will continue fillStream.
	isQueued bool
}

// logStreams is empty unless the member leads.
type logStreams []*logStream

func (s logStreams) findStream(raftID uint64) *logStream {
	for _, stream := range s {
		if stream.raftID == raftID {
			return stream
		}
	}
	return nil
}

// isStreamed reports whether a stream sends the entry at index to a follower that has the previous one. Raft would read it in vain.
func (s logStreams) isStreamed(index uint64) bool {
	return slices.ContainsFunc(s, func(stream *logStream) bool { return stream.ackedIndex+1 == index })
}

func (s *logStreams) endStream(ended *logStream) {
	*s = slices.DeleteFunc(*s, func(stream *logStream) bool { return stream == ended })
}

// handleAppendResponse steps response, of the leader's own term, and begins, continues or ends the stream to its sender.
func (r *Replica) handleAppendResponse(m *member, response *raftpb.Message) {
	streams, raftID, index := &m.transfers.streams, response.GetFrom(), response.GetIndex()
	stream, isNew := streams.findStream(raftID), false
	switch {
	case response.GetReject():
		streams.endStream(stream) // An append was lost. The answer to Raft's probe begins the next stream.
		stream = nil
	case stream == nil:
		// Raft finds no entries for a follower at another's position either.
		isBehind := r.lacksChunks(index, streamStartChunks) || streams.isStreamed(index+1)
		if isNew = isBehind && index >= getMatchIndex(m.node, raftID); isNew {
			chunkBytes := r.config.SnapshotChunkBytes
			stream = &logStream{raftID: raftID, ackedIndex: index, sentIndex: index, hasProgress: true}
			stream.window = sendwindow.New(minStreamChunks*chunkBytes, maxStreamChunks*chunkBytes)
			*streams = append(*streams, stream)
		}
	case index <= stream.ackedIndex:
	case r.lacksChunks(index, streamEndChunks):
		stream.ackedIndex, stream.sentIndex, stream.hasProgress = index, max(stream.sentIndex, index), true
		stream.window.ObserveAck(index, r.config.RaftLoop.GetElapsed())
	default:
		streams.endStream(stream)
		stream = nil
	}
	if r.stepMessage(m, response); stream == nil {
		return
	}
	if isNew {
		stepStreamLog.Record()
		m.node.ReportUnreachable(raftID) // Raft forgets what it has sent beyond index.
	}
	r.fillStream(m, stream)
}

// lacksChunks reports whether the log has more than chunkCount chunks of dispatched entries after index.
func (r *Replica) lacksChunks(index uint64, chunkCount int) bool {
	return index < r.dispatched.Index && r.config.Log.ExceedsBytes(index, r.dispatched.Index, chunkCount*r.config.SnapshotChunkBytes)
}

// fillStream sends one append in each task, so that new entries wait for one read of the disk at most.
func (r *Replica) fillStream(m *member, stream *logStream) {
	if stream.isQueued || stream.sentIndex >= r.dispatched.Index || stream.window.GetFreeBytes() <= 0 {
		return
	}
	entries, err := raftStorage{r.config.Log, r}.Entries(stream.sentIndex+1, r.dispatched.Index+1, uint64(r.config.SnapshotChunkBytes))
	if err != nil {
		m.transfers.streams.endStream(stream) // Raft finds the entries compacted too, and sends a snapshot.
		return
	}
	if !r.sendStreamAppend(m, stream, entries) {
		return
	}
	stream.sentIndex, stream.isQueued = stream.sentIndex+uint64(len(entries)), true
	stream.window.AddMessage(stream.sentIndex, countDataBytes(entries)+len(entries)*entryOverheadBytes, r.config.RaftLoop.GetElapsed())
	r.tasks.post(func() {
		if stream.isQueued = false; slices.Contains(m.transfers.streams, stream) {
			r.fillStream(m, stream)
		}
	})
}

func (r *Replica) sendStreamAppend(m *member, stream *logStream, entries []*raftpb.Entry) (isSent bool) {
	previousTerm, err := r.config.Log.Term(stream.sentIndex)
	if err != nil {
		m.transfers.streams.endStream(stream)
		return false
	}
	buffer := envelopeBuffers.Get().(*envelopeBuffer)
	defer buffer.releaseMemory()
	return r.send(stream.raftID, network.LaneBulk, buffer.wrapMessage(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: &m.term, Commit: &m.commitIndex, Index: &stream.sentIndex, LogTerm: &previousTerm, Entries: entries,
	}))
}

// tickStreams ends the streams to silent followers. One without progress gets an empty append, whose answer shows a loss.
func (r *Replica) tickStreams(m *member) {
	for _, stream := range slices.Clone(m.transfers.streams) {
		peer := m.leadership.getPeer(membership.GetNodeID(stream.raftID))
		if peer == nil || peer.silentTicks > currentTicks || !membership.HasRaftID(m.configuration, stream.raftID) {
			m.transfers.streams.endStream(stream)
			continue
		}
		if stream.hasProgress || r.sendStreamAppend(m, stream, nil) {
			r.fillStream(m, stream)
		}
		stream.hasProgress = false
	}
}

// nodeStorage is the RawNode's storage. An empty result makes Raft send an empty append.
type nodeStorage struct{ raftStorage }

func (s nodeStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	// A deposed leader has its streams until its next Ready, and reads its log to campaign.
	if m := s.replica.member; m.transfers.streams.isStreamed(low) && m.node.BasicStatus().RaftState == raft.StateLeader {
		return nil, nil
	}
	return s.raftStorage.Entries(low, high, maxBytes)
}
