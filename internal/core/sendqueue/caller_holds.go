package sendqueue

// Deferred work keeps the roles of its caller, so it would outlive the revocation of a token. One rule covers all of it: while a
// caller is held, no work that it had set off by then begins a run. A send, a timer or a job's start is blocked, and a job waits.
// A callback still records what a gateway has done, but fails if it emits an effect. Nothing is dropped, so a release continues all of it.
//
// A caller names no token, and a rotation keeps the name. The work of a later token therefore differs only by its origin: the
// beginning of its oldest cause period. A chain forgets that after five steps, but held work takes none. A token's ID in each
// caller would be exact, but would enlarge every leaf and intent, and the work that earlier releases have stored would lack it.

import (
	"encoding/binary"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

// holdMarginNanos covers the 30 s for which a node that is cut off accepts a revoked token, a request in flight, and the skew of clocks.
const holdMarginNanos = 35 * state.NanosPerSecond

var stepHoldWork = probe.NewStep("core.hold_caller_work")

// CallerHolds stores the holds of one partition. A released caller keeps its record, so that no leader logs its revocation again.
type CallerHolds struct {
	metadata *corepb.Metadata
	store    *state.Store
	// revision is 0 exactly if the store has no record, and rises with each change.
	revision uint64
}

type callerHold struct{ endUnixNanos, revocationUnixNanos int64 }

// Load reads whether the store has any record.
func (h *CallerHolds) Load() {
	prefix := []byte{state.CallerHoldPrefix}
	h.store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, _ []byte) bool {
		h.revision = 1
		return false
	})
}

// GetRevision changes whenever the result of CheckCaller can.
func (h *CallerHolds) GetRevision() uint64 { return h.revision }

func makeCallerHoldKey(callerKey string) []byte {
	return append([]byte{state.CallerHoldPrefix}, callerKey...)
}

func (h *CallerHolds) readHold(callerKey string) (hold callerHold, isFound bool) {
	stored := h.store.Get(makeCallerHoldKey(callerKey))
	if len(stored) != 17 {
		return hold, false
	}
	return callerHold{int64(binary.BigEndian.Uint64(stored[1:])), int64(binary.BigEndian.Uint64(stored[9:]))}, true
}

// HasRevocation reports whether the partition has applied that revocation of a caller's token, or a later one.
func (h *CallerHolds) HasRevocation(callerKey string, unixNanos int64) bool {
	hold, _ := h.readHold(callerKey)
	return unixNanos <= hold.revocationUnixNanos
}

// ApplyOperation returns the refusal of a hold or a release, or the zero Result.
func (h *CallerHolds) ApplyOperation(operation *wire.EffectOperation) state.Result {
	if !version.CallerHolds.AppliesAt(h.metadata.Version) {
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the hold of a caller needs 'quorate cluster finalize-upgrade'")
	}
	hold, isFound := h.readHold(operation.Key)
	switch {
	case operation.Action == wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER:
		if !isFound && operation.RevocationUnixNanos == 0 {
			return state.NewRefusal(wire.Code_CODE_NOT_FOUND, "no caller with that name and tenant has been held")
		}
		hold.endUnixNanos = 0
		for _, summary := range h.metadata.Sends.GetSubqueues() {
			ExpediteRetries(h.metadata, summary.ReceiverModule)
		}
	case len(operation.OperationId) > 0:
		hold.endUnixNanos = max(hold.endUnixNanos, h.metadata.LogUnixNanos+holdMarginNanos)
	case operation.RevocationUnixNanos > hold.revocationUnixNanos:
		hold.endUnixNanos = max(hold.endUnixNanos, operation.RevocationUnixNanos+holdMarginNanos)
	}
	stored := binary.BigEndian.AppendUint64([]byte{state.RowFormat}, uint64(hold.endUnixNanos))
	h.store.Set(makeCallerHoldKey(operation.Key), binary.BigEndian.AppendUint64(stored, uint64(max(hold.revocationUnixNanos, operation.RevocationUnixNanos))))
	h.revision++
	return state.Result{}
}

// GetOriginTime returns a time that does not follow the request from which work with periods has come, or 0 if it has none.
func GetOriginTime(periods []*wire.CausePeriod) int64 {
	if len(periods) == 0 {
		return 0
	}
	return periods[0].StartUnixNanos
}

// CheckCaller returns an error if the work of caller with that origin is held.
func (h *CallerHolds) CheckCaller(caller wire.Caller, originUnixNanos int64) error {
	if h.revision == 0 || len(caller) == 0 {
		return nil
	}
	callerKey := wire.FormatCallerKey(string(caller.GetSubject()), string(caller.GetTenant()))
	if hold, _ := h.readHold(callerKey); originUnixNanos >= hold.endUnixNanos {
		return nil
	}
	stepHoldWork.Record()
	return fmt.Errorf("the work of caller %q is held until 'quorate token release'", callerKey)
}
