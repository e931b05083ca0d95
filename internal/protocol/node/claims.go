package node

// Every node knows every group's leader without a connection to it: neighbors
// relay the leaders' claims. A claim carries its leader's heartbeat count, and
// expires when that stops growing, however long copies of it circulate.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// claimRetention is how long an expired claim is kept, so that a late copy does not revive it.
const claimRetention = time.Minute

// claim is the newest that one node has made to lead one group.
type claim struct {
	nodepb.LeaderClaim
	updatedAt time.Duration
	isExpired bool
}

// recordClaim ignores a relayed copy that is no newer than the known one.
func (g *gossiper) recordClaim(source *nodepb.LeaderClaim, isRelayed bool) {
	entry := g.directory.findGroup(source.Group)
	if entry == nil || source.Node == uint32(g.nodeID) {
		return
	}
	index := slices.IndexFunc(entry.claims, func(known *claim) bool { return known.Node == source.Node })
	if index < 0 {
		index, entry.claims = len(entry.claims), append(entry.claims, &claim{})
	}
	known := entry.claims[index]
	if isRelayed && (source.Term < known.Term || source.Term == known.Term && source.Beat <= known.Beat) {
		return
	}
	isChanged := known.isExpired || known.Term != source.Term || known.IsFenced != source.IsFenced
	known.Group, known.Node, known.Term, known.Beat = source.Group, source.Node, source.Term, source.Beat
	known.IsFenced, known.updatedAt, known.isExpired = source.IsFenced, g.loop.GetElapsed(), false
	if isChanged {
		g.selectLeader(entry)
	}
}

// expireClaims ends the claims for which isExpired is true.
func (g *gossiper) expireClaims(isExpired func(known *claim) bool) {
	now := g.loop.GetElapsed()
	for _, entry := range g.directory {
		for _, known := range entry.claims {
			if !known.isExpired && isExpired(known) {
				known.isExpired = true
				g.selectLeader(entry)
			}
		}
		entry.claims = slices.DeleteFunc(entry.claims, func(known *claim) bool { return known.isExpired && now-known.updatedAt > claimRetention })
	}
}

// findBestClaim prefers the highest term, because a deposed leader may not know it yet. It may return nil.
func (e *groupEntry) findBestClaim() (best *nodepb.LeaderClaim) {
	for _, known := range e.claims {
		if !known.isExpired && known.Term >= best.GetTerm() {
			best = &known.LeaderClaim
		}
	}
	return best
}

func (g *gossiper) selectLeader(entry *groupEntry) {
	best := entry.findBestClaim()
	entry.claimedTerm.Store(best.GetTerm())
	entry.hasUnfencedClaim.Store(best != nil && !best.IsFenced)
	previous := entry.claimedLeader.Swap(best.GetNode())
	if best != nil {
		g.publishClaims(group.NodeID(best.Node), []*nodepb.LeaderClaim{best})
	}
	if previous == best.GetNode() {
		return
	}
	g.onLeaderChange()
	if best != nil && g.isRelaying {
		if g.changedGroups = append(g.changedGroups, entry); len(g.changedGroups) == 1 {
			g.loop.Post(g.relayLeaderChanges)
		}
	}
}

// relayLeaderChanges sends only the changed claims. After the loss of a zone, a heartbeat
// and its reply for each of its leaders would load every node just when the successors need it.
func (g *gossiper) relayLeaderChanges() {
	changes := &nodepb.LeaderChanges{}
	for _, entry := range g.changedGroups {
		if best := entry.findBestClaim(); best != nil {
			changes.Claims = append(changes.Claims, best)
		}
	}
	g.changedGroups = g.changedGroups[:0]
	message := encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_LeaderChanges{LeaderChanges: changes}})
	for _, peer := range g.peers {
		g.network.Send(peer.id, network.LaneUrgent, message)
	}
}

// listRelayedClaims returns nothing in a cluster whose nodes all hear each other directly.
func (g *gossiper) listRelayedClaims() (claims []*nodepb.LeaderClaim) {
	for _, entry := range g.directory {
		if best := entry.findBestClaim(); best != nil && g.isRelaying {
			claims = append(claims, best)
		}
	}
	return claims
}
