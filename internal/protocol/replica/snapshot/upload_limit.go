package snapshot

// A node that returns after a long absence needs a snapshot of every group. Uploads that share the node's
// rate each last longer, and retain more log and more overwritten rows on every replica (journal/large-state.md).

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

const (
	// ActiveUploadTicks without progress let uploads to other receivers begin, so that a stuck one delays no other.
	ActiveUploadTicks = 20
	// StuckUploadTicks without progress let the next group's upload to the same receiver begin.
	StuckUploadTicks = 300
)

// UploadLimit admits one upload at a time, over all replicas of a node. It is safe for concurrent use.
type UploadLimit struct {
	mutex   sync.Mutex
	permits []*UploadPermit
}

// UploadPermit is held from the start of an upload until its receiver has the log that follows the snapshot.
type UploadPermit struct {
	limit    *UploadLimit
	receiver group.NodeID
	// idleTicks is the holder's peer.idleTicks at its last tick.
	idleTicks atomic.Int64
}

// AcquirePermit returns nil if the upload must wait. A nil UploadLimit admits every upload.
func (l *UploadLimit) AcquirePermit(receiver group.NodeID, isUrgent bool) *UploadPermit {
	if l == nil {
		l = &UploadLimit{}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isUrgent && slices.ContainsFunc(l.permits, func(held *UploadPermit) bool {
		idleTicks := held.idleTicks.Load()
		return idleTicks <= ActiveUploadTicks || held.receiver == receiver && idleTicks <= StuckUploadTicks
	}) {
		return nil
	}
	permit := &UploadPermit{limit: l, receiver: receiver}
	l.permits = append(l.permits, permit)
	return permit
}

// ReleasePermit does nothing for a nil permit.
func (p *UploadPermit) ReleasePermit() {
	if p != nil {
		p.limit.mutex.Lock()
		defer p.limit.mutex.Unlock()
		p.limit.permits = slices.DeleteFunc(p.limit.permits, func(held *UploadPermit) bool { return held == p })
	}
}

// admitUpload gives receiver a permit, or returns false. Urgent are a group whose current replicas are no
// majority, and one with an upload, whose comparison must know every peer that needs a snapshot.
// A new leader knows of no current peer at first, so the majority must have been missing for a whole lease.
func (s *Sender) admitUpload(receiver *peer, status LeaderStatus) bool {
	isUrgent := s.minorityTicks > health.LeaseTicks || s.HasUpload() || status.IsForced
	if receiver.isDownloading && !isUrgent {
		return false
	}
	receiver.endRetention()
	// An interrupted transfer would lose its mark while it waits for another group's.
	receiver.permit = s.config.UploadLimit.AcquirePermit(receiver.node, isUrgent || s.findResumableIndex() != 0)
	return receiver.permit != nil
}
