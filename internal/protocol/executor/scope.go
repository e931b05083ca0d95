package executor

// A gateway may keep idempotency keys apart by URL or credential: by scope. Outside the scope of an
// earlier send, a repeat pays again, and a look-up that finds nothing proves nothing. So a leader sends
// only in the scope that its log records, and a change of that record names the intents that may have been
// sent before it. Such a foreign intent is never sent: a look-up finds it, or it needs review.
//
// Protocol 1 has recorded no scope, so each intent that it may have sent is foreign.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/policy"
)

// scopeTracker knows in which scope each intent of an outbox may have been sent.
type scopeTracker struct {
	gateway *config.Gateway
	// initial and current are the client's scope at the start of the term and now.
	initial, current uint64
	// proposed is this leader's change that has yet to commit, or nil.
	proposed *wire.ScopeChange
	// An earlier leader may have sent intents up to inheritedSequence, and up to
	// inheritedForeignSequence it may have done so in a scope other than initial.
	inheritedSequence, inheritedForeignSequence uint64
	// Any leader may have sent intents up to sentSequence, and up to foreignSequence in a scope other than current.
	sentSequence, foreignSequence uint64
}

func newScopeTracker(gateway *config.Gateway, scope uint64) scopeTracker {
	return scopeTracker{gateway: gateway, initial: scope, current: scope}
}

// inheritIntents starts the term from state, in which intents up to reservedSequence were free to be sent.
func (t *scopeTracker) inheritIntents(state *wire.OutboxState, reservedSequence uint64) {
	t.inheritedSequence = reservedSequence
	if state.FirstPausedSequence != 0 {
		t.inheritedSequence = min(reservedSequence, state.FirstPausedSequence-1)
	}
	if state.KeyScope != wire.ScopeUnused {
		t.sentSequence = t.inheritedSequence
	}
	t.foreignSequence = t.sentSequence
	if state.KeyScope == t.initial {
		t.foreignSequence = state.ForeignSequence
	}
	t.inheritedForeignSequence = t.foreignSequence
}

// getInheritedScope returns the delivery.scope of an intent up to inheritedSequence.
func (t *scopeTracker) getInheritedScope(sequence uint64) uint64 {
	if sequence <= t.inheritedForeignSequence {
		return wire.ScopeUnrecorded
	}
	return t.initial
}

// recordScope makes scope the current one, and reports whether the log permits calls in it, with the gateway's settings.
func (t *scopeTracker) recordScope(outbox Outbox, state *wire.OutboxState, scope uint64) bool {
	if scope != t.current {
		t.current, t.foreignSequence = scope, t.sentSequence
	}
	if t.proposed != nil && isChangeLogged(t.proposed, state) {
		t.proposed = nil
	}
	required := wire.ScopeChange{KeyScope: scope, KeyRetentionNanos: int64(t.gateway.KeyRetention), RequestTimeoutNanos: int64(t.gateway.RequestTimeout)}
	// No send may follow the proposal of a change before it commits, since its foreign sequence would omit that send.
	if t.proposed == nil && !isChangeLogged(&required, state) {
		t.proposed = &wire.ScopeChange{
			Gateway: t.gateway.Name, KeyScope: t.selectNextScope(state), ForeignSequence: t.foreignSequence,
			KeyRetentionNanos: required.KeyRetentionNanos, RequestTimeoutNanos: required.RequestTimeoutNanos,
		}
		outbox.ProposeScopeChange(t.proposed)
	}
	return t.proposed == nil
}

func isChangeLogged(change *wire.ScopeChange, state *wire.OutboxState) bool {
	return change.KeyScope == state.KeyScope &&
		change.KeyRetentionNanos == state.KeyRetentionNanos && change.RequestTimeoutNanos == state.RequestTimeoutNanos
}

// selectNextScope returns the scope to log. After a loss under protocol 1, an unknown
// scope precedes the current one, so that the log shows a change during reconciliation.
func (t *scopeTracker) selectNextScope(state *wire.OutboxState) uint64 {
	if state.KeyScope != wire.ScopeUnrecorded || state.ReconcileSinceUnixNanos == 0 {
		return t.current
	}
	return wire.ScopeUnknown
}

func (t *scopeTracker) recordSend(sequence uint64) { t.sentSequence = max(t.sentSequence, sequence) }

// classifyReconciliation says whether the history that was lost from sinceUnixNanos on, unless that is 0, had only scope.
func (t *scopeTracker) classifyReconciliation(state *wire.OutboxState, scope uint64, sinceUnixNanos int64) policy.Reconciliation {
	switch isChangeUnrecorded := state.KeyScope == wire.ScopeUnrecorded && scope != t.initial; {
	case sinceUnixNanos == 0:
		return policy.ReconcileNone
	case state.ScopeChangedUnixNanos >= sinceUnixNanos || isChangeUnrecorded || t.gateway.LostScopes.HasOtherScope(scope, sinceUnixNanos):
		return policy.ReconcileOtherScope
	default:
		return policy.ReconcileCurrentScope
	}
}
