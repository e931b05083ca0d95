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
