package query

// A page that is not read at a cut is requested only while a node of the cluster has an earlier release. A command is acknowledged
// once it is decided, which may be before this partition has logged its share of the writes. Such a scan therefore
// waits for the attempts that lock an entity of its table's type on its arrival.

import (
	"math"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// scanWait is the state of a scan that has waited.
type scanWait struct {
	request *request.Request
	holds   *holds.ParticipantHolds
}

// answerMissingScan waits for no commit and no read check: the run that gets the page makes the scan again, and has both.
// Only the time is kept, so a strong read needs a confirmed leader. The token makes the later reads follow that time.
func (q *Runner) answerMissingScan(r *request.Request, missing *wire.MissingIndexScan) {
	token := r.Session.Merge(session.Vector{session.NewTimePosition(missing.UnixNanos)}).Encode()
	answer := func() { q.Requests.Answer(r, &wire.Response{MissingIndexScan: missing, SessionToken: token}) }
	if r.GetQuery().SessionConsistency || r.GetQuery().GetCutRead() != nil {
		answer()
	} else {
		q.RunWhenCurrent(r, answer)
	}
}

// confirmLeader reports whether r waits for the confirmation of this term's leader. Another strong read is
// confirmed by the next entry, but a page would then wait for the latest next entry of all partitions.
func (q *Runner) confirmLeader(r *request.Request) bool {
	term := q.Status.Term
	if r.ConfirmedTerm == term {
		return false
	}
	q.RunWhenCurrent(r, func() {
		r.ConfirmedTerm = term
		q.DispatchRequest(r)
	})
	return true
}

func (q *Runner) continueStrongScan(r *request.Request) {
	if !q.confirmLeader(r) && !q.awaitOutcomes(r) {
		if response := q.runQuery(r); response != nil {
			q.HoldAnswer(r, response)
		}
	}
}

// findLastAwaitedIndex returns that of the last entry whose attempts r may know to be decided.
// A token that covers a decision also covers the attempt's lock on every other partition.
func (q *Runner) findLastAwaitedIndex(r *request.Request) (lastIndex uint64) {
	if !r.GetQuery().SessionConsistency {
		return math.MaxUint64
	}
	for _, position := range r.Session.GetPositions(q.ID) {
		_, logIndex := session.UnpackIndex(position.Index)
		lastIndex = max(lastIndex, logIndex)
	}
	return lastIndex
}

// awaitOutcomes reports whether r is a scan that waits. It requires a state that r could otherwise read.
func (q *Runner) awaitOutcomes(r *request.Request) bool {
	scan := r.GetQuery().IndexScan
	if scan == nil || r.AwaitedOutcomesTerm == q.Status.Term {
		return false
	}
	machine := q.GetMachine()
	undecided := machine.GetHolds().ListCommandHolds(machine.GetIndexes().FindEntityPrefix(scan.IndexId), q.findLastAwaitedIndex(r))
	if r.AwaitedOutcomesTerm = q.Status.Term; undecided.HaveEnded(machine.GetHolds()) {
		return false
	}
	stepAwaitOutcomes.Record()
	q.addScanWait(scanWait{r, undecided})
	return true
}

func (q *Runner) addScanWait(wait scanWait) {
	if q.scanWaits = append(q.scanWaits, wait); !q.IsLeading() {
		q.RequestCommit(q.GetExecutedIndex() + 1)
	}
}

// wakeScans also ends the waits of an earlier term, whose state may have lacked attempts. They then begin again.
func (q *Runner) wakeScans() {
	waits := q.scanWaits
	q.scanWaits = nil
	for _, wait := range waits {
		switch r, machine := wait.request, q.GetMachine(); {
		case r.IsAnswered():
		case machine == nil || r.AwaitedOutcomesTerm != q.Status.Term || wait.holds.HaveEnded(machine.GetHolds()):
			q.DispatchRequest(r)
		case !q.IsLeading() && q.Loop.GetElapsed()-r.Arrival > SessionWaitTimeout+q.GetFarthestRoundTrip():
			q.Requests.Redirect(r) // The leader may have the outcomes.
		default:
			q.addScanWait(wait)
		}
	}
}
