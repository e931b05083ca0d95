package core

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

func (g gatewayMatching) reserveStatement(digest []byte) state.Result {
	o := g.operations
	if !o.outboxes.HasManualHolds() {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	matching := o.outboxes.findOutbox(g.gateway).GetMatching()
	if bytes.Equal(matching.GetStatementDigest(), digest) {
		return state.Result{}
	}
	if count := matching.GetUnmatchedStatementCount(); count > 0 {
		expiryUnixNanos := matching.StatementUnixNanos + firstReservationNanos<<min(count-1, maxReservationDoublingCount)
		if remainingNanos := expiryUnixNanos - o.metadata.LogUnixNanos; remainingNanos > 0 {
			return state.NewRefusal(wire.Code_CODE_OVERLOADED,
				"another statement is being matched; it can be replaced after that, or in %d ms", remainingNanos/state.NanosPerMillisecond)
		}
	}
	refusal := g.requireStatement(digest)
	if refusal.Code == wire.Code_CODE_OK {
		matching = g.changeState()
		matching.UnmatchedStatementCount, matching.StatementUnixNanos = matching.UnmatchedStatementCount+1, o.metadata.LogUnixNanos
	}
	return refusal
}

func (g gatewayMatching) requireStatement(digest []byte) state.Result {
	if !version.IntentMarks.AppliesAt(g.operations.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if _, isHeld := g.operations.outboxes.FindPossibleLoss(g.gateway); !isHeld {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the hold has ended before the statement arrived")
	}
	matching := g.changeState()
	if matching.ManualHold != nil && !bytes.Equal(matching.StatementDigest, digest) {
		matching.ManualHold.Stage = wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
	}
	matching.StatementDigest = bytes.Clone(digest)
	return state.Result{}
}

// checkStatement returns the refusal of a step whose pass has matched the statement with digest, or the zero Result.
func (g gatewayMatching) checkStatement(digest []byte) state.Result {
	required := g.operations.outboxes.findOutbox(g.gateway).GetMatching().GetStatementDigest()
	if len(required) > 0 && !bytes.Equal(required, digest) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "an operator has supplied a statement that this pass has not matched")
	}
	return state.Result{}
}
