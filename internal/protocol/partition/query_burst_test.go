package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// slowLoop lets 20 ms pass between two readings of its clock.
type slowLoop struct {
	loop.Loop
	addedTime time.Duration
}

func (l *slowLoop) GetElapsed() time.Duration {
	l.addedTime += 20 * time.Millisecond
	return l.Loop.GetElapsed() + l.addedTime
}

func TestBurstOfSlowQueriesLeavesTheLoopTimeToAnswer(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	var calls []*pendingCall
	for range 20 {
		calls = append(calls, leader.start(newQuery("get:a/1:x", "a/1")))
	}
	applyLoop := leader.loop
	leader.loop = &slowLoop{Loop: applyLoop}
	leader.dispatchArrived()
	leader.loop = applyLoop
	require.Greater(t, len(leader.undispatched), len(calls)/2)

	calls = append(calls, leader.start(c.newCommand("put:a/1:x:1", "a/1")))
	for _, call := range calls {
		require.Equal(t, wire.Code_CODE_OK, call.waitForResponse().Code)
	}
}
