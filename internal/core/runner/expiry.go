package runner

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// setExpiryFloor gives invocation the floor of the running module, and refuses a version that would ignore it. The control
// group deploys no such version, but it can lose its catalog, and an attempt, a send or a callback can keep an old version.
func (w *Workspace) setExpiryFloor(invocation *execution.Invocation) error {
	expiry := state.FindExpiry(w.runner.metadata, w.version.Manifest.Module)
	if invocation.ExpiryFloorUnixSeconds = w.getCutFloorUnixSeconds(); expiry == nil {
		return nil
	}
	if !w.version.HasExpiry() {
		return NewRuleError("module %s has an expiry floor, and version %.6x has no expiry handler; deploy a version that has one",
			w.version.Manifest.Module, w.version.CodeHash)
	}
	invocation.ExpiryFloorUnixSeconds = max(invocation.ExpiryFloorUnixSeconds, expiry.Status.FloorUnixNanos/state.NanosPerSecond)
	return nil
}

// getNewKeyRow returns the row of an effect key that the running module emits.
func (w *Workspace) getNewKeyRow() []byte {
	if state.FindExpiry(w.runner.metadata, w.version.Manifest.Module) == nil {
		return nil
	}
	return state.UnfinishedKeyRow
}

// RunShortHandler is RunHandler for background work, which never gets more than ShortRunFuel.
func (r *Runner) RunShortHandler(c *Call, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	c.fuelLimit = ShortRunFuel
	return r.RunHandler(c, nil, unixNanos, seed)
}
