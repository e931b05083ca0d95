package partition

// An operator acts on the answer to a decision, for instance by paying by other means. So a decision, which is in force
// from its commit, is acknowledged only once no restore can lose it, and no replaced cluster can ignore it. The same holds for the answer that nothing is left
// to decide, because a repeat under a new ID gets that one.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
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

func needsStableAnswer(action wire.EffectAction) bool {
	switch action {
	case wire.EffectAction_EFFECT_ACTION_PAUSE, wire.EffectAction_EFFECT_ACTION_RESUME,
		wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED,
		wire.EffectAction_EFFECT_ACTION_RESEND, wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS:
		return true
	default:
		return false
	}
}

// holdUntilStable reports whether it has taken over response, which the released entry at index has computed for r.
func (p *Partition) holdUntilStable(r *request.Request, response *wire.Response, index uint64) bool {
	operation := r.GetEffectOperation()
	if !needsStableAnswer(operation.GetAction()) || p.config.Archive == nil ||
		response.Code != wire.Code_CODE_OK && response.Code != wire.Code_CODE_NOT_FOUND {
		return false
	}
	if p.leader != nil {
		p.leader.answerWhenStable(decisionKey{string(operation.OperationId), response.Code}, request.HeldAnswer{Request: r, Response: response, Index: index})
	}
	code, state := wire.Code_CODE_OUTCOME_UNKNOWN, "the decision has committed"
	if response.Code == wire.Code_CODE_NOT_FOUND {
		code, state = wire.Code_CODE_UNAVAILABLE, "nothing is left to decide" // This operation has not executed.
	}
	p.loop.PostAfter(max(r.Arrival+stableAnswerTimeout-p.loop.GetElapsed(), 0), func() {
		cause := "the archive does not hold that yet, so a restore would undo it"
		if p.paymentHolds.GetPredecessorLease() > 0 {
			cause = "the replaced cluster may still send effects"
		}
		p.requests.Refuse(r, code, "partition %d: %s, but %s; repeat the operation before you act on it", p.config.ID, state, cause)
	})
	return true
}

func (l *leader) answerWhenStable(key decisionKey, held request.HeldAnswer) {
	decision, isRetry := l.decisions[key]
	switch {
	case isRetry && decision.isStable:
		l.requests.Answer(held.Request, held.Response)
	case isRetry:
		decision.answers = append(slices.DeleteFunc(decision.answers, func(earlier request.HeldAnswer) bool { return earlier.Request.IsAnswered() }), held)
	default:
		l.decisions[key] = &committedDecision{answers: []request.HeldAnswer{held}}
		l.waitUntilStable(held.Index, func(isStable bool) {
			if isStable {
				l.answerWhenInForce(key, min(held.Index, l.released.Archive.RequiredIndex))
			} else {
				delete(l.decisions, key)
			}
		})
	}
}

// answerWhenInForce waits for what stability does not imply. Below protocol 4, that is the segment
// with requiredIndex: a restore can still discard the entry, but its manual hold then lists the decision.
func (l *leader) answerWhenInForce(key decisionKey, requiredIndex uint64) {
	isArchived := l.released.Archive.HasOutputCommit || l.released.Archive.ArchivedIndex >= requiredIndex
	switch {
	case l.isStopped():
		return
	case !isArchived:
		l.archiving.Archiver.RequestSegment(requiredIndex)
		l.loop.Post(l.archiving.UpdateArchive)
	case l.paymentHolds.GetPredecessorLease() <= 0:
		l.answerStableDecision(key)
		return
	}
	l.loop.PostAfter(decisionPollInterval, func() { l.answerWhenInForce(key, requiredIndex) })
}

// attachAppliedBody logs the payment of a "resolve applied" with it, since a loss of history can discard the intent too.
func (l *leader) attachAppliedBody(r *request.Request) {
	operation, outboxes := r.GetEffectOperation(), l.machine.GetOutboxes()
	if operation.GetAction() != wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED || !l.view.HasRule(version.StableDecisions) {
		return
	}
	if intent := outboxes.FindIntent(operation.Gateway, operation.Sequence, operation.Key); intent != nil {
		if body, err := outboxes.EncodePayload(intent); err == nil { // A malformed payload has none.
			r.Request = r.CloneVT()
			r.GetEffectOperation().AppliedBody = slices.Clone(body)
		}
	}
}

func (l *leader) answerStableDecision(key decisionKey) {
	answers := l.decisions[key].answers
	l.decisions[key] = &committedDecision{isStable: true}
	for _, held := range answers {
		l.requests.Answer(held.Request, held.Response)
	}
	l.loop.PostAfter(stableDecisionRetention, func() { delete(l.decisions, key) })
}
