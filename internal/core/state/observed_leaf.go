package state

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// ObservedLeaf describes a leaf of a sampled trace or of a sent command, for spans and metrics.
// It is no part of the state or of a digest, and holds no patient data.
type ObservedLeaf struct {
	// Trace may be nil.
	Trace     *wire.TraceContext
	Kind      audit.LeafKind
	LeafIndex uint64
	CodeHash  audit.Hash
	// Handler is empty for the result of an effect without a callback.
	Handler    string
	IsRejected bool
	// IsSent marks the one leaf that counts a send or a timer. DelayNanos is then the log time since it was due.
	IsSent     bool
	DelayNanos int64
}
