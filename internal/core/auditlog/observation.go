package auditlog

// A trace context is logged with its command, and passes unchanged to sends, intents and callbacks. No leaf binds it.
// It does not change on the way, since a span that a later one named as its parent could be lost with its leader.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

// observeLeaf precedes the append of the leaf of input. It returns the trace that the leaf's sends and intents inherit.
func (l *Ledger) observeLeaf(input *LeafInput) *wire.TraceContext {
	l.entry.Applied.Load.CountLeaf(input.Kind, input.Outcome, l.partition)
	trace := input.Trace
	if input.Intent != nil {
		trace = input.Intent.Trace
	}
	// A leader of an earlier release logs a client's command with its unknown fields.
	if trace != nil && !version.Traces.AppliesAt(l.metadata.Version) {
		trace = nil
	}
	isSent := input.Kind == audit.KindCommand && state.IsSent(input.CommandID)
	if !isSent && !trace.IsSampled() {
		return trace
	}
	observed := state.ObservedLeaf{
		Trace: trace, Kind: input.Kind, LeafIndex: l.tree.GetSize(), CodeHash: ConvertToHash(input.CodeHash),
		Handler: input.Handler, IsRejected: input.Outcome.GetRejection() != nil, IsSent: isSent,
	}
	if isSent {
		observed.DelayNanos = max(l.metadata.LogUnixNanos-state.GetIDMillis(input.CommandID)*state.NanosPerMillisecond, 0)
	} else {
		observed.Handler = strings.Clone(input.Handler) // A participant's aliases its hold.
	}
	l.entry.Applied.ObservedLeaves = append(l.entry.Applied.ObservedLeaves, observed)
	return trace
}
