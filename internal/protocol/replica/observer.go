package replica

import "github.com/nivara-health/quorate/internal/contract/group"

// Observer follows the application's state. Its methods run on the apply loop.
type Observer interface {
	// ObserveRestore precedes each Application.Restore.
	ObserveRestore()
	// ObserveEntry follows each Application.Apply that succeeds.
	ObserveEntry(entry group.Entry)
}

// SetObserver must be called before Start.
func (r *Replica) SetObserver(observer Observer) { r.applier.observer = observer }
