package gossip

// Every node knows every group's leader without a connection to it: neighbors
// relay the leaders' claims. A claim carries its leader's heartbeat count, and
// expires when that stops growing, however long copies of it circulate.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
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

// claimList holds the claims to lead one group.
type claimList []*claim

// getClaims returns a pointer that is valid until the directory grows.
func (g *Gossiper) getClaims(entry *directory.Entry) *claimList {
	if entry.ID == group.ControlID {
		return &g.controlClaims
	}
	if int(entry.ID) >= len(g.partitionClaims) {
		g.partitionClaims = append(g.partitionClaims, make([]claimList, len(g.Directory.GetPartitions())-len(g.partitionClaims))...)
	}
	return &g.partitionClaims[entry.ID]
}

// recordClaim ignores a relayed copy that is no newer than the known one.
func (g *Gossiper) recordClaim(source *nodepb.LeaderClaim, isRelayed bool) {
	entry := g.Directory.FindGroup(source.Group)
	if entry == nil || source.Node == uint32(g.NodeID) {
		return
	}
	claims := g.getClaims(entry)
	index := slices.IndexFunc(*claims, func(known *claim) bool { return known.Node == source.Node })
	if index < 0 {
		index, *claims = len(*claims), append(*claims, &claim{})
	}
	known := (*claims)[index]
	if isRelayed && (source.Term < known.Term || source.Term == known.Term && source.Beat <= known.Beat) {
		return
	}
	isChanged := known.isExpired || known.Term != source.Term || known.IsFenced != source.IsFenced
	known.Group, known.Node, known.Term, known.Beat = source.Group, source.Node, source.Term, source.Beat
	known.IsFenced, known.updatedAt, known.isExpired = source.IsFenced, g.Loop.GetElapsed(), false
	if isChanged {
		g.selectLeader(entry)
	}
}

// expireClaims ends the claims for which isExpired is true.
func (g *Gossiper) expireClaims(isExpired func(known *claim) bool) {
	now := g.Loop.GetElapsed()
	for _, entry := range g.Directory.GetGroups() {
		claims := g.getClaims(entry)
		for _, known := range *claims {
			if !known.isExpired && isExpired(known) {
				known.isExpired = true
				g.selectLeader(entry)
			}
		}
		*claims = slices.DeleteFunc(*claims, func(known *claim) bool { return known.isExpired && now-known.updatedAt > claimRetention })
	}
}

// findBestClaim prefers the highest term, because a deposed leader may not know it yet. It may return nil.
func (l claimList) findBestClaim() (best *nodepb.LeaderClaim) {
	for _, known := range l {
		if !known.isExpired && known.Term >= best.GetTerm() {
			best = &known.LeaderClaim
		}
	}
	return best
}

func (g *Gossiper) selectLeader(entry *directory.Entry) {
	best := g.getClaims(entry).findBestClaim()
	hasChanged := entry.SetClaim(group.NodeID(best.GetNode()), best.GetTerm(), best.GetIsFenced())
	if best != nil {
		g.publishClaims(group.NodeID(best.Node), []*nodepb.LeaderClaim{best})
	}
	if !hasChanged {
		return
	}
	g.OnLeaderChange()
	if best != nil && g.isRelaying {
		if g.changedGroups = append(g.changedGroups, entry); len(g.changedGroups) == 1 {
			g.Loop.Post(g.relayLeaderChanges)
		}
	}
}

// relayLeaderChanges sends only the changed claims. After the loss of a zone, a heartbeat
// and its reply for each of its leaders would load every node just when the successors need it.
func (g *Gossiper) relayLeaderChanges() {
	changes := &nodepb.LeaderChanges{}
	for _, entry := range g.changedGroups {
		if best := g.getClaims(entry).findBestClaim(); best != nil {
			changes.Claims = append(changes.Claims, best)
		}
	}
	g.changedGroups = g.changedGroups[:0]
	message := nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_LeaderChanges{LeaderChanges: changes}})
	for _, peer := range g.peers {
		g.Network.Send(peer.id, network.LaneUrgent, message)
	}
}

// listRelayedClaims returns nothing in a cluster whose nodes all hear each other directly.
func (g *Gossiper) listRelayedClaims() (claims []*nodepb.LeaderClaim) {
	for _, entry := range g.Directory.GetGroups() {
		if best := g.getClaims(entry).findBestClaim(); best != nil && g.isRelaying {
			claims = append(claims, best)
		}
	}
	return claims
}
