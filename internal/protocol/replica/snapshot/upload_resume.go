package snapshot

// A receiver keeps the rows of an interrupted transfer, and answers the probe of the next one with a ResumePoint. A leader
// that has that position's mark and the log after it sends the remaining rows of that state. The last chunk waits until
// the hash of both parts is the one that this replica had there, and a comparison has confirmed it. See journal/resumed-transfers.md.

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var stepResumeUpload = probe.NewStep("replica.resume_upload")

func encodeResumePoint(point storage.ResumePoint) *replicapb.ResumePoint {
	return &replicapb.ResumePoint{
		Index: point.Position.Index, Term: point.Position.Term, LastKey: []byte(point.LastKey), Hash: point.Hash, ByteCount: point.ByteCount,
	}
}

func decodeResumePoint(point *replicapb.ResumePoint) storage.ResumePoint {
	return storage.ResumePoint{
		Position: storage.Position{Index: point.Index, Term: point.Term}, LastKey: string(point.LastKey), Hash: point.Hash, ByteCount: point.ByteCount,
	}
}

// getIndex returns 0 if u is nil, or has no snapshot yet.
func (u *upload) getIndex() uint64 {
	if u == nil || u.snapshot == nil {
		return 0
	}
	return u.snapshot.Position.Index
}

func (s *Sender) canResumeAt(position storage.Position) bool {
	return position.Index > s.releasedIndex && s.hasLogAfter(position)
}

// findResumableIndex returns the oldest position at which a transfer may have been interrupted, or 0.
func (s *Sender) findResumableIndex() uint64 {
	for _, mark := range s.config.State.ListTransferMarks() {
		if s.canResumeAt(mark.Position) {
			return mark.Position.Index
		}
	}
	return 0
}

// abandonUpload fails an upload that cannot be confirmed. If it was resumed, the next one begins at the first row.
func (s *Sender) abandonUpload(peer *peer) {
	s.releasedIndex = max(s.releasedIndex, peer.upload.resumePoint.GetIndex())
	s.finishUpload(peer, raft.SnapshotFailure)
}

// resumeUpload replaces the upload of peer by one of the rows after encoded, or else lets the receiver discard its rows.
func (s *Sender) resumeUpload(peer *peer, encoded *replicapb.ResumePoint) {
	offered, point := peer.upload, decodeResumePoint(encoded)
	hash, isMarked := s.config.State.FindTransferHash(point.Position)
	switch isUnused := offered.resumePoint == nil && offered.ackedCount == 0; {
	case !offered.acceptsResumePoint:
		return
	case s.isFormer || !isUnused: // The receiver has restarted.
		s.finishUpload(peer, raft.SnapshotFailure)
		return
	case !isMarked || !s.canResumeAt(point.Position):
		offered.acceptsResumePoint, peer.retainedIndex = false, offered.getIndex()
		s.sendProbe(offered)
		return
	}
	stepResumeUpload.Record()
	s.config.Logger.Info("snapshot is resumed", "receiver", peer.node.String(), "index", point.Position.Index, "received_bytes", point.ByteCount)
	peer.closeUpload()
	u := s.newUpload(offered.raftID, s.comparer.addOwnComparison(&replicapb.HashComparison{ResumesTransfer: true}))
	u.acceptsResumePoint, u.resumePoint, u.markedHash = true, encoded, hash
	u.comparison.position, u.comparison.onChange = point.Position, func() { s.sendHeldChunk(u) }
	peer.upload, peer.retainedIndex, peer.receivedBytes, peer.idleTicks = u, point.Position.Index, point.ByteCount, 0
	s.comparer.broadcastDigestReport(u.comparison, network.LaneUrgent, true)
	s.openEarlierState(u, func(snapshot *storage.Snapshot) {
		found, err := snapshot.RewindToResumePoint(point)
		s.config.RaftLoop.Post(func() {
			if peer.upload == u && (err != nil || !found) {
				s.abandonUpload(peer)
			}
			s.beginTransfer(peer, u, snapshot)
		})
		if err != nil {
			s.config.Host.Post(func() { s.config.Host.Fail(fmt.Errorf("read the state at index %d: %w", point.Position.Index, err)) })
		}
	})
}
