package partition

// A handler never runs at an earlier time than one that its request follows. The log orders the times of its
// entries, but a query that is not logged runs at its replica's clock, and trusted clocks differ. Its time
// therefore travels with whatever orders a later request after it:
//
//   - The session token. See session_time.go.
//   - The replica's timeFloor, for a clock that steps back.
//   - The read check, which raises the timeFloor of a majority. A new leader collects the floors of
//     a majority before it stamps an entry or runs a strong read.
//
// journal/session-time.md has the rejected alternatives.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// maxClockLead is the difference between two clocks that agree with a third.
	// That long after a trusted reading, every trusted clock has passed it.
	maxClockLead = time.Duration(2 * core.MaxClockSkewNanos)
	// maxQueryTimeAge bounds how long the queries of a burst share one time.
	maxQueryTimeAge         = time.Millisecond
	timeFloorResendInterval = 50 * time.Millisecond
)

// timeFloor is the latest trusted clock reading that this replica's runs must not precede. It is never a client's value.
type timeFloor struct {
	unixNanos int64
	// These are elapsed times: of the replica's start, the last rise of unixNanos, and the last reading for a query.
	startTime, raiseTime, queryTime time.Duration
	// reportedTerm is the latest term whose leader has been told the floor.
	reportedTerm uint64
	// formerVoters are the recently replaced voter sets, a majority of which may have checked a read.
	formerVoters []formerVoterSet
}

type formerVoterSet struct {
	nodes   []group.NodeID
	endTime time.Duration
}

// raiseTo forgets an expired floor, so that the reading of a wrongly confirmed clock hides no later one.
func (f *timeFloor) raiseTo(unixNanos int64, now time.Duration) {
	if unixNanos >= f.unixNanos || now-f.raiseTime > maxClockLead {
		f.unixNanos, f.raiseTime = unixNanos, now
	}
}

// adjustReading returns the time of a run for which the trusted clock reads unixNanos.
func (f *timeFloor) adjustReading(unixNanos int64) int64 {
	if f.unixNanos > unixNanos+int64(maxClockLead) {
		return unixNanos
	}
	return max(unixNanos, f.unixNanos)
}

// selectQueryTime returns the time of r. Queries that arrived before one reading share it, so that their tokens are equal and are sent once.
func (f *timeFloor) selectQueryTime(r *request, unixNanos int64, now time.Duration) int64 {
	if r.arrival >= f.queryTime || now-f.queryTime > maxQueryTimeAge {
		f.raiseTo(f.adjustReading(unixNanos), now)
		f.queryTime = now
	}
	return min(f.unixNanos, f.adjustReading(unixNanos))
}

// admitReadCheck returns false for the read of a leader whose successor could no longer learn its time.
func (f *timeFloor) admitReadCheck(check *corepb.ReadCheckRequest, now time.Duration) bool {
	if check.Term == 0 {
		return true
	}
	f.raiseTo(check.UnixNanos, now)
	return check.Term >= f.reportedTerm
}

func (f *timeFloor) recordVoters(previous, current []group.NodeID, now time.Duration) {
	f.formerVoters = slices.DeleteFunc(f.formerVoters, func(set formerVoterSet) bool { return now-set.endTime > maxClockLead })
	if !slices.Equal(previous, current) {
		f.formerVoters = append(f.formerVoters, formerVoterSet{previous, now})
	}
}

// isComplete is false while a floor that an earlier process or replica on this node has held may still matter.
func (f *timeFloor) isComplete(now time.Duration) bool { return now-f.startTime >= maxClockLead }

// floorCollection is a new leader's wait for the floors of its voters.
type floorCollection struct {
	startTime     time.Duration
	reportedNodes []group.NodeID
	reads         []*request
}

// canCollectTimeFloors is false while a replica may run a build that would not reply.
func (p *Partition) canCollectTimeFloors() bool {
	return version.TimeFloors.AppliesAt(max(p.getProtocolVersion(), p.machine.GetProtocolVersion()))
}

func (l *leader) beginFloorCollection() {
	// Without a stamped entry there is no module, so no query has run.
	if l.canCollectTimeFloors() && l.machine.GetLogUnixNanos() != 0 {
		l.floorCollection = &floorCollection{startTime: l.loop.GetElapsed()}
		l.requestTimeFloors()
	}
}

func (l *leader) requestTimeFloors() {
	if l.isStopped() || l.finishFloorCollection() {
		return
	}
	for _, node := range l.listAwaitedVoters() {
		if node != l.config.NodeID {
			l.sendReplicaMessage(node, &corepb.PeerMessage{TimeFloor: &corepb.TimeFloor{Term: l.term}})
		}
	}
	l.loop.PostAfter(timeFloorResendInterval, l.requestTimeFloors)
}

// listAwaitedVoters returns the members of each majority, of a current or former voter set, of which none has reported.
func (l *leader) listAwaitedVoters() (awaited []group.NodeID) {
	for _, set := range append(slices.Clone(l.timeFloor.formerVoters), formerVoterSet{nodes: l.status.Voters}) {
		unreported := slices.DeleteFunc(slices.Clone(set.nodes), func(node group.NodeID) bool {
			return slices.Contains(l.floorCollection.reportedNodes, node) ||
				node == l.config.NodeID && l.timeFloor.isComplete(l.loop.GetElapsed())
		})
		if len(unreported) > len(set.nodes)/2 {
			awaited = append(awaited, unreported...)
		}
	}
	return awaited
}

// finishFloorCollection reports whether the collection has ended.
func (l *leader) finishFloorCollection() bool {
	collection := l.floorCollection
	if collection == nil {
		return true
	}
	if l.loop.GetElapsed()-collection.startTime < maxClockLead && len(l.listAwaitedVoters()) > 0 {
		return false
	}
	l.floorCollection = nil
	for _, r := range collection.reads {
		l.dispatchRequest(r)
	}
	l.triggerPropose()
	return true
}

func (l *leader) redirectFloorWaiters() {
	if l.floorCollection != nil {
		for _, r := range l.floorCollection.reads {
			l.requests.redirect(r)
		}
	}
}

func (p *Partition) receiveTimeFloor(from group.NodeID, message *corepb.TimeFloor) {
	floor, l, now := &p.timeFloor, p.leader, p.loop.GetElapsed()
	switch {
	case !message.IsReply && floor.isComplete(now):
		floor.reportedTerm = max(floor.reportedTerm, message.Term)
		message.IsReply, message.UnixNanos = true, floor.unixNanos
		p.sendReplicaMessage(from, &corepb.PeerMessage{TimeFloor: message})
	case message.IsReply && l != nil && l.term == message.Term && l.floorCollection != nil:
		floor.raiseTo(message.UnixNanos, now)
		l.floorCollection.reportedNodes = append(l.floorCollection.reportedNodes, from)
		l.finishFloorCollection()
	}
}
