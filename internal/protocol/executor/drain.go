package executor

// drainReportCount reports without calls let the coordinator pass that on to every node, in case it is the one that stops.
const drainReportCount = 4

// drainState belongs to the dispatcher's loop.
type drainState struct {
	// remainingReportCount is 0 once no other node counts calls of this one.
	remainingReportCount int
	// done is nil unless DrainCalls waits.
	done func()
}

// DrainCalls precedes a shutdown, whose calls would otherwise keep their slots (absent_calls.go). It starts
// no further call, and calls done, on the loop, once those in flight have ended and that has been reported.
func (d *Dispatcher) DrainCalls(done func()) {
	for _, target := range d.limiters {
		target.isDraining.Store(true)
	}
	d.config.Loop.Post(func() {
		d.drain.done = done
		d.drain.finishIfReported()
	})
}

func (s *drainState) recordReport(hasCalls bool) {
	if s.remainingReportCount = max(s.remainingReportCount-1, 0); hasCalls {
		s.remainingReportCount = drainReportCount
	}
	s.finishIfReported()
}

func (s *drainState) finishIfReported() {
	if s.done != nil && s.remainingReportCount == 0 {
		s.done()
		s.done = nil
	}
}
