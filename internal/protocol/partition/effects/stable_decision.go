package effects

// An operator acts on the answer to a decision, for instance by paying by other means. So a decision, which is in force
// from its commit, is acknowledged only once no restore can lose it, and no replaced cluster can ignore it. The same holds for the answer that nothing is left
// to decide, because a repeat under a new ID gets that one.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// stableAnswerTimeout is below Timeout, so that the answer names the archive as its cause.
	stableAnswerTimeout = request.Timeout - 200*time.Millisecond
	// stableDecisionRetention is how long a retry of a stable decision is answered without a wait for its own entry.
	stableDecisionRetention = time.Minute
	decisionPollInterval    = 100 * time.Millisecond
)

// decisionKey identifies one answer to one operation.
type decisionKey struct {
	operationID string
	code        wire.Code
}

// committedDecision follows the first entry that has computed an answer. A retry does not wait
// for its own entry, or it could never succeed with an archive that is slower than stableAnswerTimeout.
type committedDecision struct {
	isStable bool
	answers  []request.HeldAnswer
}

// HoldUntilStable reports whether it has taken over response, which the released entry at index has computed for r.
// driver is nil unless the replica leads.
func HoldUntilStable(replica *view.Replica, holds *paymenthold.Holds, driver *Driver, r *request.Request, response *wire.Response, index uint64) bool {
	operation := r.GetEffectOperation()
	if driver != nil {
		driver.endEscalation(r)
	}
	if !policy.GetOperatorDecision(operation.GetAction()).IsStable || replica.Archive == nil ||
		response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_NOT_FOUND {
		return false
	}
	if driver != nil {
		driver.answerWhenStable(decisionKey{string(operation.OperationId), response.Code}, request.HeldAnswer{Request: r, Response: response, Index: index})
	}
	code, state := wire.Code_CODE_OUTCOME_UNKNOWN, "the decision has committed"
	if response.Code == wire.Code_CODE_NOT_FOUND {
		code, state = wire.Code_CODE_UNAVAILABLE, "nothing is left to decide" // This operation has not executed.
	}
	replica.Loop.PostAfter(max(r.Arrival+stableAnswerTimeout-replica.Loop.GetElapsed(), 0), func() {
		cause := "the archive does not hold that yet, so a restore would undo it"
		if holds.GetPredecessorLease() > 0 {
			cause = "the replaced cluster may still send effects"
		}
		replica.Requests.Refuse(r, code, "partition %d: %s, but %s; repeat the operation before you act on it", replica.ID, state, cause)
	})
	return true
}

func (d *Driver) answerWhenStable(key decisionKey, held request.HeldAnswer) {
	decision, isRetry := d.decisions[key]
	switch {
	case isRetry && decision.isStable:
		d.Requests.Answer(held.Request, held.Response)
	case isRetry:
		decision.answers = append(slices.DeleteFunc(decision.answers, func(earlier request.HeldAnswer) bool { return earlier.Request.IsAnswered() }), held)
	default:
		d.decisions[key] = &committedDecision{answers: []request.HeldAnswer{held}}
		d.WaitUntilStable(held.Index, func(isStable bool) {
			if isStable {
				d.answerWhenInForce(key, min(held.Index, d.Released.Archive.RequiredIndex))
			} else {
				delete(d.decisions, key)
			}
		})
	}
}

// answerWhenInForce waits for what stability does not imply. Below protocol 4, that is the segment
// with requiredIndex: a restore can still discard the entry, but its manual hold then lists the decision.
func (d *Driver) answerWhenInForce(key decisionKey, requiredIndex uint64) {
	isArchived := d.Released.Archive.HasOutputCommit || d.Released.Archive.ArchivedIndex >= requiredIndex
	switch {
	case d.isStopped():
		return
	case !isArchived:
		d.Archiving.Archiver.RequestSegment(requiredIndex)
		d.Loop.Post(d.Archiving.UpdateArchive)
	case d.Holds.GetPredecessorLease() <= 0:
		d.answerStableDecision(key)
		return
	}
	d.Loop.PostAfter(decisionPollInterval, func() { d.answerWhenInForce(key, requiredIndex) })
}

// AttachAppliedBody logs the payment of a "resolve applied" or "resolve accepted" with it, since a loss of history can discard the intent too.
func (d *Driver) AttachAppliedBody(r *request.Request) {
	operation, outboxes := r.GetEffectOperation(), d.GetMachine().GetOutboxes()
	if !policy.GetOperatorDecision(operation.GetAction()).IsPayment {
		return
	}
	if intent := outboxes.FindIntent(operation.Gateway, operation.Sequence, operation.Key); intent != nil {
		if body, err := outboxes.EncodePayload(intent); err == nil { // A malformed payload has none.
			r.Request = r.CloneVT()
			r.GetEffectOperation().AppliedBody = slices.Clone(body)
		}
	}
}

func (d *Driver) answerStableDecision(key decisionKey) {
	answers := d.decisions[key].answers
	d.decisions[key] = &committedDecision{isStable: true}
	for _, held := range answers {
		d.Requests.Answer(held.Request, held.Response)
	}
	d.Loop.PostAfter(stableDecisionRetention, func() { delete(d.decisions, key) })
}
