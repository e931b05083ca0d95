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
			p.Admit(&testRequest{now}, PriorityNormal, 0, now)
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
