package losthistory

// An operator's statement may list payments that the gateway's own listing lacks, and only one node has it. The held
// partitions record its digest, and from then on accept the end of a comparison only from a pass over it.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A statement cannot be replaced until it is matched, or its reservation expires, as after the restart of its node.
// Each replacement doubles the next reservation, so that a comparison of any duration completes.
const (
	firstReservationNanos       = 10_000 * state.NanosPerMillisecond
	maxReservationDoublingCount = 9
)

// ReserveStatement applies a step that keeps other statements from replacing the one with digest for a while.
func (g Gateway) ReserveStatement(digest []byte) state.Result {
	t := g.table
	if !t.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	matching := t.outboxes.FindOutbox(g.Gateway).GetMatching()
	if bytes.Equal(matching.GetStatementDigest(), digest) {
		return state.Result{}
	}
	if count := matching.GetUnmatchedStatementCount(); count > 0 {
		expiryUnixNanos := matching.StatementUnixNanos + firstReservationNanos<<min(count-1, maxReservationDoublingCount)
		if remainingNanos := expiryUnixNanos - t.metadata.LogUnixNanos; remainingNanos > 0 {
			return state.NewRefusal(wire.Code_CODE_OVERLOADED,
				"another statement is being matched; it can be replaced after that, or in %d ms", remainingNanos/state.NanosPerMillisecond)
		}
	}
	refusal := g.RequireStatement(digest)
	if refusal.Code == wire.Code_CODE_OK {
		matching = g.changeState()
		matching.UnmatchedStatementCount, matching.StatementUnixNanos = matching.UnmatchedStatementCount+1, t.metadata.LogUnixNanos
	}
	return refusal
}

// RequireStatement applies a step after which only a pass over the statement with digest ends the comparison.
func (g Gateway) RequireStatement(digest []byte) state.Result {
	if !version.IntentMarks.AppliesAt(g.table.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if _, isHeld := g.table.FindPossibleLoss(g.Gateway); !isHeld {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the hold has ended before the statement arrived")
	}
	matching := g.changeState()
	if matching.ManualHold != nil && !bytes.Equal(matching.StatementDigest, digest) {
		matching.ManualHold.Stage = wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
	}
	matching.StatementDigest = bytes.Clone(digest)
	return state.Result{}
}

// CheckStatement returns the refusal of a step whose pass has matched the statement with digest, or the zero Result.
func (g Gateway) CheckStatement(digest []byte) state.Result {
	required := g.table.outboxes.FindOutbox(g.Gateway).GetMatching().GetStatementDigest()
	if len(required) > 0 && !bytes.Equal(required, digest) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "an operator has supplied a statement that this pass has not matched")
	}
	return state.Result{}
}
