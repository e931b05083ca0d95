package policy

// Protocols 1 to 3 store review reasons as sentences. Only this file reads or writes those.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// legacySentenceByReason is a stored format: replay depends on every byte. No sentence is a prefix of another.
var legacySentenceByReason = map[wire.ReviewReason]string{
	wire.ReviewReason_REVIEW_REASON_SAME_SUBJECT_PAID: "a lost payment under another key or gateway paid for the same; " +
		"see 'quorate effects lost --all'",
	wire.ReviewReason_REVIEW_REASON_OTHER_BODY_PAID: "lost history has paid its key with another body, so it is not that payment; " +
		"see 'quorate effects lost --all'",
	wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION: "an operator has resolved it in lost history; repeat that decision",
	wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT: "a statement lists it as paid, but the gateway has not confirmed that; " +
		"resolve it as applied",
	wire.ReviewReason_REVIEW_REASON_UNKNOWN_RESOLUTION: "lost history may have settled it: the archive has no record of that period, " +
		"or another gateway's held intents were declined",
	wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED: "a lost payment may have replaced it; see 'quorate effects lost --all'",
	wire.ReviewReason_REVIEW_REASON_MALFORMED_PAYLOAD: "the payload cannot be encoded as JSON",
	wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE: "it may have been sent under another URL or credential; " +
		"check the gateway's records of those",
	wire.ReviewReason_REVIEW_REASON_KEY_EXPIRED:           "the gateway may have expired the key and has no lookup_url",
	wire.ReviewReason_REVIEW_REASON_REPEATED_FAILURES:     "calls for this key keep failing",
	wire.ReviewReason_REVIEW_REASON_REQUEST_REFUSED:       "the gateway refused the request",
	wire.ReviewReason_REVIEW_REASON_OTHER_BODY_AT_GATEWAY: "the gateway has another body under this key",
}

// ParseLegacyText returns the reasons with which a stored text begins, and the rest of it.
func ParseLegacyText(text string) (reasons ReasonSet, detail string) {
	for reason := wire.ReviewReason(0); text != "" && reason <= wire.ReviewReason_REVIEW_REASON_OTHER_BODY_AT_GATEWAY; reason++ {
		if sentence := legacySentenceByReason[reason]; sentence != "" && strings.HasPrefix(text, sentence) {
			reasons |= NewReasonSet(reason)
			// A released build continues the sentence of a refusal with " with status N".
			text = strings.TrimPrefix(strings.TrimPrefix(text[len(sentence):], sentenceSeparator), " with ")
		}
	}
	return reasons, text
}

// SelectLegacyReasons returns the subset of s that protocols 1 to 3 store.
func (s ReasonSet) SelectLegacyReasons() ReasonSet {
	sameSubject := s & NewReasonSet(wire.ReviewReason_REVIEW_REASON_SAME_SUBJECT_PAID)
	failure := s.selectFirst(
		wire.ReviewReason_REVIEW_REASON_MALFORMED_PAYLOAD, wire.ReviewReason_REVIEW_REASON_REPEATED_FAILURES,
		wire.ReviewReason_REVIEW_REASON_REQUEST_REFUSED, wire.ReviewReason_REVIEW_REASON_OTHER_BODY_AT_GATEWAY,
	)
	keyReason := s.selectFirst(
		wire.ReviewReason_REVIEW_REASON_OTHER_BODY_PAID, wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION,
		wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT, wire.ReviewReason_REVIEW_REASON_UNKNOWN_RESOLUTION,
	)
	switch {
	case failure != 0:
		return failure
	case sameSubject|keyReason != 0:
		return sameSubject | keyReason
	default:
		return s.selectFirst(
			wire.ReviewReason_REVIEW_REASON_POSSIBLY_REPLACED, wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE,
			wire.ReviewReason_REVIEW_REASON_KEY_EXPIRED,
		)
	}
}

// selectFirst returns the set of the first candidate that is in s, or the empty set.
func (s ReasonSet) selectFirst(candidates ...wire.ReviewReason) ReasonSet {
	for _, reason := range candidates {
		if s.Has(reason) {
			return NewReasonSet(reason)
		}
	}
	return 0
}

// FormatLegacyText returns the text that protocols 1 to 3 store for s and detail.
func (s ReasonSet) FormatLegacyText(detail string) string {
	return s.SelectLegacyReasons().joinSentences(detail, func(reason wire.ReviewReason) string { return legacySentenceByReason[reason] })
}
