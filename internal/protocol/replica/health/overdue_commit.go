package health

import "time"

const (
	// OverdueCommitTicks after its append, an uncommitted entry has used half of the time in which a request is answered.
	OverdueCommitTicks = 2 * LeaseTicks
	// MaxCommitStepDelay is the longest log write or round trip with which a replica could be expected to commit in time.
	MaxCommitStepDelay time.Duration = OverdueCommitTicks * TickPeriod / 2
	// overdueMarkTicks is how long a replica declines leadership after an overdue commit. It doubles with each further one.
	overdueMarkTicks = slowDiskTicks
)

type overdueMark struct{ untilTick, backoffShift int }

// ObserveOverdueCommit notes that the replica holds an entry that a healthy majority has not received in time.
func (m *Monitor) ObserveOverdueCommit() {
	if mark := &m.overdue; !m.HasOverdueCommit() {
		mark.untilTick = m.tickCount + overdueMarkTicks<<mark.backoffShift
		mark.backoffShift, m.lastHandoverTick = min(mark.backoffShift+1, maxBackoffShift), m.tickCount
	}
}

// HasOverdueCommit reports whether the mark of ObserveOverdueCommit still lasts.
func (m *Monitor) HasOverdueCommit() bool { return m.tickCount < m.overdue.untilTick }
