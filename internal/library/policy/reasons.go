package policy

import (
	"math/bits"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// ReasonSet has one bit for each wire.ReviewReason. Combine sets with the bitwise operators.
type ReasonSet uint32

// NewReasonSet returns the set of reasons.
func NewReasonSet(reasons ...wire.ReviewReason) (set ReasonSet) {
	for _, reason := range reasons {
		set |= 1 << uint32(reason)
	}
	return set
}

// Has reports whether reason is in s.
func (s ReasonSet) Has(reason wire.ReviewReason) bool { return s&NewReasonSet(reason) != 0 }

// ListReasons returns the elements of s in ascending order.
func (s ReasonSet) ListReasons() (reasons []wire.ReviewReason) {
	for ; s != 0; s &= s - 1 {
		reasons = append(reasons, wire.ReviewReason(bits.TrailingZeros32(uint32(s))))
	}
	return reasons
}

// SelectResendConflicts returns the reasons in s that the gateway's records of the intent's key cannot refute.
func (s ReasonSet) SelectResendConflicts() ReasonSet {
	return s & NewReasonSet(
		wire.ReviewReason_REVIEW_REASON_SAME_SUBJECT_PAID, wire.ReviewReason_REVIEW_REASON_OTHER_BODY_PAID,
		wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED,
	)
}

// Describe returns the sentences of s for an operator, followed by detail unless that is empty.
func (s ReasonSet) Describe(detail string) string {
	return s.joinSentences(detail, func(reason wire.ReviewReason) string {
		if sentence, found := sentenceByReason[reason]; found {
			return sentence
		}
		return legacySentenceByReason[reason]
	})
}

// sentenceByReason precedes legacySentenceByReason. Its sentences are never stored, so they may change.
var sentenceByReason = map[wire.ReviewReason]string{
	wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD: "it was unfinished when the manual hold was released, " +
		"and lost history may have settled it by other means",
	wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED: "the gateway has accepted the payment, but its look-ups do not confirm its status",
	wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT: "a statement lists it as paid, but the gateway has not confirmed that; " +
		"resolve it as applied, unless the gateway has since declined or returned it",
	wire.ReviewReason_REVIEW_REASON_EVENT_AFTER_RESOLUTION: "an event contradicts an operator's resolution",
	wire.ReviewReason_REVIEW_REASON_UNMATCHED_EVENT: "no tracked payment has the key of an event, so no module learns of it; " +
		"correct the module's books with a command of your own, and then resolve this as the gateway's records show",
}

const sentenceSeparator = "; "

func (s ReasonSet) joinSentences(detail string, getSentence func(wire.ReviewReason) string) string {
	var sentences []string
	for _, reason := range s.ListReasons() {
		sentences = append(sentences, getSentence(reason))
	}
	if detail != "" {
		sentences = append(sentences, detail)
	}
	return strings.Join(sentences, sentenceSeparator)
}
