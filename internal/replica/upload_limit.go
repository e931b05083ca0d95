package replica

// A node that returns after a long absence needs a snapshot of every group. Sent at
// once, they take the CPU time and the bandwidth that commands need (journal/scale.md).

import (
	"slices"
	"sync/atomic"
)

const (
	// maxActiveUploads is the count at which a node begins only urgent uploads.
	maxActiveUploads = 1
	// activeUploadTicks without an acknowledged chunk make an upload inactive, so that a stuck receiver delays no other.
	activeUploadTicks = 20
)

// UploadLimit counts the uploads that are reading chunks, over all replicas of a node.
type UploadLimit struct{ activeCount atomic.Int32 }

// canStartUpload exempts a group that lacks a current majority, and
// one with an upload, whose comparison must know every peer that needs a snapshot.
func (r *Replica) canStartUpload(l *leadership) bool {
	limit := r.config.UploadLimit
	return limit == nil || l == nil || limit.activeCount.Load() < maxActiveUploads || 2*len(l.currentNodes) <= len(l.peers)+1 ||
		slices.ContainsFunc(l.peers, func(p *peer) bool { return p.upload != nil })
}

func (u *upload) markActive(limit *UploadLimit) {
	if u.limit = limit; limit != nil {
		limit.activeCount.Add(1)
	}
}

func (u *upload) markInactive() {
	if u.limit != nil {
		u.limit.activeCount.Add(-1)
		u.limit = nil
	}
}
