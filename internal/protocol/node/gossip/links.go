package gossip

// Liveness is relayed, so it does not show that two nodes reach each other, which an election needs. The replicas of a group
// are neighbors. Each node therefore reports those that are up and silent toward it, and relays the reports of others.

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// maxRelayedLinkCount bounds a heartbeat.
const maxRelayedLinkCount = 2048

type link struct{ sender, receiver group.NodeID }

// linkTracker runs on the gossiper's loop. Any goroutine may read published, whose map is never modified.
type linkTracker struct {
	// brokenTimes has the last time at which each link was seen to be broken.
	brokenTimes map[link]time.Duration
	published   atomic.Pointer[map[link]time.Duration]
	// untrustedNodes is published likewise.
	untrustedNodes atomic.Pointer[[]group.NodeID]
}

func (t *linkTracker) recordBrokenLink(broken link, at time.Duration) {
	if t.brokenTimes == nil {
		t.brokenTimes = map[link]time.Duration{}
	}
	if known, isKnown := t.brokenTimes[broken]; !isKnown || at > known {
		t.brokenTimes[broken] = at
	}
}

// recordHeartbeat adds one interval to each age, like that of the livenessTracker.
func (t *linkTracker) recordHeartbeat(heartbeat *nodepb.Heartbeat, now time.Duration) {
	for _, broken := range heartbeat.BrokenLinks {
		t.recordBrokenLink(link{group.NodeID(broken.Sender), group.NodeID(broken.Receiver)}, now-(time.Duration(broken.Age)+1)*Interval)
	}
}

func (t *linkTracker) listBrokenLinks(now time.Duration) (listed []*nodepb.BrokenLink) {
	for broken, at := range t.brokenTimes {
		listed = append(listed, &nodepb.BrokenLink{Sender: uint32(broken.sender), Receiver: uint32(broken.receiver), Age: uint32((now - at) / Interval)})
	}
	slices.SortFunc(listed, func(a, b *nodepb.BrokenLink) int {
		return cmp.Or(cmp.Compare(a.Receiver, b.Receiver), cmp.Compare(a.Sender, b.Sender))
	})
	return listed[:min(len(listed), maxRelayedLinkCount)]
}

// updateLinks follows updateLiveness. A neighbor counts only once others have heard it for a whole lifetime of
// heartbeats, so that neither its end nor its start looks like a broken link.
func (g *Gossiper) updateLinks() {
	now, lifetime := g.Loop.GetElapsed(), getGossipLifetime(len(g.peers))
	for _, peer := range g.peers {
		known := g.liveness.findContact(peer.id)
		if peer.heartbeat != nil || known == nil || !known.hasContact || known.time < now-lifetime {
			peer.silentIntervalCount = 0
		} else if peer.silentIntervalCount++; time.Duration(peer.silentIntervalCount)*Interval > lifetime {
			g.links.recordBrokenLink(link{peer.id, g.NodeID}, now)
		}
	}
	if published := g.links.published.Load(); len(g.links.brokenTimes) > 0 || published != nil && len(*published) > 0 {
		oldest := g.getOldestContactTime()
		maps.DeleteFunc(g.links.brokenTimes, func(_ link, at time.Duration) bool { return at < oldest })
		g.links.published.Store(new(maps.Clone(g.links.brokenTimes)))
	}
}

func (g *Gossiper) publishUntrustedNodes() {
	var untrusted []group.NodeID
	if !g.Guard.IsTrusted() {
		untrusted = append(untrusted, g.NodeID)
	}
	for _, peer := range g.peers {
		if peer.heartbeat != nil && !peer.heartbeat.ClockTrusted {
			untrusted = append(untrusted, peer.id)
		}
	}
	if slices.Sort(untrusted); !slices.Equal(untrusted, g.GetLinks().ListNodesWithUntrustedClock()) {
		g.links.untrustedNodes.Store(new(untrusted))
	}
}

// Links is what a Gossiper knows of the network between nodes. It is safe for concurrent use.
type Links struct{ gossiper *Gossiper }

// GetLinks returns a view that stays current.
func (g *Gossiper) GetLinks() Links { return Links{g} }

// GetFarthestRoundTrip returns the longest estimate for a neighbor, which is 0 within one data centre.
func (l Links) GetFarthestRoundTrip() (farthest time.Duration) {
	for _, roundTrip := range l.gossiper.RoundTrips.ListRoundTrips() {
		farthest = max(farthest, roundTrip)
	}
	return farthest
}

// ListNodesWithUntrustedClock covers this node and the neighbors that it hears. The caller must not modify the result.
func (l Links) ListNodesWithUntrustedClock() []group.NodeID {
	if published := l.gossiper.links.untrustedNodes.Load(); published != nil {
		return *published
	}
	return nil
}

// IsLinkBroken reports whether one of two neighbors has lately not heard the other, while both were up.
func (l Links) IsLinkBroken(first, second group.NodeID) bool {
	published := l.gossiper.links.published.Load()
	if published == nil {
		return false
	}
	_, isForwardBroken := (*published)[link{first, second}]
	_, isReverseBroken := (*published)[link{second, first}]
	return isForwardBroken || isReverseBroken
}
