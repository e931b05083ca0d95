package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestTickPacerSendsOnceBeforeEachTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTickPacer()
		requireSendTime := func(expected time.Duration) {
			t.Helper()
			require.True(t, p.waitForTick(t.Context()))
			require.Equal(t, expected, time.Since(p.origin))
		}
		p.recordTick(&wire.ResponseBatch{TickSendMicros: 27_000, TickIntervalMicros: 10_000})
		requireSendTime(7*time.Millisecond - tickLead)
		requireSendTime(17*time.Millisecond - tickLead)
		p.recordTick(&wire.ResponseBatch{TickSendMicros: 7500, TickIntervalMicros: 10_000})
		requireSendTime(27500*time.Microsecond - tickLead)

		start := time.Now()
		p.recordTick(&wire.ResponseBatch{TickSendMicros: 1 << 63, TickIntervalMicros: 1 << 31})
		p.waitForTick(t.Context())
		require.LessOrEqual(t, time.Since(start), 2*maxTickInterval)
	})
}

func TestTickPacerDelaysOnlyCommandsThatWouldWaitForATick(t *testing.T) {
	command := &call{request: &wire.Request{Operation: &wire.Request_Command{Command: &wire.Command{}}}}
	query := &call{request: &wire.Request{Operation: &wire.Request_Query{Query: &wire.Query{}}}}
	const queueDelay = time.Millisecond
	for name, scenario := range map[string]struct {
		intervalMicros uint32
		queued         *call
		queuedCount    int
		expectedWait   time.Duration
	}{
		"idle node":  {0, command, 1, 0},
		"short tick": {2500, command, 1, 0},
		"command":    {10_000, command, maxDelayedCount - 1, 10*time.Millisecond - tickLead},
		"full entry": {10_000, command, maxDelayedCount, queueDelay},
		"query":      {10_000, query, 1, queueDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newTickPacer()
			p.recordTick(&wire.ResponseBatch{TickIntervalMicros: scenario.intervalMicros})
			defer time.AfterFunc(queueDelay, func() { p.recordQueued(scenario.queued, scenario.queuedCount) }).Stop()
			p.waitForTick(t.Context())
			require.Equal(t, scenario.expectedWait, time.Since(p.origin), name)
		})
	}
}
