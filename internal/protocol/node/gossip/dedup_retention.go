package gossip

// One entry with a lower dedup retention expires command IDs for good, so one node's config must not decide it. A leader
// logs the longest retention of itself and its neighbors. They state it in clock replies, without which it logs nothing.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func (g *Gossiper) recordPeerRetention(from group.NodeID, retentionNanos int64) {
	var maxNanos int64
	for _, peer := range g.peers {
		if peer.id == from {
			peer.retentionNanos = retentionNanos
		}
		maxNanos = max(maxNanos, peer.retentionNanos)
	}
	g.maxPeerRetentionNanos.Store(maxNanos)
}

// GetPeerRetention is safe for concurrent use.
func (g *Gossiper) GetPeerRetention() time.Duration {
	return time.Duration(g.maxPeerRetentionNanos.Load())
}
