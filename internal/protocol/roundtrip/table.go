// Package roundtrip estimates a node's round trips to its peers, from the replies to its heartbeats.
//
// The protocols' constants suit one data centre. A peer within it has the round trip 0, so that load
// on a local network changes no constant, and each rule adds what distance costs. Only speed
// depends on this package. See journal/region-latency.md.
package roundtrip

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	// NearLimit is the least round trip of a distant peer.
	NearLimit = 4 * time.Millisecond
	// A peer stays near for nearPeriod after a sample below NearLimit, since busy processors delay all samples too.
	nearPeriod = time.Minute
	// An estimate has the last windowSampleCount samples, and needs minSampleCount.
	windowSampleCount = 16
	minSampleCount    = 8
	// Samples above maxSample that arrive together have waited for the end of an outage. Once they
	// have kept arriving for maxSample, the link is that slow, and each counts as maxSample.
	maxSample = time.Second
	// A link whose mean exceeds its least sample by maxJitter is lossy or congested, and its mean is its estimate.
	// One sample adds at most maxSampleExcess to that.
	maxJitter       = 20 * time.Millisecond
	maxSampleExcess = 250 * time.Millisecond
)

// Table has one writer. All methods but Publish, RecordContact, RecordSample and ListDelays are safe for concurrent use, and a nil Table has only near peers.
type Table struct {
	getElapsed func() time.Duration
	peers      map[group.NodeID]*peer
	// published is nil while no peer is distant.
	published atomic.Pointer[estimates]
}

type peer struct {
	samples     [windowSampleCount]time.Duration
	sampleTimes [windowSampleCount]time.Duration
	sampleCount int
	nearEndTime time.Duration
	// slowStartTime is that of the first of the latest samples, if hasSlowSample and all of them exceed maxSample.
	slowStartTime time.Duration
	hasSlowSample bool
	// roundTripNanos and contactNanos, an elapsed time, have other readers.
	roundTripNanos, contactNanos atomic.Int64
	// leaderContactNanos is the elapsed time of its last message as a leader, to any replica of this node.
	leaderContactNanos atomic.Int64
}

// estimates has the peers with minSampleCount samples.
type estimates struct {
	peers          map[group.NodeID]*peer
	silenceTimeout time.Duration
}

// NewTable takes the node's monotonic clock.
func NewTable(getElapsed func() time.Duration) *Table {
	return &Table{getElapsed: getElapsed, peers: map[group.NodeID]*peer{}}
}

// RecordContact notes a heartbeat of node.
func (t *Table) RecordContact(node group.NodeID) {
	if known := t.peers[node]; known != nil {
		known.contactNanos.Store(int64(t.getElapsed()))
	}
}

// RecordSample notes the reply of node to a heartbeat.
func (t *Table) RecordSample(node group.NodeID, roundTrip time.Duration) {
	if t.peers[node] == nil {
		t.peers[node] = &peer{}
	}
	t.RecordContact(node)
	p, now := t.peers[node], t.getElapsed()
	if !p.hasSlowSample {
		p.slowStartTime = now
	}
	if p.hasSlowSample = roundTrip > maxSample; !p.hasSlowSample || now-p.slowStartTime > maxSample {
		p.samples[p.sampleCount%windowSampleCount] = min(roundTrip, maxSample)
		p.sampleTimes[p.sampleCount%windowSampleCount] = now
		p.sampleCount++
		if roundTrip < NearLimit {
			p.nearEndTime = now + nearPeriod
		}
		p.roundTripNanos.Store(int64(p.estimateRoundTrip(now)))
	}
}

func (p *peer) listSamples() []time.Duration {
	return p.samples[:min(p.sampleCount, windowSampleCount)]
}

func (p *peer) estimateRoundTrip(now time.Duration) time.Duration {
	samples := p.listSamples()
	least := slices.Min(samples)
	if len(samples) < minSampleCount || now < p.nearEndTime {
		return 0
	}
	var excess time.Duration
	for _, sample := range samples {
		excess += min(sample-least, maxSampleExcess)
	}
	if meanExcess := excess / time.Duration(len(samples)); meanExcess > maxJitter {
		return least + meanExcess
	}
	return least
}

