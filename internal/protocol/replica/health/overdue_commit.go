package health

import "time"

const (
	// OverdueCommitTicks after its append, an uncommitted entry has used half of the time in which a request is answered.
	OverdueCommitTicks = 2 * LeaseTicks
	// SlowCommitTicks after it, a distant client's command on two partitions, which takes three such steps, nears that time.
	SlowCommitTicks = OverdueCommitTicks / 2
	// MaxCommitStepDelay is the longest round trip with which a replica could be expected to commit in time.
	MaxCommitStepDelay time.Duration = SlowCommitTicks * TickPeriod
	// MaxPromptStepDelay is the longest log write or round trip that explains no slow commit.
	MaxPromptStepDelay = MaxCommitStepDelay / 2
	// More than maxSlowCommitCount slow commits within slowCommitPeriodTicks count as an overdue one.
	maxSlowCommitCount    = 2
	slowCommitPeriodTicks = 600
)

// ObserveSlowCommit notes an entry that a healthy majority has not received after SlowCommitTicks, and reports whether that recurs.
func (m *Monitor) ObserveSlowCommit() (isRecurring bool) {
	oldestTick := m.slowCommitTicks[0]
	copy(m.slowCommitTicks[:], m.slowCommitTicks[1:])
	m.slowCommitTicks[maxSlowCommitCount-1] = m.tickCount
	return oldestTick != 0 && m.tickCount-oldestTick <= slowCommitPeriodTicks
}

// ObserveOverdueCommit notes that the replica holds an entry that a healthy majority has not received in time.
func (m *Monitor) ObserveOverdueCommit() { m.setMark(&m.overdue) }

// HasOverdueCommit reports whether the mark of ObserveOverdueCommit still lasts.
func (m *Monitor) HasOverdueCommit() bool { return m.isMarked(m.overdue) }
