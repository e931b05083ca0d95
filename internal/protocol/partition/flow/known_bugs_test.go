package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestSuddenOverloadOfManyPartitionsIsRefusedBeforeTheTimeout(t *testing.T) {
	const startTime, requestTimeout, partitionCount = 3 * time.Second, 1400 * time.Millisecond, 64
	s := &sharedProcessor{}
	for range partitionCount {
		s.partitions = append(s.partitions, &testPartition{})
	}
	for now := startTime; now < 2*startTime; now += tickPeriod {
		for _, p := range s.partitions {
			p.Admit(&testRequest{arrivalTime: now}, PriorityNormal, 0, now)
			s.runPartition(p, now)
		}
	}
	knownbug.ExpectLimit(t, "K26", func() error {
		if s.maxLatency > requestTimeout {
			return fmt.Errorf("an admitted request took %v, expected at most %v", s.maxLatency, requestTimeout)
		}
		return nil
	})
}

func TestFirstBurstOfLargeWritesIsRefused(t *testing.T) {
	var w OutputWindow
	w.RecordRun("module", "large", 100)
	loggedBytes := fillWindow(&w, 0) * largeOutputBytes
	knownbug.ExpectFailure(t, "first_large_burst_times_out", func() error {
		if loggedBytes > maxWindowBytes {
			return fmt.Errorf("the commands before the first large run write %d bytes, expected at most %d", loggedBytes, maxWindowBytes)
		}
		return nil
	})
}

func TestFloodDelaysAnotherCallerByAtMostTwoEntries(t *testing.T) {
	const maxLatency = 2 * (entryCost + MaxEntryItems*requestCost)
	p := &testPartition{}
	s := &sharedProcessor{partitions: []*testPartition{p}}
	other := &testRequest{arrivalTime: time.Second, callerHash: 1}
	for now := time.Duration(0); now < 2*time.Second; now += tickPeriod {
		for range 3 * tickPeriod / requestCost {
			p.Admit(&testRequest{arrivalTime: now}, PriorityNormal, 0, now)
		}
		if now == other.arrivalTime {
			p.Admit(other, PriorityNormal, 0, now)
		}
		s.runPartition(p, now)
	}
	knownbug.ExpectFailure(t, "flood_delays_other_callers", func() error {
		if other.latency > maxLatency {
			return fmt.Errorf("the other caller's request took %v, expected at most %v", other.latency, maxLatency)
		}
		return nil
	})
}
