package health

const (
	// declineTicks is how long a replica declines leadership after it has given way. That doubles with each further time, up to maxDeclineShift times.
	declineTicks    = slowDiskTicks
	maxDeclineShift = 3
)

// declineMark makes a replica decline leadership because of a fault that it cannot observe as a follower.
type declineMark struct{ untilTick, backoffShift int }

func (m *Monitor) isMarked(mark declineMark) bool { return m.tickCount < mark.untilTick }

// setMark does nothing while mark lasts.
func (m *Monitor) setMark(mark *declineMark) {
	if !m.isMarked(*mark) {
		mark.untilTick = m.tickCount + declineTicks<<mark.backoffShift
		mark.backoffShift, m.lastHandoverTick = min(mark.backoffShift+1, maxDeclineShift), m.tickCount
	}
}
