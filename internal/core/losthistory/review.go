package losthistory

// An operator decides on what a listing showed, and matching can add a review reason, or a resend and a new review can
// follow, before that decision commits. So a resolution names the revision that the operator has read.

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/version"
)

// revisionBytes keeps a revision short enough to type. Only the revisions of one intent need to differ.
const revisionBytes = 5

// HasReviewReasons reports whether the partition's protocol version stores review reasons as enums, and checks revisions.
func (t *Table) HasReviewReasons() bool {
	return version.ReviewReasons.AppliesAt(t.metadata.Version)
}

// getInitialReasons returns the reasons and the detail with which intent went to review.
func getInitialReasons(intent *wire.Intent) (reasons policy.ReasonSet, detail string) {
	if len(intent.ReviewReasons) == 0 {
		return policy.ParseLegacyText(intent.Detail)
	}
	return policy.NewReasonSet(intent.ReviewReasons...), intent.Detail
}

// findCurrentReasons returns the initial reasons of intent with those of later marks, or none unless it needs review.
func (t *Table) findCurrentReasons(intent *wire.Intent) policy.ReasonSet {
	if intent.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW {
		return 0
	}
	initial, _ := getInitialReasons(intent)
	if intent.IsUnmatchedEvent() {
		return initial
	}
	return initial | t.FindLostHistoryReasons(intent) | getLegacyResendReasons(intent)
}

// getLegacyResendReasons returns the reasons that a resend of intent under protocol 3 did not override.
func getLegacyResendReasons(intent *wire.Intent) policy.ReasonSet {
	reasons, _ := policy.ParseLegacyText(intent.LegacyReviewReason)
	return reasons
}

// computeRevision covers the epoch, because history that a cold start or a restore has lost may have resent the intent.
func (t *Table) computeRevision(intent *wire.Intent, reasons policy.ReasonSet) string {
	fields := fmt.Appendf(nil, "%s %d %d %d %d", intent.Key, intent.Sequence, intent.State, reasons, t.lineage.GetEpoch())
	if count := t.findReviewedPayment(intent).GetResolutionCount(); count > 0 {
		fields = fmt.Appendf(fields, " %d", count)
	}
	digest := sha256.Sum256(append(fields, intent.PreviousOutcome.FormatName()...))
	return hex.EncodeToString(digest[:revisionBytes])
}

// DescribeForOperator sets the revision, the current reasons and their sentences in a listed intent. Check Err afterwards.
func (t *Table) DescribeForOperator(intent *wire.Intent) {
	if intent.State == wire.IntentState_INTENT_STATE_PENDING {
		return
	}
	reasons := t.findCurrentReasons(intent)
	if _, detail := getInitialReasons(intent); reasons != 0 {
		intent.Detail = reasons.Describe(detail)
	}
	intent.ReviewReasons, intent.Revision = reasons.ListReasons(), t.computeRevision(intent, reasons)
	t.addStatedOutcome(intent)
}

// CheckRevision returns the refusal of a resolution whose operator has read revision of intent, or the zero Result.
// An empty revision stands for the one with which intent went to review. Check Err afterwards.
func (t *Table) CheckRevision(intent *wire.Intent, revision string) state.Result {
	initial, _ := getInitialReasons(intent)
	switch reasons := t.findCurrentReasons(intent); {
	case revision == "" && reasons&^initial != 0:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "revision is required, because the intent has gained a review reason; "+
			"list the intent again, and name its revision. The new reason: %s", (reasons &^ initial).Describe(""))
	case revision == "" && t.findReviewedPayment(intent).GetResolutionCount() > 0:
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"revision is required, because this is not the payment's first review; list the intent again, and name its revision")
	case revision == "" && intent.IsUnmatchedEvent():
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"revision is required, because this review is of an event, and its key can have had others; list it, and name its revision")
	case revision != "" && revision != t.computeRevision(intent, reasons):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST,
			"revision %.16q is not the intent's current one; list the intent again, and decide on what that shows", revision)
	}
	return state.Result{}
}

func (t *Table) hasResendNotes() bool { return version.ResendNotes.AppliesAt(t.metadata.Version) }

// ResetForResend makes a removed intent pending. CheckRevision has shown that the operator overrides every reason.
func (t *Table) ResetForResend(intent *wire.Intent, note string) {
	if t.hasResendNotes() && (note != "" || !version.KeptResendNotes.AppliesAt(t.metadata.Version)) {
		intent.ResendNote = strings.Clone(note)
	}
	var remaining policy.ReasonSet
	if !t.HasReviewReasons() {
		remaining = t.findUnreviewedLegacyReasons(intent)
	}
	intent.State, intent.Outcome, intent.Detail = wire.IntentState_INTENT_STATE_PENDING, 0, ""
	intent.ReviewReasons, intent.LegacyReviewReason, intent.ReconcileSinceUnixNanos = nil, remaining.FormatLegacyText(""), 0
}

// findUnreviewedLegacyReasons is the rule of protocol 3, in which a resend overrides only a review for the same reasons.
func (t *Table) findUnreviewedLegacyReasons(intent *wire.Intent) policy.ReasonSet {
	reasons := t.FindLostHistoryReasons(intent).SelectLegacyReasons()
	if reasons == 0 {
		reasons = getLegacyResendReasons(intent)
	}
	if initial, detail := getInitialReasons(intent); reasons == initial && detail == "" {
		return 0
	}
	return reasons
}
