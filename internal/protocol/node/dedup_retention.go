package node

// One entry with a lower dedup retention expires command IDs for good, so one node's config must not decide it. A leader
// logs the longest retention of itself and its neighbors. They state it in clock replies, without which it logs nothing.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func (g *gossiper) recordPeerRetention(from group.NodeID, retentionNanos int64) {
	var maxNanos int64
	for _, peer := range g.peers {
		if peer.id == from {
			peer.retentionNanos = retentionNanos
		}
		maxNanos = max(maxNanos, peer.retentionNanos)
	}
	g.maxPeerRetentionNanos.Store(maxNanos)
}

// getPeerRetention is safe for concurrent use.
func (g *gossiper) getPeerRetention() time.Duration {
	return time.Duration(g.maxPeerRetentionNanos.Load())
}
