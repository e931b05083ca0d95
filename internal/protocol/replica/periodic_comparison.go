package replica

// The scrub advances only while a partition has commands, and omits its ledger and the control
// group. A leader therefore also compares the whole state periodically, which logs nothing.

import "time"

const (
	comparisonIntervalTicks = int(6 * time.Hour / tickPeriod)
	// comparisonStaggerTicks separates the comparisons of consecutive groups. It is coprime to the interval.
	comparisonStaggerTicks = 3001
)

// getFirstComparisonTick leaves a new process one stagger for its start.
func (r *Replica) getFirstComparisonTick() int {
	return comparisonStaggerTicks + int(r.config.Group)*comparisonStaggerTicks%comparisonIntervalTicks
}

// compareStateIfDue runs at each tick. A replica that the comparison outvotes rebuilds itself.
func (r *Replica) compareStateIfDue() {
	elapsedTicks := r.health.GetTickCount() - r.getFirstComparisonTick()
	if m := r.member; elapsedTicks < 0 || elapsedTicks%comparisonIntervalTicks != 0 ||
		m == nil || m.leadership == nil || len(m.voterNodes) == 1 {
		return
	}
	r.comparer.CompareState(func() {}, func(_ uint64, err error) {
		if err != nil {
			r.logger.Warn("the periodic comparison of the replicas' states has failed", "error", err)
		}
	})
}
