package partition

import "github.com/nivara-health/quorate/internal/contract/wire"

// GetStableOutbox implements executor.Outbox.
func (l *leader) GetStableOutbox(gateway string) *wire.OutboxState { return l.findOutbox(gateway) }

// getStableIndex returns the last entry that is known to be stable, or 0.
func (l *leader) getStableIndex() uint64 { return l.released.Position.Index }

// waitUntilStable calls done(true) once the executed entry at index is stable, or done(false) if the term ends first.
func (l *leader) waitUntilStable(index uint64, done func(isStable bool)) {
	if index <= l.getStableIndex() {
		done(true)
		return
	}
	l.ConfirmLeadership(done)
}
