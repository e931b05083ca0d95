package wire

// The values of OutboxState.KeyScope that are not fingerprints. Every fingerprint is greater.
const (
	// ScopeUnrecorded marks an outbox of protocol 1, whose leaders sent without recording a scope.
	ScopeUnrecorded uint64 = iota
	// ScopeUnused marks an outbox from which no leader has sent.
	ScopeUnused
	// ScopeUnknown can be logged, and differs from every fingerprint.
	ScopeUnknown
)

// HasSeveralScopesSince reports whether the log alone shows that calls from sinceUnixNanos on may have had another scope than any leader's.
func (o *OutboxState) HasSeveralScopesSince(sinceUnixNanos int64) bool {
	if o.KeyScope == ScopeUnrecorded {
		return o.LastSequence > 0
	}
	return o.KeyScope == ScopeUnknown || o.KeyScope > ScopeUnused && o.ScopeChangedUnixNanos >= sinceUnixNanos
}
