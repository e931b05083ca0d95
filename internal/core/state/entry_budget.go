package state

// A leader bounds an entry's input, but only a run shows its fuel and its output. From protocol 3, an entry therefore
// has a budget of both, so that every replica can apply whatever is logged. Work that has begun always finishes: a
// request, message, send or callback is compared with the budget once, before its first run or fetch of rows.

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// budgetFuel is about 100 ms.
	budgetFuel  = 250_000_000
	budgetBytes = 16 << 20
)

// WorkClass selects a budget. Each has its own, so that none starves another.
type WorkClass int

// The classes of work.
const (
	WorkRequests WorkClass = iota
	WorkMessages
	workCallbacks
	WorkSends
	// WorkSpeculation limits the workers, under their mutex. It differs between replicas, and changes no result.
	WorkSpeculation
	workClassCount
)

type workUsage struct {
	fuel      uint64
	byteCount int
}

// EntryBudget is renewed for each entry.
type EntryBudget struct {
	isEnabled, IsArchiveBacklogFull bool
	// Class is that of the current work.
	Class  WorkClass
	usages [workClassCount]workUsage
	// DeferredMessage is the refused message whose attempt has the most restarts. It is applied after the
	// entry's items, so that overload cannot make every attempt start again before any has finished.
	DeferredMessage      *corepb.ChannelMessage
	DeferredRestartCount uint32
	// UnusedIndexEntryCount counts the changed entries of indexes that are retired or being built.
	UnusedIndexEntryCount int
	// ReplayedBytes counts the large results that retries have kept. It changes no state and no digest.
	ReplayedBytes int
}

// NewEntryBudget returns the unspent budget of entry.
func NewEntryBudget(protocolVersion uint32, entry *corepb.Entry) EntryBudget {
	isEnabled := version.EntryBudgets.AppliesAt(protocolVersion)
	return EntryBudget{isEnabled: isEnabled, IsArchiveBacklogFull: isEnabled && entry.IsArchiveBacklogFull}
}

// IsSpent reports whether no further work of class may begin.
func (b *EntryBudget) IsSpent(class WorkClass) bool {
	return b.isEnabled && (b.usages[class].fuel >= budgetFuel || b.usages[class].byteCount >= budgetBytes)
}

// ChargeRun charges a run's fuel and output to class.
func (b *EntryBudget) ChargeRun(class WorkClass, outcome *corepb.Outcome, consumedFuel uint64) {
	b.usages[class].fuel += consumedFuel
	b.ChargeBytes(class, outcome.SizeVT())
}

// ChargeBytes charges byteCount to class.
func (b *EntryBudget) ChargeBytes(class WorkClass, byteCount int) {
	b.usages[class].byteCount += byteCount
}

// CountBytes returns the bytes that have been charged to class.
func (b *EntryBudget) CountBytes(class WorkClass) int { return b.usages[class].byteCount }

// CountAllBytes returns the bytes that have been charged to any class of replicated work.
func (b *EntryBudget) CountAllBytes() (byteCount int) {
	for _, usage := range b.usages[:WorkSpeculation] {
		byteCount += usage.byteCount
	}
	return byteCount
}

// GetCallbackClass puts a callback that has waited in the send queue with the sends.
func (b *EntryBudget) GetCallbackClass() WorkClass {
	if b.Class == WorkSends {
		return WorkSends
	}
	return workCallbacks
}
