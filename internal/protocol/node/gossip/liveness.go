package gossip

// Every node knows which others run, without the control group and without a connection
// to each: a heartbeat relays how long ago its sender had contact with every member.

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// TokenLease is how long a node that cannot learn of revocations goes on trusting its tokens.
const TokenLease = 30 * time.Second

// A gap of maxRenewalGap in the lease's renewals may hide a change of the topology. The heartbeats that
// arrive next may be older than that change, so the topology counts as current only after minRenewalDuration.
const (
	maxRenewalGap      = time.Second
	minRenewalDuration = 2 * time.Second
)

// livenessTracker runs on the gossiper's loop. Any goroutine may read its atomic fields.
type livenessTracker struct {
	nodeID group.NodeID
	// contacts has each member, including this node, in ascending order of ID.
	contacts []contact
	// unstarted are the members that have never reported to the control group.
	unstarted []group.NodeID
	// isUp lacks the members whose state is unknown. A published map is never modified.
	isUp atomic.Pointer[map[group.NodeID]bool]
	// leaseExpiry is the elapsed time at which the token lease ends. It is 0 at the start, so a restart extends nothing.
	leaseExpiry atomic.Int64
	// firstRenewalTime is that of the first renewal since the last gap.
	firstRenewalTime atomic.Int64
}

type contact struct {
	id group.NodeID
	// time is that of the newest sign that the member ran or, until hasContact, when tracking began.
	time       time.Duration
	hasContact bool
}

// setMembers keeps what is known of the nodes that remain members. ids are in ascending order.
func (t *livenessTracker) setMembers(ids []group.NodeID, now time.Duration) {
	contacts := make([]contact, len(ids))
	for index, id := range ids {
		contacts[index] = contact{id: id, time: now}
		if known := t.findContact(id); known != nil {
			contacts[index] = *known
		}
	}
	t.contacts = contacts
}

func (t *livenessTracker) findContact(id group.NodeID) *contact {
	index, found := slices.BinarySearchFunc(t.contacts, id, func(c contact, id group.NodeID) int { return int(c.id) - int(id) })
	if !found {
		return nil
	}
	return &t.contacts[index]
}

func (t *livenessTracker) recordContact(id group.NodeID, at time.Duration) {
	if known := t.findContact(id); known != nil && (at > known.time || !known.hasContact) {
		known.time, known.hasContact = at, true
	}
}

// recordHeartbeat adds one interval to each relayed age, so that an age grows however its copies circulate.
func (t *livenessTracker) recordHeartbeat(from group.NodeID, heartbeat *nodepb.Heartbeat, now time.Duration) {
	t.recordContact(from, now)
	for index, id := range heartbeat.ContactNodes[:min(len(heartbeat.ContactNodes), len(heartbeat.ContactAges))] {
		t.recordContact(group.NodeID(id), now-(time.Duration(heartbeat.ContactAges[index])+1)*Interval)
	}
}

// addContacts lists in heartbeat this node, and the members with a contact after oldest.
func (t *livenessTracker) addContacts(heartbeat *nodepb.Heartbeat, now, oldest time.Duration) {
	t.recordContact(t.nodeID, now)
	for _, known := range t.contacts {
		if known.hasContact && known.time >= oldest {
			heartbeat.ContactNodes = append(heartbeat.ContactNodes, uint32(known.id))
			heartbeat.ContactAges = append(heartbeat.ContactAges, uint32((now-known.time)/Interval))
		}
	}
}

// publishStates counts a member without a contact after oldest as down.
func (t *livenessTracker) publishStates(oldest time.Duration) {
	isUp := make(map[group.NodeID]bool, len(t.contacts))
	for _, known := range t.contacts {
		if known.id == t.nodeID || known.hasContact && known.time >= oldest {
			isUp[known.id] = true
		} else if known.time < oldest {
			isUp[known.id] = false
		}
	}
	t.isUp.Store(&isUp)
}

// hasQuorumContact reports whether the unreachable control replicas are too few to commit a revocation, or else
// whether half of the started members are up. The second case keeps a control group without a majority off the data path.
func (t *livenessTracker) hasQuorumContact(controlReplicas []group.NodeID) bool {
	isUp := *t.isUp.Load()
	var memberCount, controlCount int
	for _, known := range t.contacts {
		if isUp[known.id] && !slices.Contains(t.unstarted, known.id) {
			memberCount++
			if slices.Contains(controlReplicas, known.id) {
				controlCount++
			}
		}
	}
	return controlCount > 0 && 2*controlCount >= len(controlReplicas) || 2*memberCount >= len(t.contacts)-len(t.unstarted)
}

// hasLease is safe for concurrent use.
func (t *livenessTracker) hasLease(now time.Duration) bool { return int64(now) < t.leaseExpiry.Load() }

func (t *livenessTracker) getLastRenewalTime() time.Duration {
	return time.Duration(t.leaseExpiry.Load()) - TokenLease
}

func (t *livenessTracker) renewLease(now time.Duration) {
	if now-t.getLastRenewalTime() >= maxRenewalGap {
		t.firstRenewalTime.Store(int64(now))
	}
	t.leaseExpiry.Store(int64(now + TokenLease))
}

// isRenewedContinuously is safe for concurrent use.
func (t *livenessTracker) isRenewedContinuously(now time.Duration) bool {
	return now-t.getLastRenewalTime() < maxRenewalGap && now-time.Duration(t.firstRenewalTime.Load()) >= minRenewalDuration
}

// getOldestContactTime returns the time before which a contact does not show that a member is up.
func (g *Gossiper) getOldestContactTime() time.Duration {
	return g.Loop.GetElapsed() - getGossipLifetime(len(g.peers)) - 2*relayAllowance
}

// updateLiveness publishes the members' states, and renews the token lease unless a neighbor has a newer catalog.
func (g *Gossiper) updateLiveness() {
	position, isCatalogCurrent := g.Catalogs.GetPosition(), true
	for _, peer := range g.peers {
		isCatalogCurrent = isCatalogCurrent && !nodepb.IsLater(peer.heartbeat.GetCatalog(), position)
	}
	g.liveness.publishStates(g.getOldestContactTime())
	hasContact := g.liveness.hasQuorumContact(g.Directory.GetControl().GetReplicas())
	if isCatalogCurrent && hasContact {
		g.liveness.renewLease(g.Loop.GetElapsed())
	}
}

// GetLiveness tells for each member whether its heartbeats reach this node, directly or through
// others. A member whose state is unknown is absent. The caller must not modify the result.
func (g *Gossiper) GetLiveness() map[group.NodeID]bool {
	if isUp := g.liveness.isUp.Load(); isUp != nil {
		return *isUp
	}
	return nil
}

// HasTokenLease reports whether this node could have learned of a revocation within the last TokenLease.
func (g *Gossiper) HasTokenLease() bool {
	return g.liveness.hasLease(g.Loop.GetElapsed())
}

// IsLeaseRenewedContinuously reports whether the latest renewals of the token lease confirm the topology. It is safe for concurrent use.
func (g *Gossiper) IsLeaseRenewedContinuously() bool {
	return g.liveness.isRenewedContinuously(g.Loop.GetElapsed())
}
