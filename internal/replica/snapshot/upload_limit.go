package snapshot

// A node that returns after a long absence needs a snapshot of every group. Sent at
// once, they take the CPU time and the bandwidth that commands need (journal/scale.md).

import (
	"slices"
	"sync/atomic"
)

const (
	// MaxActiveUploads is the count at which a node begins only urgent uploads.
	MaxActiveUploads = 1
	// ActiveUploadTicks without an acknowledged chunk make an upload inactive,
	// so that a stuck receiver delays no other.
	ActiveUploadTicks = 20
)

// UploadLimit counts the uploads that are reading chunks, over all replicas of a node.
type UploadLimit struct{ activeCount atomic.Int32 }

// AddActive changes the count by delta, and returns the result.
func (l *UploadLimit) AddActive(delta int32) int32 { return l.activeCount.Add(delta) }

// CanStartUpload exempts a group whose currentCount replicas are no majority,
// and one with an upload, whose comparison must know every peer that needs a snapshot.
func (s *Sender) CanStartUpload(currentCount int) bool {
	limit := s.config.UploadLimit
	return limit == nil || limit.activeCount.Load() < MaxActiveUploads || 2*currentCount <= len(s.peers)+1 ||
		slices.ContainsFunc(s.peers, func(p *peer) bool { return p.upload != nil })
}

func (u *upload) markActive(limit *UploadLimit) {
	if u.limit = limit; limit != nil {
		limit.AddActive(1)
	}
}

func (u *upload) markInactive() {
	if u.limit != nil {
		u.limit.AddActive(-1)
		u.limit = nil
	}
}
