package runner

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// largeRunBytes is the size of a run's writes above which their buffer is kept only with a permit.
const largeRunBytes = 256 << 10

// Memory bounds how many of a node's partitions execute a large entry at once. A permit lasts until the end of its entry.
type Memory interface {
	// TryAcquirePermit reports whether the entry has a permit, without waiting.
	TryAcquirePermit() bool
	// AcquirePermit waits for a permit. An error is a fault of the host.
	AcquirePermit() error
	// RecordLargeRun follows each run whose writes exceed largeRunBytes.
	RecordLargeRun()
	// RecordRun follows each run of a command, with the size of its writes and its result.
	RecordRun(module, handler string, byteCount int)
	// ChargeOutput counts byteCount like a write of the entry, and so may wait for a permit.
	ChargeOutput(byteCount int)
}

// RunHandler is invokeHandler, but discards a large outcome for which the node has no memory, and computes it again after
// the wait. Waiting inside the run would occupy an instance of the module, which the holders of the permits need.
func (r *Runner) RunHandler(c *Call, fetched []*corepb.Read, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	outcome, space := r.invokeHandler(c, fetched, unixNanos, seed), r.workspace
	if r.Memory == nil || c.IsQuery() {
		return outcome
	}
	if r.Memory.RecordRun(c.Command.GetModule(), c.Command.GetHandler(), space.writtenBytes+len(outcome.Result)); space.writtenBytes <= largeRunBytes {
		return outcome
	}
	if r.Memory.RecordLargeRun(); r.Memory.TryAcquirePermit() {
		return outcome
	}
	space.resetForRun(r, c, fetched)
	if err := r.Memory.AcquirePermit(); err != nil {
		r.DescribeInterruption(&space.outcome, err)
		return &space.outcome
	}
	return r.invokeHandler(c, fetched, unixNanos, seed)
}
