package transport

// A process whose machine is reverted to a snapshot of its memory has forgotten its votes and acknowledgements, and none
// of its own clocks need show that. Its peers have run meanwhile, so each handshake carries both sides' running times.
// A pause looks the same, and is treated alike. A pause of all nodes, or a wrong wall clock, is no absence.
//
// The snapshot may precede the first handshake with a peer's process. Each side therefore also sends its record of that one.
//
// A peer's process that began during the absence has no record of this one. Then only the own wall clock shows the gap, if the
// machine has corrected it. A step of the clock looks the same, so it counts only beside such a process, at their first handshake.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	runningTimePeriod = time.Second
	// maxRunningTimeStep is the most that one interval between two readings adds to the running time.
	maxRunningTimeStep = 5 * time.Second
	// driftDivisor allows two monotonic clocks to differ by 100 ppm.
	driftDivisor = 10_000
	// firstSampleFormat holds the receiver's process ID and running time, then the sender's running time, in nanoseconds.
	firstSampleFormat = "%s %d %d"
)

// absenceDetector counts the periods in which a peer has run and this process has not.
type absenceDetector struct {
	absenceCount atomic.Uint64

	mutex       sync.Mutex
	lastReading time.Time
	runningTime time.Duration
	// samples are from the last handshake with each peer's process, and firstSamples from the first.
	samples, firstSamples map[group.NodeID]runningTimeSample
	// lastAbsenceTime is the running time at which the last absence was counted.
	lastAbsenceTime time.Duration
	// lastWallTime is lastReading without its monotonic part.
	lastWallTime time.Time
	// gaps are the periods that only the wall clock has counted, from the longest and oldest to the shortest and latest.
	gaps []wallClockGap
}

// wallClockGap ended at the running time endTime.
type wallClockGap struct{ endTime, length time.Duration }

func newAbsenceDetector() absenceDetector {
	return absenceDetector{samples: map[group.NodeID]runningTimeSample{}, firstSamples: map[group.NodeID]runningTimeSample{}}
}

// runningTimeSample holds both running times at a handshake with a peer's process.
type runningTimeSample struct {
	processID string
	own, peer time.Duration
}

// GetAbsenceCount returns how often a peer has run for over Config.MaxAbsence while this process has not. The count
// rises before the connection that shows it carries a message. It is safe for concurrent use.
func (t *Transport) GetAbsenceCount() uint64 { return t.absences.absenceCount.Load() }

func (d *absenceDetector) readRunningTime() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	step := min(now.Sub(d.lastReading), maxRunningTimeStep)
	d.runningTime += step
	if length := now.Round(0).Sub(d.lastWallTime) - step; length > maxRunningTimeStep && !d.lastWallTime.IsZero() {
		d.gaps = slices.DeleteFunc(d.gaps, func(earlier wallClockGap) bool { return earlier.length <= length })
		d.gaps = append(d.gaps, wallClockGap{d.runningTime, length})
	}
	d.lastReading, d.lastWallTime = now, now.Round(0)
	return d.runningTime
}

// findGapBeside returns the length of the longest gap, since the last absence, during which the process of sample began.
func (d *absenceDetector) findGapBeside(sample runningTimeSample) time.Duration {
	for _, gap := range d.gaps {
		peerTimeAtEnd := sample.peer - (sample.own - gap.endTime)
		if gap.endTime > d.lastAbsenceTime && peerTimeAtEnd > 0 && peerTimeAtEnd <= gap.length+maxRunningTimeStep {
			return gap.length
		}
	}
	return 0
}

func (d *absenceDetector) trackRunningTime(ctx context.Context) {
	for ticks := time.Tick(runningTimePeriod); ; {
		select {
		case <-ticks:
			d.readRunningTime()
		case <-ctx.Done():
			return
		}
	}
}

// formatFirstSample returns "" before the first handshake with id.
func (d *absenceDetector) formatFirstSample(id group.NodeID) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	first, isKnown := d.firstSamples[id]
	if !isKnown {
		return ""
	}
	return fmt.Sprintf(firstSampleFormat, first.processID, first.peer, first.own)
}

// recordSample returns the length of a new absence over maxAbsence, or 0.
// reported is the peer's record of its first handshake with this process, or the zero value.
func (d *absenceDetector) recordSample(id group.NodeID, sample, reported runningTimeSample, maxAbsence time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, isKnown := d.samples[id]
	d.samples[id] = sample
	isFirstContact := d.firstSamples[id].processID != sample.processID
	if isFirstContact {
		d.firstSamples[id] = sample
	}
	if previous.processID != sample.processID && reported.own > d.lastAbsenceTime {
		previous, isKnown = reported, true
	}
	ownElapsed := sample.own - previous.own
	absence := sample.peer - previous.peer - ownElapsed
	if !isKnown || previous.processID != sample.processID || absence <= maxAbsence+ownElapsed/driftDivisor {
		absence = 0
	}
	if isFirstContact {
		absence = max(absence, d.findGapBeside(sample))
	}
	if maxAbsence == 0 || absence <= maxAbsence {
		return 0
	}
	// The other peers' samples would show the same absence again.
	d.samples, d.lastAbsenceTime = map[group.NodeID]runningTimeSample{id: sample}, sample.own
	d.absenceCount.Add(1)
	return absence
}

// discardQueueAfterAbsence drops the messages that the process may have queued from a reverted state.
func (s *sender) discardQueueAfterAbsence() {
	if count := s.transport.GetAbsenceCount(); count != s.absenceCount {
		s.absenceCount = count
		s.discardAndRefuse()
	}
}

// checkAbsence takes the running time and the formatFirstSample of an authenticated peer. An earlier release sends neither.
func (t *Transport) checkAbsence(id group.NodeID, processID, runningTime, firstSample string) {
	peerTime, err := time.ParseDuration(runningTime)
	if err != nil {
		return
	}
	sample := runningTimeSample{processID: processID, own: t.absences.readRunningTime(), peer: peerTime}
	reported, ownProcessID := runningTimeSample{processID: processID}, ""
	if _, err := fmt.Sscanf(firstSample, firstSampleFormat, &ownProcessID, &reported.own, &reported.peer); err != nil || ownProcessID != t.processID {
		reported = runningTimeSample{}
	}
	if absence := t.absences.recordSample(id, sample, reported, t.config.MaxAbsence); absence > 0 {
		t.config.Logger.Warn("this process was paused, or its memory was reverted; its replicas rejoin their groups",
			"peer", id.String(), "absence", absence, "limit", t.config.MaxAbsence)
	}
}
