// Package timefloor keeps the time at which handlers run from going back.
package timefloor

// A handler never runs at an earlier time than one that its request follows. The log orders the times of its
// entries, but a query that is not logged runs at its replica's clock, and trusted clocks differ. Its time
// therefore travels with whatever orders a later request after it:
//
//   - The session token. See session_time.go.
//   - The replica's Floor, for a clock that steps back.
//   - The read check, which raises the Floor of a majority. A new leader collects the floors of
//     a majority before it stamps an entry or runs a strong read.
//   - The floor of every node, for a strong read that has called ctx.Now. See package timebarrier.
//
// journal/session-time.md has the rejected alternatives.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// maxQueryTimeAge bounds how long the queries of a burst share one time.
	maxQueryTimeAge = time.Millisecond
	// TimeFloorResendInterval separates a new leader's requests to a voter.
	TimeFloorResendInterval = 50 * time.Millisecond
)

// Config holds the dependencies of a Floor.
type Config struct {
	*view.Replica
	// DispatchRequest serves a request from its beginning.
	DispatchRequest func(*request.Request)
	// GetNodeFloor, unless nil, returns the reading that this node has confirmed for a strong read of any partition.
	GetNodeFloor func() (unixNanos int64)
}

// Floor is the latest trusted clock reading that this replica's runs must not precede. It is never a client's value.
type Floor struct {
	Config
	unixNanos int64
	// These are elapsed times: of the replica's start, the last rise of unixNanos, and the last reading for a query.
	startTime, raiseTime, queryTime time.Duration
	// reportedTerm is the latest term whose leader has been told the floor.
	reportedTerm uint64
	// formerVoters are the recently replaced voter sets, a majority of which may have checked a read.
	formerVoters []formerVoterSet
	// collection is nil unless the replica is a leader that does not know the time of its predecessors' reads yet.
	collection *floorCollection
	// earlyNodes have reported to this replica between its election in earlyTerm and its first commit.
	earlyTerm  uint64
	earlyNodes []group.NodeID
	// clockWaiterBytes counts the requests that wait for the clock to reach their session's time.
	clockWaiterBytes int
}

type formerVoterSet struct {
	nodes   []group.NodeID
	endTime time.Duration
}

// New returns the floor of a replica that starts now.
func New(config Config) *Floor {
	return &Floor{Config: config, startTime: config.Loop.GetElapsed()}
}

// GetUnixNanos returns the floor.
func (f *Floor) GetUnixNanos() int64 { return f.unixNanos }

// raiseTo forgets an expired floor, so that the reading of a wrongly confirmed clock hides no later one.
func (f *Floor) raiseTo(unixNanos int64, now time.Duration) {
	if unixNanos >= f.unixNanos || now-f.raiseTime > request.MaxClockLead {
		f.unixNanos, f.raiseTime = unixNanos, now
	}
}

// AdjustReading returns the time of a run for which the trusted clock reads unixNanos.
func (f *Floor) AdjustReading(unixNanos int64) int64 {
	adjusted := unixNanos
	for _, floor := range [...]int64{f.unixNanos, f.getNodeFloor()} {
		if floor <= unixNanos+int64(request.MaxClockLead) {
			adjusted = max(adjusted, floor)
		}
	}
	return adjusted
}

func (f *Floor) getNodeFloor() int64 {
	if f.GetNodeFloor == nil {
		return 0
	}
	return f.GetNodeFloor()
}

// SelectQueryTime returns the time of r. Queries that arrived before one reading share it, so that their tokens are equal and are sent once.
func (f *Floor) SelectQueryTime(r *request.Request, unixNanos int64, now time.Duration) int64 {
	if r.Arrival >= f.queryTime || now-f.queryTime > maxQueryTimeAge {
		f.raiseTo(f.AdjustReading(unixNanos), now)
		f.queryTime = now
	}
	return min(f.unixNanos, f.AdjustReading(unixNanos))
}

// AdmitReadCheck returns false for the read of a leader whose successor could no longer learn its time.
func (f *Floor) AdmitReadCheck(check *corepb.ReadCheckRequest, now time.Duration) bool {
	if check.Term == 0 {
		return true
	}
	f.raiseTo(check.UnixNanos, now)
	return check.Term >= f.reportedTerm
}

// RecordVoters takes each status of the replica.
func (f *Floor) RecordVoters(previous, current []group.NodeID, now time.Duration) {
	f.formerVoters = slices.DeleteFunc(f.formerVoters, func(set formerVoterSet) bool { return now-set.endTime > request.MaxClockLead })
	if !slices.Equal(previous, current) {
		f.formerVoters = append(f.formerVoters, formerVoterSet{previous, now})
	}
}

// isComplete is false while a floor that an earlier process or replica on this node has held may still matter.
func (f *Floor) isComplete(now time.Duration) bool { return now-f.startTime >= request.MaxClockLead }

