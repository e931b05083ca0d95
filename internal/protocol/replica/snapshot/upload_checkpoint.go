package snapshot

// If no other replica can confirm the leader's present state, it sends the earlier one that a majority has confirmed,
// once the rows have that hash. The receiver then executes the later entries itself, and so becomes the second witness.

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// blockedUploadTicks is the age from which an upload with a blocked comparison is replaced.
const blockedUploadTicks = reportTicks

var stepSendCheckpoint = probe.NewStep("replica.send_confirmed_checkpoint")

func (s *Sender) hasLogAfter(position storage.Position) bool {
	firstIndex, _ := s.config.Log.FirstIndex() // Never fails.
	return position.Index >= max(firstIndex-1, 1)
}

// switchToCheckpoint replaces the upload of peer by one of the confirmed checkpoint, if there is one.
func (s *Sender) switchToCheckpoint(peer *peer) (isSwitched bool) {
	blocked := peer.upload
	confirmed, _ := s.config.State.GetConfirmedCheckpoint()
	if blocked.comparison.ageTicks < blockedUploadTicks || !s.hasLogAfter(confirmed.Position) {
		return false
	}
	stepSendCheckpoint.Record()
	s.config.Logger.Warn("snapshot is replaced by the last confirmed checkpoint",
		"receiver", peer.node.String(), "index", confirmed.Position.Index)
	peer.closeUpload()
	u := s.newUpload(blocked.raftID, blocked.comparison)
	peer.upload, peer.retainedIndex, peer.idleTicks = u, confirmed.Position.Index, 0
	s.openEarlierState(u, func(snapshot *storage.Snapshot) { s.rewindSnapshot(peer, u, snapshot) })
	return true
}

// openEarlierState calls rewind on the readLoop of u, with a snapshot of the present state.
func (s *Sender) openEarlierState(u *upload, rewind func(*storage.Snapshot)) {
	s.config.ApplyLoop.Post(func() {
		if snapshot := s.config.Applier.OpenSnapshot(storage.Marks{}); snapshot != nil {
			u.readLoop.Post(func() { rewind(snapshot) })
		}
	})
}

// rewindSnapshot runs on readLoop.
func (s *Sender) rewindSnapshot(peer *peer, u *upload, snapshot *storage.Snapshot) {
	confirmed, err := snapshot.RewindToConfirmed()
	s.config.RaftLoop.Post(func() {
		if peer.upload == u && (err != nil || !s.hasLogAfter(confirmed.Position)) {
			s.finishUpload(peer, raft.SnapshotFailure)
		}
		u.checkpoint = confirmed
		s.beginTransfer(peer, u, snapshot)
	})
	if err != nil {
		s.config.Host.Post(func() { s.config.Host.Fail(fmt.Errorf("read the confirmed checkpoint: %w", err)) })
	}
}

// finishCheckpointRead sends the last chunk, if the rows have the confirmed hash.
func (s *Sender) finishCheckpointRead(u *upload, rowHash uint64) {
	if rowHash == u.checkpoint.Hash {
		s.releaseHeldChunk(u)
		return
	}
	s.config.Logger.Error("the rows of the confirmed checkpoint differ from its hash", "index", u.checkpoint.Position.Index)
	s.config.State.ReleaseCheckpoints(u.checkpoint.Position.Index)
	s.finishUpload(s.getPeer(u.getNode()), raft.SnapshotFailure)
}
