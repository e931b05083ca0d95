package backup

import (
	"sync"
	"time"
)

// RestoreProgress says how far BuildCut has come.
type RestoreProgress struct {
	// These count the parts of every replica, before compression.
	LoadedByteCount, TotalByteCount uint64
	// LoadEndTime is zero until the roll-forward begins, and RollForwardEndTime until it has ended.
	LoadEndTime, RollForwardEndTime time.Time
	// LogTime is the earliest that a replica with remaining entries has reached, or zero.
	LogTime time.Time
}

// RestoreMeter receives the progress of BuildCut. It is safe for concurrent use, and its zero value is ready.
type RestoreMeter struct {
	mutex    sync.Mutex
	progress RestoreProgress
	// logTimes has the replicas that are advancing.
	logTimes map[*restoredReplica]int64
}

func (m *RestoreMeter) update(change func(*RestoreProgress)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(&m.progress)
}

func (m *RestoreMeter) beginAttempt(totalByteCount uint64) {
	m.update(func(progress *RestoreProgress) {
		*progress, m.logTimes = RestoreProgress{TotalByteCount: totalByteCount}, map[*restoredReplica]int64{}
	})
}

func (m *RestoreMeter) setLogTime(replica *restoredReplica, logUnixNanos int64) {
	m.update(func(*RestoreProgress) {
		if m.logTimes[replica] = logUnixNanos; !replica.isScheduled {
			delete(m.logTimes, replica)
		}
	})
}

// GetProgress describes the current attempt.
func (m *RestoreMeter) GetProgress() RestoreProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	progress := m.progress
	for _, unixNanos := range m.logTimes {
		if logTime := convertTime(unixNanos); unixNanos > 0 && (progress.LogTime.IsZero() || logTime.Before(progress.LogTime)) {
			progress.LogTime = logTime
		}
	}
	return progress
}
