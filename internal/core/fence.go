package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// raiseFence excludes every command that lost history may have run until baseUnixNanos.
func (m *Machine) raiseFence(baseUnixNanos int64) {
	metadata := m.metadata
	metadata.FenceUnixNanos = max(metadata.FenceUnixNanos, baseUnixNanos+state.FenceMarginNanos)
	// The outcome of a lost attempt may still arrive, so its number must not be used again.
	metadata.LastAttemptNumber = max(metadata.LastAttemptNumber, uint64(metadata.FenceUnixNanos))
}

// HasProvisionalFence reports whether the last cold start's time precedes the kept history's, and no entry has passed
// the latter since. One of the two times is wrong, so the end of the lost history is unknown.
func (m *Machine) HasProvisionalFence() bool {
	baseUnixNanos, epochs := state.GetFenceBase(m.metadata), m.lineage.ListEpochs()
	return version.FenceCorrection.AppliesAt(m.metadata.Version) && m.metadata.LogUnixNanos <= baseUnixNanos &&
		epochs[len(epochs)-1].UnixNanos < baseUnixNanos
}

// CanFinalizeFence reports whether an entry stamped UnixNanos would replace a provisional fence.
func (m *Machine) CanFinalizeFence(unixNanos int64) bool {
	return m.HasProvisionalFence() && unixNanos > state.GetFenceBase(m.metadata)
}

// finalizeFence precedes the advance of the log time to UnixNanos.
func (m *Machine) finalizeFence(unixNanos int64) {
	if m.CanFinalizeFence(unixNanos) {
		// A base before the new log time makes the fence final.
		m.raiseFence(unixNanos - 1)
		m.outboxes.MarkChanged() // PossibleLoss.UntilUnixNanos has changed.
	}
}

// GetFenceBase returns the time until which lost history may have run commands.
func (m *Machine) GetFenceBase() int64 { return state.GetFenceBase(m.metadata) }

// correctFence follows finalizeFence.
func (m *Machine) correctFence(entry *corepb.Entry) {
	if entry.CorrectedEpochUnixNanos != 0 {
		m.raiseFence(min(entry.CorrectedEpochUnixNanos, entry.UnixNanos-1))
		m.outboxes.MarkChanged() // PossibleLoss.UntilUnixNanos has changed.
	}
}

// MayMeetFence reports whether the ID of command is before this partition's fence, or may be before that of
// another partition that it declares. The result may differ between replicas, so no entry may depend on it.
func (m *Machine) MayMeetFence(command *wire.Command) bool {
	switch {
	case state.IsIDBefore(command.GetId(), m.metadata.FenceUnixNanos):
		return true
	case !m.channels.MayPrecedePeerFence(command.GetId()):
		return false
	}
	var resolved runner.Call
	return m.calls.ResolveActiveCall(&resolved, &schema.Resolver{}, command) == nil && !resolved.IsAllLocal
}
