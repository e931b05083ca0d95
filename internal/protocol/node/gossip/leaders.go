package gossip

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// GetLeaderTable returns the newest election of each partition that this node has heard of.
func (g *Gossiper) GetLeaderTable() *wire.LeaderTable { return g.leaderTable.Load() }

// publishClaims adds to the leader table those of leader's claims that have a newer term.
func (g *Gossiper) publishClaims(leader group.NodeID, claims []*nodepb.LeaderClaim) {
	previous := g.leaderTable.Load()
	next := previous
	for _, claim := range claims {
		if int(claim.Group) >= len(next.Notices) || claim.Term <= next.Notices[claim.Group].GetTerm() {
			continue
		}
		if next == previous {
			next = previous.CloneTable()
		}
		next.Notices[claim.Group] = &wire.LeaderNotice{Partition: claim.Group, LeaderNode: uint32(leader), Term: claim.Term}
	}
	if next != previous {
		g.leaderTable.Store(next)
		close(previous.Replaced)
	}
}

// IsInMinority reports whether this node has recently heard from less than a
// majority of its neighbors, so that another node is more likely to reach a leader.
func (g *Gossiper) IsInMinority() bool {
	timeout := minorityTimeout + getGossipCycle(len(g.peers))
	silentCount := 0
	for _, peer := range g.peers {
		if g.Loop.GetElapsed()-peer.receivedAt > timeout {
			silentCount++
		}
	}
	return 2*silentCount > len(g.peers)
}
