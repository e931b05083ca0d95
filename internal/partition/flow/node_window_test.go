package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuddenOverloadOfManyPartitionsIsRefusedBeforeTheTimeout(t *testing.T) {
	const startTime, requestTimeout, partitionCount = 3 * time.Second, 1400 * time.Millisecond, 64
	s := &sharedProcessor{}
	for range partitionCount {
		s.partitions = append(s.partitions, &testPartition{Controller: Controller[*testRequest]{NodeWindow: &s.window}})
	}
	for now := startTime; now < 2*startTime; now += tickPeriod {
		for _, p := range s.partitions {
			p.Admit(&testRequest{now}, PriorityNormal, 0, now)
			s.runPartition(p, now)
		}
	}
	require.LessOrEqual(t, s.maxLatency, requestTimeout)
}
