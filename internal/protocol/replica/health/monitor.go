// Package health decides whether a process, a disk or an apply loop is too slow to lead, and whether a leader's
// silence proves its failure. It has no clock and no timer: the caller reports each event with its time.
package health

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Most timeouts of leadership derive from the first three constants.
const (
	// TickPeriod is the heartbeat interval and the unit of every timeout. Timeouts
	// count ticks, not time, so a stall of this process is not blamed on a peer.
	TickPeriod = 100 * time.Millisecond
	// ResponsiveTicks is the longest silence of a peer that still counts as running.
	ResponsiveTicks = 2
	// LeaseTicks is the silence after which a follower grants votes, a leader checks its quorum, and a transfer fails.
	LeaseTicks = 5

	// FastTimeout is the silence after which a follower suspects a leader, if the leader's messages
	// and the follower's ticks have been punctual. A busy machine keeps the longer timeout of the lease.
	FastTimeout = ResponsiveTicks*TickPeriod + TickPeriod/2
	// maxHarmlessDelay is how late a leader's tick may be for its heartbeat to precede FastTimeout.
	maxHarmlessDelay = FastTimeout - TickPeriod
	// maxPunctualDelay allows for equal delays at the leader and at the follower.
	maxPunctualDelay = maxHarmlessDelay / 2

	// preferredReadyTicks is how long the preferred node must be ready before it gets leadership back.
	preferredReadyTicks = 20
	// maxBackoffShift bounds the doubling of slowDiskTicks and preferredReadyTicks.
	maxBackoffShift = 6
	// backoffResetTicks without a handover clear that doubling. They outlast the longest wait.
	backoffResetTicks = 2 * slowDiskTicks << maxBackoffShift
)

// Monitor belongs to one replica's raft loop.
type Monitor struct {
	ticks, heartbeats StallDetector
	tickCount         int
	wasTickLate       bool

	isIneligible bool
	disk         diskState
	applyProbe   applyProbe
	// A leader has more work than a follower, so only the marks show what has cost the replica its leadership.
	overdue, blocked declineMark
	// slowCommitTicks holds the ticks of the last slow commits, oldest first, or 0.
	slowCommitTicks [maxSlowCommitCount]int

	// returnBackoffShift counts the recent handovers to preferredID.
	returnBackoffShift int
	preferredID        uint64
	lastHandoverTick   int
}

// Start precedes the first tick.
func (m *Monitor) Start(now time.Duration) {
	m.heartbeats = StallDetector{period: TickPeriod, tolerance: maxPunctualDelay}
	m.ticks = StallDetector{period: TickPeriod, tolerance: maxPunctualDelay, lastEventTime: now}
}

// ObserveTick reports whether the tick counts. The first one after a
// stall does not, because the peers' messages may still be in the socket buffers.
func (m *Monitor) ObserveTick(now time.Duration) (isCounted bool) {
	isLate := m.ticks.ObserveEvent(now) > maxHarmlessDelay
	isCounted, m.wasTickLate = !isLate || m.wasTickLate, isLate
	if isCounted {
		if m.tickCount++; m.tickCount-m.lastHandoverTick > backoffResetTicks {
			m.disk.backoffShift, m.overdue.backoffShift, m.blocked.backoffShift, m.returnBackoffShift = 0, 0, 0, 0
		}
	}
	return isCounted
}

// GetTickCount returns the number of ticks that have counted.
func (m *Monitor) GetTickCount() int { return m.tickCount }

// ObserveLeaderContact notes a message from the leader of the current term.
func (m *Monitor) ObserveLeaderContact(now time.Duration) { m.heartbeats.ObserveEvent(now) }

// GetFastDeadline returns the time at which the leader's silence reaches FastTimeout.
func (m *Monitor) GetFastDeadline() time.Duration { return m.heartbeats.lastEventTime + FastTimeout }

// IsTimerPunctual is false if a timer for deadline has fired so late that unread messages may explain a silence.
func IsTimerPunctual(deadline, now time.Duration) bool { return now-deadline <= maxPunctualDelay }

// IsSilenceConclusive reports whether a silence until deadline, whose timer has fired at now, shows a failure.
func (m *Monitor) IsSilenceConclusive(deadline, now time.Duration) bool {
	return IsTimerPunctual(deadline, now) && m.ticks.isPunctual(now) && m.heartbeats.isPunctual(now)
}

// SetEligible takes the node's verdict on its clock and its process.
func (m *Monitor) SetEligible(isEligible bool) { m.isIneligible = !isEligible }

// IsHealthy is false if the replica should lead only when no other can.
func (m *Monitor) IsHealthy() bool {
	return !m.isIneligible && !m.IsDiskSlow() && !m.isApplyBlocked() && !m.isMarked(m.blocked) && !m.HasOverdueCommit()
}

// ShouldHandOver is the reverse of IsHealthy for a leader. Without a spare voter, a successor would wait for this replica's disk and apply loop too.
func (m *Monitor) ShouldHandOver(hasSpareVoter bool) bool {
	return m.isIneligible || m.HasOverdueCommit() || hasSpareVoter && !m.IsHealthy()
}

// ObserveHandover notes that the replica begins to transfer its leadership.
func (m *Monitor) ObserveHandover() {
	m.lastHandoverTick = m.tickCount
	if m.IsDiskSlow() {
		m.disk.backoffShift = min(m.disk.backoffShift+1, maxBackoffShift)
	}
	if m.isApplyBlocked() {
		m.setMark(&m.blocked)
	}
}

// PermitReturn reports whether leadership may return to preferredID, which has been
// ready for readyTicks. If so, it doubles the next wait. The groups of one node wait for different times.
func (m *Monitor) PermitReturn(groupID group.ID, preferredID uint64, readyTicks int) bool {
	if preferredID != m.preferredID {
		m.preferredID, m.returnBackoffShift = preferredID, 0
	}
	if readyTicks < preferredReadyTicks<<m.returnBackoffShift+int(groupID)%preferredReadyTicks {
		return false
	}
	m.returnBackoffShift = min(m.returnBackoffShift+1, maxBackoffShift)
	return true
}
