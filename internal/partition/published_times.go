package partition

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/group"
)

// publishedTimes are the machine's as of the last Restore or UpdateStatus, for other goroutines.
type publishedTimes struct{ fenceUnixNanos, logUnixNanos atomic.Int64 }

var _ group.LogClock = (*Partition)(nil)

func (p *Partition) publishTimes() {
	if p.machine != nil {
		p.times.fenceUnixNanos.Store(p.machine.GetDedup().GetFenceUnixNanos())
		p.times.logUnixNanos.Store(p.machine.GetLogUnixNanos())
	}
}

// GetFenceUnixNanos returns the deduplication fence. It is safe for concurrent use.
func (p *Partition) GetFenceUnixNanos() int64 { return p.times.fenceUnixNanos.Load() }

// GetLogUnixNanos implements group.LogClock.
func (p *Partition) GetLogUnixNanos() int64 { return p.times.logUnixNanos.Load() }
