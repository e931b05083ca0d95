package client

// SendQueue counts one partition's sent commands and timers.
type SendQueue struct {
	// QueuedCount includes the timers, also cancelled ones until they are due.
	QueuedCount uint64 `json:"queued_count"`
	// BlockedCount are the queued commands that no deployed version can run yet.
	BlockedCount  uint64 `json:"blocked_count"`
	BlockedReason string `json:"blocked_reason,omitempty"`
	// ExecutedCount are the sent commands that have run with their home on
	// this partition. It includes RejectedCount, those that their handler rejected.
	ExecutedCount uint64 `json:"executed_count"`
	RejectedCount uint64 `json:"rejected_count"`
}