// floorCollection is a new leader's wait for the floors of its voters.
type floorCollection struct {
	term          uint64
	onEnd         func()
	startTime     time.Duration
	reportedNodes []group.NodeID
	reads         []*request.Request
}

// BeginFloorCollection begins a term of leadership. It calls onEnd when IsCollecting becomes false within the term.
func (f *Floor) BeginFloorCollection(term uint64, onEnd func()) {
	if f.isCollectionRequired() {
		f.collection = &floorCollection{term: term, onEnd: onEnd, startTime: f.Loop.GetElapsed()}
		if term == f.earlyTerm {
			f.collection.reportedNodes = f.earlyNodes
		}
		f.requestTimeFloors(f.collection)
	}
	f.earlyTerm, f.earlyNodes = 0, nil
}

func (f *Floor) isCollectionRequired() bool {
	// Without a stamped entry there is no module, so no query has run.
	return f.GetMachine().GetLogUnixNanos() != 0
}

// RequestFloorsEarly follows the election in term, so that distant voters report while its first entry commits. A voter
// checks no read of an earlier term once it has reported, so its report is as good now as at BeginFloorCollection.
func (f *Floor) RequestFloorsEarly(term uint64) {
	if term == f.earlyTerm || f.GetQuorumRoundTrip() == 0 || !f.isCollectionRequired() {
		return
	}
	f.earlyTerm, f.earlyNodes = term, nil
	f.sendRequests(term, f.Status.Voters)
}

func (f *Floor) sendRequests(term uint64, nodes []group.NodeID) {
	for _, node := range nodes {
		if node != f.NodeID {
			f.SendReplicaMessage(node, &corepb.PeerMessage{TimeFloor: &corepb.TimeFloor{Term: term}})
		}
	}
}

func (f *Floor) requestTimeFloors(collection *floorCollection) {
	if f.collection != collection || f.finishFloorCollection() {
		return
	}
	f.sendRequests(collection.term, f.listAwaitedVoters())
	f.Loop.PostAfter(TimeFloorResendInterval, func() { f.requestTimeFloors(collection) })
}

// listAwaitedVoters returns the members of each majority, of a current or former voter set, of which none has reported.
func (f *Floor) listAwaitedVoters() (awaited []group.NodeID) {
	for _, set := range append(slices.Clone(f.formerVoters), formerVoterSet{nodes: f.Status.Voters}) {
		unreported := slices.DeleteFunc(slices.Clone(set.nodes), func(node group.NodeID) bool {
			return slices.Contains(f.collection.reportedNodes, node) ||
				node == f.NodeID && f.isComplete(f.Loop.GetElapsed())
		})
		if len(unreported) > len(set.nodes)/2 {
			awaited = append(awaited, unreported...)
		}
	}
	return awaited
}

// finishFloorCollection reports whether the collection has ended.
func (f *Floor) finishFloorCollection() bool {
	collection := f.collection
	if collection == nil {
		return true
	}
	if f.Loop.GetElapsed()-collection.startTime < request.MaxClockLead && len(f.listAwaitedVoters()) > 0 {
		return false
	}
	f.collection = nil
	for _, r := range collection.reads {
		f.DispatchRequest(r)
	}
	collection.onEnd()
	return true
}

// IsCollecting reports whether the leader must not stamp an entry yet.
func (f *Floor) IsCollecting() bool { return f.collection != nil }

// HoldRead reports whether the strong read r waits for the end of the collection.
func (f *Floor) HoldRead(r *request.Request) bool {
	if f.collection != nil {
		f.collection.reads = append(f.collection.reads, r)
	}
	return f.collection != nil
}

// EndTerm redirects the reads that wait for the collection.
func (f *Floor) EndTerm() {
	if collection := f.collection; collection != nil {
		f.collection = nil
		for _, r := range collection.reads {
			f.Requests.Redirect(r)
		}
	}
}

// ReceiveTimeFloor answers a new leader's request, or takes a voter's reply.
func (f *Floor) ReceiveTimeFloor(from group.NodeID, message *corepb.TimeFloor) {
	now := f.Loop.GetElapsed()
	switch {
	case !message.IsReply && f.isComplete(now):
		f.reportedTerm = max(f.reportedTerm, message.Term)
		message.IsReply, message.UnixNanos = true, max(f.unixNanos, f.getNodeFloor())
		f.SendReplicaMessage(from, &corepb.PeerMessage{TimeFloor: message})
	case message.IsReply && f.collection != nil && f.collection.term == message.Term:
		f.raiseTo(message.UnixNanos, now)
		f.collection.reportedNodes = append(f.collection.reportedNodes, from)
		f.finishFloorCollection()
	case message.IsReply && message.Term == f.earlyTerm:
		f.raiseTo(message.UnixNanos, now)
		f.earlyNodes = append(f.earlyNodes, from)
	}
}
