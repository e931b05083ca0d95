package wire

import (
	"slices"
	"strings"
)

// The stages of a tracked payment. It never returns to an earlier one, which makes its outcome
// independent of the order and the repetition of what the gateway says.
const (
	stageUndelivered = iota
	stageAccepted
	stageApplied
	stageFinal
	stageUnpaid
)

func (o EffectOutcome) getStage() int {
	switch o {
	case EffectOutcome_EFFECT_OUTCOME_ACCEPTED:
		return stageAccepted
	case EffectOutcome_EFFECT_OUTCOME_APPLIED:
		return stageApplied
	case EffectOutcome_EFFECT_OUTCOME_FINAL:
		return stageFinal
	case EffectOutcome_EFFECT_OUTCOME_DECLINED, EffectOutcome_EFFECT_OUTCOME_RETURNED:
		return stageUnpaid
	default:
		return stageUndelivered
	}
}

// IsAfter reports whether a tracked payment with the outcome earlier can advance to o.
func (o EffectOutcome) IsAfter(earlier EffectOutcome) bool { return o.getStage() > earlier.getStage() }

// IsFinished reports whether no outcome can follow o in a tracked payment without an operator.
func (o EffectOutcome) IsFinished() bool { return o.getStage() >= stageFinal }

// IsPaid reports whether o is applied or final.
func (o EffectOutcome) IsPaid() bool {
	return o.getStage() == stageApplied || o.getStage() == stageFinal
}

// FormatName returns the name that users see, such as "applied", or "" for EFFECT_OUTCOME_UNSPECIFIED.
func (o EffectOutcome) FormatName() string {
	if o == EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(o.String(), "EFFECT_OUTCOME_"))
}

// IsTracked reports whether i has a TrackedPayment.
func (i *Intent) IsTracked() bool { return i.LookupAfterNanos > 0 }

// IsUnmatchedEvent reports whether i stands for an event without a payment, so that it has no effect, entity, payload or leaf.
func (i *Intent) IsUnmatchedEvent() bool {
	return slices.Contains(i.ReviewReasons, ReviewReason_REVIEW_REASON_UNMATCHED_EVENT)
}

// NeedsLookup reports whether the gateway can still change or contradict the outcome of a payment that is due.
func (p *TrackedPayment) NeedsLookup() bool {
	return p.Outcome.getStage() != stageUnpaid && !p.IsResolved
}

// IsOverdue reports whether no report has confirmed p for its LookupAfter, as of unixNanos.
func (p *TrackedPayment) IsOverdue(unixNanos int64) bool {
	return p.UnconfirmedUnixNanos != 0 && unixNanos-p.UnconfirmedUnixNanos >= p.Intent.GetLookupAfterNanos()
}
