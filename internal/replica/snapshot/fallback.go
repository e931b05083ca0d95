package snapshot

// A follower that lags past compaction needs a snapshot, and that needs a witness, which may have failed
// by the time the follower returns. While a follower lags so far, the leader therefore keeps a snapshot open
// that a majority has confirmed, with the log after it. It sends that one if a comparison lacks its witnesses.

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/storage"
)

// fallback belongs to the raft loop.
type fallback struct {
	// retainedIndex is at most the index of snapshot, which is nil until a majority has confirmed digest.
	retainedIndex uint64
	snapshot      *storage.Snapshot
	digest        uint64
}

// tickFallback replaces the fallback before its log reaches Config.MaxRetainedBytes.
func (s *Sender) tickFallback() {
	isNeeded := !s.isFormer && slices.ContainsFunc(s.peers, s.lagsPastCompaction)
	switch f := s.fallback; {
	case !isNeeded, f != nil && s.config.Log.GetRetainedBytes(f.retainedIndex) > s.config.MaxRetainedBytes/2:
		s.dropFallback()
	case f == nil && s.minorityTicks == 0 && !s.HasUpload():
		s.createFallback()
	}
}

func (s *Sender) lagsPastCompaction(p *peer) bool {
	firstIndex, _ := s.config.Log.FirstIndex() // Never fails.
	matchIndex, _ := s.leader.GetMatchIndex(p.node)
	return matchIndex+1 < firstIndex
}

func (s *Sender) createFallback() {
	f := &fallback{retainedIndex: s.leader.GetLeaderStatus().AppliedIndex}
	s.fallback = f
	var opened *storage.Snapshot
	s.comparer.CompareState(func() { opened = s.config.Applier.OpenSnapshot() }, func(digest uint64, err error) {
		s.config.RaftLoop.Post(func() {
			f.snapshot, f.digest = opened, digest
			if s.fallback != f {
				s.closeFallback(f)
			} else if err != nil {
				s.dropFallback()
			}
		})
	})
}

func (s *Sender) closeFallback(f *fallback) {
	if f != nil && f.snapshot != nil {
		s.config.SnapshotLoop.Post(f.snapshot.Close)
	}
}

func (s *Sender) dropFallback() {
	s.closeFallback(s.fallback)
	s.fallback = nil
}

// sendFallback replaces the upload to p. It returns false if there is no confirmed snapshot.
func (s *Sender) sendFallback(p *peer, status LeaderStatus) bool {
	f, blocked := s.fallback, p.upload
	if f == nil || f.snapshot == nil {
		return false
	}
	p.closeUpload()
	s.fallback = nil
	s.lastTransferID++
	p.retainedIndex, p.upload = f.retainedIndex, &upload{
		id: s.lastTransferID, term: status.Term, raftID: blocked.raftID, readLoop: blocked.readLoop, probeID: 1,
		comparison: &comparison{}, fallback: f, snapshot: f.snapshot, configuration: status.Configuration,
	}
	s.sendProbe(p.upload)
	return true
}

// abandonUpload follows a fallback whose rows no longer have the confirmed digest.
func (s *Sender) abandonUpload(u *upload) {
	for _, p := range s.peers {
		if p.upload == u {
			s.finishUpload(p, raft.SnapshotFailure)
		}
	}
}
