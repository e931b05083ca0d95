package partition

// Workers copy each outcome and validate its reads, on other cores' caches. That costs more than they save if the handlers are
// short, if most commands share an entity, or if the cores are taken. A replica therefore times both modes. See journal/hot-partition.md.

import "time"

type executionMode int

const (
	modeSerial executionMode = iota
	modeParallel
)

const (
	// One entry in modeSampleInterval uses the slower mode.
	modeSampleInterval = 32
	// maxParallelTimeRatio is the share of the serial time above which workers are not worth their CPU time.
	maxParallelTimeRatio = 0.9
	// A sample counts as at most maxSampleRatio times the mean, since a stall says nothing about its mode.
	maxSampleRatio = 2
)

// executionModeSelector holds times on the monotonic clock.
type executionModeSelector struct {
	// commandDurations has the moving average of a command's time in each mode, or 0 before its first sample.
	commandDurations [2]time.Duration
	entryCount       uint64
	// The current entry has begun commandCount commands in mode, from startTime on.
	commandCount int
	mode         executionMode
	startTime    time.Duration
}

// selectMode precedes commandCount commands that could run in parallel. It returns the same mode throughout an entry.
func (s *executionModeSelector) selectMode(commandCount int, now time.Duration) executionMode {
	if s.commandCount == 0 {
		s.entryCount, s.startTime, s.mode = s.entryCount+1, now, modeSerial
		isParallelFaster := float64(s.commandDurations[modeParallel]) < maxParallelTimeRatio*float64(s.commandDurations[modeSerial])
		if isSample := s.entryCount%modeSampleInterval == 0; isParallelFaster != isSample {
			s.mode = modeParallel
		}
	}
	s.commandCount += commandCount
	return s.mode
}

// finishEntry follows each entry. Its commands are its last items.
func (s *executionModeSelector) finishEntry(endTime time.Duration) {
	if s.commandCount == 0 {
		return
	}
	mean, sample := &s.commandDurations[s.mode], (endTime-s.startTime)/time.Duration(s.commandCount)
	if s.commandCount = 0; *mean == 0 {
		*mean = sample
	} else {
		*mean += (min(sample, maxSampleRatio**mean) - *mean) / smoothingDivisor
	}
}
