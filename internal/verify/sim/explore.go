package sim

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Names in Result.Counts.
const (
	faultCounterPrefix           = "fault."
	responseCounterPrefix        = "response."
	counterMessageLost           = faultCounterPrefix + "message_lost"
	counterMessageReordered      = faultCounterPrefix + "message_reordered"
	counterMessageDuplicated     = faultCounterPrefix + "message_duplicated"
	counterLoopStalled           = faultCounterPrefix + "loop_stalled"
	counterPowerLossAfterReceipt = "outcome.power_loss_after_receipt"
	counterQuarantine            = "outcome.quarantine"
	counterIntentResolved        = "outcome.intent_resolved"
	counterHalt                  = "outcome.halt"
)

// ListCounterNames returns the faults, responses and outcomes that executions count.
func ListCounterNames() []string {
	names := []string{
		counterMessageLost, counterMessageReordered, counterMessageDuplicated, counterLoopStalled,
		counterPowerLossAfterReceipt, counterQuarantine, counterDivergedLeader, counterUndecidedDivergence,
		counterNondeterministicReceipt, counterIntentResolved, counterHalt, counterLossAccepted, counterBlockedSend, counterModuleRollback,
		faultCounterPrefix + string(ModeRollback), faultCounterPrefix + string(ModeUnevenRollback),
	}
	names = append(append(names, restoreCounterNames...), feedCounterNames...)
	names = append(names, counterCalleeReplaced, counterRefundPaid)
	names = append(names, counterReferenceRaise, counterReferenceRetried)
	names = append(names, counterLostTransfer, counterLostOverridden, counterEntryTruncated, counterReservationUnreleased)
	names = append(append(names, listProcedureCounterNames()...), locationCounterNames...)
	names = append(names, listRegionCounterNames()...)
	names = append(names, purchaseCounterNames...)
	names = append(append(names, expiryCounterNames...), achCounterNames...)
	names = append(append(names, indexCounterNames...), spareCounterNames...)
	names = append(append(names, jobCounterNames...), listCombinedSeedCounterNames()...)
	for _, f := range faults {
		names = append(names, faultCounterPrefix+f.name)
	}
	for _, code := range []wire.Code{
		wire.Code_CODE_OK, wire.Code_CODE_TOO_OLD, wire.Code_CODE_SESSION_LOST, wire.Code_CODE_CLOCK_SKEW,
		wire.Code_CODE_OVERLOADED, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN,
	} {
		names = append(names, responseCounterPrefix+code.String())
	}
	return names
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines, or
// fewer if ctx ends. It passes each result to report, one call at a time, and
// returns the sum of their counts, zeros included.
func RunSeeds(ctx context.Context, module *Module, firstSeed, seedCount uint64, workerCount int, report func(Result)) map[string]uint64 {
	counts := map[string]uint64{}
	for _, name := range ListCounterNames() {
		counts[name] = 0
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for index := startedCount.Add(1) - 1; index < seedCount && ctx.Err() == nil; index = startedCount.Add(1) - 1 {
				result := Run(module, firstSeed+index, nil)
				mutex.Lock()
				for name, count := range result.Counts {
					counts[name] += count
				}
				report(result)
				mutex.Unlock()
			}
		}()
	}
	workers.Wait()
	return counts
}
