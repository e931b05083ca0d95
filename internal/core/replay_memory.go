package core

// A retry has 40 bytes in the log, and its stored result up to 1 MiB. Replays spend no replicated budget, since a retry
// must never be refused as not executed. Each replica instead keeps only a digest of the results beyond maxReplayedBytes.
// That changes no state and no output digest, so it applies to the entries of every protocol.

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

const (
	// maxReplayedBytes bounds the stored results that one entry returns. Each replica keeps them until its next entry.
	maxReplayedBytes = 2 << 20
	// A result of up to maxUnchargedResultBytes is about as large as the other memory of its request.
	maxUnchargedResultBytes = 1 << 10
)

// chargeReplay takes the final result of a command, and may omit its Record.Result.
func (co *coordinator) chargeReplay(result *state.Result) {
	record, budget := result.Record, &co.entry.Budget
	if !result.Replayed || len(record.GetResult()) <= maxUnchargedResultBytes {
		return
	}
	if budget.ReplayedBytes >= maxReplayedBytes {
		result.IsResultOmitted, result.OmittedResultHash = true, xxhash.Sum64(record.Result)
		result.Record = &corepb.DedupRecord{Receipt: record.Receipt, Rejection: record.Rejection, HomeSequence: record.HomeSequence}
		return
	}
	budget.ReplayedBytes += len(record.Result)
	co.chargeResult(record.Result)
}

// chargeResult charges the node for a result that the entry keeps without writing it.
func (co *coordinator) chargeResult(result []byte) {
	if len(result) > maxUnchargedResultBytes && co.runner.Memory != nil {
		co.runner.Memory.ChargeOutput(len(result))
	}
}
