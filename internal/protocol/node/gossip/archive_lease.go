package gossip

// A restored cluster announces itself only in the archive. A cluster therefore pays only while one of its nodes has
// recently found the archive without a later restore, and a restored one holds its payments until that lease has expired.
// Clock replies carry the lease to the other nodes, so one node's missing mount stops nothing.

import (
	"time"
)

// GetRemainingArchiveLease is safe for concurrent use. It returns 0 if the lease has expired, or none is configured.
func (g *Gossiper) GetRemainingArchiveLease() time.Duration {
	if g.GetOwnArchiveLeaseExpiry == nil {
		return 0
	}
	return max(max(g.GetOwnArchiveLeaseExpiry(), time.Duration(g.peerArchiveLeaseExpiry.Load()))-g.GetUptime(), 0)
}

// adoptArchiveLease counts a peer's remaining lease from requestUptime, because its reply may have been delayed.
func (g *Gossiper) adoptArchiveLease(requestUptime, remaining time.Duration) {
	g.peerArchiveLeaseExpiry.Store(max(g.peerArchiveLeaseExpiry.Load(), int64(requestUptime+remaining)))
}

// HasPeerServingRecord reports whether a peer knows that the archive records this restored cluster as serving.
func (g *Gossiper) HasPeerServingRecord() bool { return g.hasPeerServingRecord.Load() }