// Publish runs periodically. It forgets the nodes that fail isPeer. A peer is silent after silenceTimeout without a contact.
func (t *Table) Publish(isPeer func(group.NodeID) bool, silenceTimeout time.Duration) {
	hasDistantPeer := false
	for node, known := range t.peers {
		if !isPeer(node) {
			delete(t.peers, node)
		} else if known.roundTripNanos.Load() > 0 {
			hasDistantPeer = true
		}
	}
	if !hasDistantPeer {
		t.published.Store(nil)
		return
	}
	next := &estimates{make(map[group.NodeID]*peer, len(t.peers)), silenceTimeout}
	for node, known := range t.peers {
		if known.sampleCount >= minSampleCount {
			next.peers[node] = known
		}
	}
	t.published.Store(next)
}

func (t *Table) loadEstimates() *estimates {
	if t == nil {
		return nil
	}
	return t.published.Load()
}

// HasDistantPeer is false within one data centre.
func (t *Table) HasDistantPeer() bool { return t.loadEstimates() != nil }

// GetRoundTrip returns 0 for a near or unmeasured node. A silent one keeps its last estimate.
func (t *Table) GetRoundTrip(node group.NodeID) time.Duration {
	if current := t.loadEstimates(); current != nil && current.peers[node] != nil {
		return time.Duration(current.peers[node].roundTripNanos.Load())
	}
	return 0
}

// ListRoundTrips returns those of all measured peers, or nil if none is distant.
func (t *Table) ListRoundTrips() map[group.NodeID]time.Duration {
	current := t.loadEstimates()
	if current == nil {
		return nil
	}
	roundTrips := make(map[group.NodeID]time.Duration, len(current.peers))
	for node, known := range current.peers {
		roundTrips[node] = time.Duration(known.roundTripNanos.Load())
	}
	return roundTrips
}

// IsSilent reports whether node has missed its heartbeats. It is false while no peer is distant.
func (t *Table) IsSilent(node group.NodeID) bool {
	current := t.loadEstimates()
	return current != nil && current.peers[node] != nil && current.isSilent(current.peers[node], t.getElapsed())
}

// RecordLeaderContact notes a message that node has sent as the leader of any group.
func (t *Table) RecordLeaderContact(node group.NodeID, now time.Duration) {
	if current := t.loadEstimates(); current != nil && current.peers[node] != nil {
		current.peers[node].leaderContactNanos.Store(int64(now))
	}
}

// HasFallenSilentWithOther reports whether leader, whose last message in one group arrived at contactTime, has fallen silent
// together with another distant node. A node that has gossiped more than margin later is only busy.
func (t *Table) HasFallenSilentWithOther(leader group.NodeID, contactTime, margin time.Duration) bool {
	current := t.loadEstimates()
	if current == nil {
		return false
	}
	getGossipDelay := func(known *peer) time.Duration { return time.Duration(known.contactNanos.Load()) - contactTime }
	if known := current.peers[leader]; known != nil && getGossipDelay(known) > margin {
		return false
	}
	for node, known := range current.peers {
		if node == leader || known.roundTripNanos.Load() == 0 || getGossipDelay(known) > margin {
			continue
		}
		// One node may lead all groups of which this one has a replica.
		if (time.Duration(known.leaderContactNanos.Load())-contactTime).Abs() <= margin ||
			getGossipDelay(known) >= -current.silenceTimeout && current.isSilent(known, t.getElapsed()) {
			return true
		}
	}
	return false
}

func (e *estimates) isSilent(known *peer, now time.Duration) bool {
	return now-time.Duration(known.contactNanos.Load()) > e.silenceTimeout
}

// GetQuorumRoundTrip returns the time in which a majority of voters answers. This node, if it is one, answers at once.
func (t *Table) GetQuorumRoundTrip(voters []group.NodeID) time.Duration {
	return t.SelectRoundTrip(voters, len(voters)/2)
}

// GetFarthestRoundTrip returns the time in which all of nodes answer that are not silent.
func (t *Table) GetFarthestRoundTrip(nodes []group.NodeID) time.Duration {
	return t.SelectRoundTrip(nodes, len(nodes))
}

// SelectRoundTrip returns the one at index, or else the last, among the sorted round trips of the nodes that are not silent.
func (t *Table) SelectRoundTrip(nodes []group.NodeID, index int) time.Duration {
	current := t.loadEstimates()
	if current == nil {
		return 0
	}
	roundTrips, now := make([]time.Duration, 0, 8), t.getElapsed()
	for _, node := range nodes {
		if known := current.peers[node]; known == nil {
			roundTrips = append(roundTrips, 0)
		} else if !current.isSilent(known, now) {
			roundTrips = append(roundTrips, time.Duration(known.roundTripNanos.Load()))
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		return 0
	}
	return roundTrips[min(index, len(roundTrips)-1)]
}
