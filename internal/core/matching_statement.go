package core

// An operator's statement may list payments that the gateway's own listing lacks, and only one node has it. The held
// partitions record its digest, and from then on accept the end of a comparison only from a pass over it.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A statement cannot be replaced until it is matched, or its reservation expires, as after the restart of its node.
// Each replacement doubles the next reservation, so that a comparison of any duration completes.
const (
	firstReservationNanos       = 10_000 * nanosPerMillisecond
	maxReservationDoublingCount = 9
)

func (g gatewayMatching) reserveStatement(digest []byte) Result {
	o := g.operations
	if !o.outboxes.HasManualHolds() {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	state := o.outboxes.findOutbox(g.gateway).GetMatching()
	if bytes.Equal(state.GetStatementDigest(), digest) {
		return Result{}
	}
	if count := state.GetUnmatchedStatementCount(); count > 0 {
		expiryUnixNanos := state.StatementUnixNanos + firstReservationNanos<<min(count-1, maxReservationDoublingCount)
		if remainingNanos := expiryUnixNanos - o.metadata.LogUnixNanos; remainingNanos > 0 {
			return newRefusal(wire.Code_CODE_OVERLOADED,
				"another statement is being matched; it can be replaced after that, or in %d ms", remainingNanos/nanosPerMillisecond)
		}
	}
	refusal := g.requireStatement(digest)
	if refusal.Code == wire.Code_CODE_OK {
		state = g.changeState()
		state.UnmatchedStatementCount, state.StatementUnixNanos = state.UnmatchedStatementCount+1, o.metadata.LogUnixNanos
	}
	return refusal
}

func (g gatewayMatching) requireStatement(digest []byte) Result {
	if !version.IntentMarks.AppliesAt(g.operations.metadata.Version) {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	}
	if _, isHeld := g.operations.outboxes.FindPossibleLoss(g.gateway); !isHeld {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "the hold has ended before the statement arrived")
	}
	state := g.changeState()
	if state.ManualHold != nil && !bytes.Equal(state.StatementDigest, digest) {
		state.ManualHold.Stage = wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
	}
	state.StatementDigest = bytes.Clone(digest)
	return Result{}
}

// checkStatement returns the refusal of a step whose pass has matched the statement with digest, or the zero Result.
func (g gatewayMatching) checkStatement(digest []byte) Result {
	required := g.operations.outboxes.findOutbox(g.gateway).GetMatching().GetStatementDigest()
	if len(required) > 0 && !bytes.Equal(required, digest) {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "an operator has supplied a statement that this pass has not matched")
	}
	return Result{}
}
