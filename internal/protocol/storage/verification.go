package storage

// A pass reads all rows of a group at a fixed rate, which verifies the checksums of their blocks, and compares their sum
// with the state hash. It holds no snapshot, which would keep days of overwritten rows: each checkpoint instead adds its
// changes below the cursor to the pass's sum. The marker stores both, so a pass also finishes on a node that restarts daily.

import (
	"bytes"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
)

// verificationStepCount steps follow every Limits.VerifyInterval. A checkpoint waits for at most one.
const verificationStepCount = 16

var stepFinishVerification = probe.NewStep("storage.finish_verification")

type verificationPass struct {
	// cursor is empty between two passes. sum covers the keys below it.
	cursor       []byte
	sum          rowSum
	endUnixNanos int64
}

// startVerification verifies one group at a time, in turn.
func (s *Store) startVerification() {
	groupIndex := 0
	var runSteps func(remainingCount int)
	runSteps = func(remainingCount int) {
		groups := s.listGroups()
		for visitedCount := 0; visitedCount < len(groups) && s.Err() == nil; visitedCount++ {
			groupIndex %= len(groups)
			hasRead, isEnded := groups[groupIndex].state.verifyNextRows()
			if isEnded {
				groupIndex++
			}
			if hasRead {
				if remainingCount > 1 {
					s.commitLoop.Post(func() { runSteps(remainingCount - 1) })
				}
				return
			}
		}
	}
	loop.PostEvery(s.commitLoop, s.limits.VerifyInterval, func() { runSteps(verificationStepCount) })
}

// isDue also holds if the clock has been set back.
func (p *verificationPass) isDue(unixNanos int64, interval time.Duration) bool {
	return len(p.cursor) > 0 || time.Duration(unixNanos-p.endUnixNanos).Abs() >= interval
}

func (s *State) verifyNextRows() (hasRead, isEnded bool) {
	store, isEnded := s.store, true
	s.updateSummary(func(u *summary) (isChanged bool) {
		now, pass := store.commitLoop.GetUnixNanos(), u.pass
		if hasRead = pass.isDue(now, store.limits.VerifyPassInterval); !hasRead {
			return false
		}
		prefix, endByteCount := newStatePrefix(s.id, u.marker.generation), pass.sum.byteCount+uint64(store.limits.VerifyStepBytes)
		scanRows := func(start, end []byte, visit visitFunc) error {
			return prefix.scanRows(store.engine, start, end, visit)
		}
		err := u.segments.Scan(u.pass.cursor, keySpaceEnd, scanRows, func(key, value []byte) bool {
			if isEnded = pass.sum.byteCount < endByteCount; isEnded {
				pass.sum = pass.sum.addSum(sumRow(key, value))
			} else {
				pass.cursor = bytes.Clone(key)
			}
			return isEnded
		})
		if store.recordFault(err) != nil {
			return false
		}
		// A pass of a single step is cheaper to repeat after a restart than to store.
		isChanged = !isEnded || len(u.pass.cursor) > 0
		if u.pass = pass; isEnded {
			stepFinishVerification.Record()
			u.pass = verificationPass{endUnixNanos: now}
			basis := *u
			isChanged = s.correctSum(&basis, pass.sum) || isChanged
		}
		return isChanged
	})
	return hasRead, isEnded
}
