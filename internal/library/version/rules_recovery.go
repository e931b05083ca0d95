package version

// The rules of protocol 6 for lost history.
const (
	// CommandGate logs an accepted loss, reports it to the peers' comparisons, and logs the admission of commands after it.
	CommandGate Rule = Sixth
	// DecisionCounts counts the lost decisions among the unacknowledged records.
	DecisionCounts Rule = Sixth
	// NewArchiveHoldsWithoutGateway extends HoldsWithoutGateway to every restore that discards history.
	NewArchiveHoldsWithoutGateway Rule = Sixth
)
