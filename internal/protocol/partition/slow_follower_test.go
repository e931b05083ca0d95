package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// applyNextEntry applies at most one committed entry, and returns how many remain.
func (r *testReplica) applyNextEntry() (lag int) {
	g := r.group
	log := g.log
	g.log = log[:min(r.appliedIndex+1, len(log))]
	r.applyCommitted()
	g.log = log
	return len(log) - r.appliedIndex
}

// overloadBesideSlowFollower offers more commands than fit into entries of 100 ms, while the third replica
// takes entryDuration for each entry. It returns the receipts, and that replica's lag in entries after each of its own.
func overloadBesideSlowFollower(t *testing.T, entryDuration time.Duration) (receiptCount int, lags []int) {
	const duration, offerInterval = 20 * time.Second, 25 * time.Millisecond
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	follower := g.replicas[2]
	g.commitInterval, follower.isIsolated = 100*time.Millisecond, true
	var calls []*pendingCall
	for offset := offerInterval; offset <= duration; offset += offerInterval {
		calls = append(calls, c.start(c.newCommand("burn burn burn add:a/1:a", "a/1")))
		if c.RunFor(offerInterval); offset%entryDuration != 0 {
			continue
		}
		lags = append(lags, follower.applyNextEntry())
	}
	for _, call := range calls {
		if call.waitForResponse().Code == wire.Code_CODE_OK {
			receiptCount++
		} else {
			require.Equal(t, wire.Code_CODE_OVERLOADED, call.Code, call.Message)
		}
	}
	return receiptCount, lags
}

func TestFollowerThatTheQuorumDoesNotNeedCostsNoThroughput(t *testing.T) {
	t.Parallel()
	besideFast, _ := overloadBesideSlowFollower(t, 25*time.Millisecond)
	besideSlow, _ := overloadBesideSlowFollower(t, 300*time.Millisecond)
	require.Equal(t, besideFast, besideSlow)
	besideStuck, _ := overloadBesideSlowFollower(t, time.Hour)
	require.Equal(t, besideFast, besideStuck)
}

func TestSlowerFollowerCatchesUpInOverload(t *testing.T) {
	t.Parallel()
	_, lags := overloadBesideSlowFollower(t, 125*time.Millisecond)
	knownbug.ExpectFailure(t, "slower_follower_stays_behind", func() error {
		if lag := slices.Min(lags[len(lags)/3:]); lag > 0 {
			return fmt.Errorf("the follower trails by at least %d entries after the first third of the overload", lag)
		}
		return nil
	})
}

// measureCatchUp offers a command that fills an entry of 100 ms in each offerInterval. The third replica executes nothing
// for absenceDuration, and then as fast as the others. The result is the time from its return until it has no backlog.
func measureCatchUp(t *testing.T, offerInterval, absenceDuration time.Duration) time.Duration {
	const entryDuration, timeStep = 100 * time.Millisecond, 25 * time.Millisecond
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	follower := g.replicas[2]
	g.commitInterval, follower.isIsolated = entryDuration, true
	for offset := time.Duration(0); offset < time.Minute; offset += timeStep {
		if offset%offerInterval == 0 {
			c.start(c.newCommand("burn burn burn add:a/1:a", "a/1"))
		}
		if offset > absenceDuration && offset%entryDuration == 0 && follower.applyNextEntry() == 0 {
			return offset - absenceDuration
		}
		c.RunFor(timeStep)
	}
	require.FailNow(t, "the follower has not caught up in a minute")
	return 0
}

func TestReturningFollowerCatchesUpNearCapacity(t *testing.T) {
	t.Parallel()
	const absenceDuration = 4 * time.Second
	require.LessOrEqual(t, measureCatchUp(t, 250*time.Millisecond, absenceDuration), absenceDuration, "at 40% of capacity")
	catchUpDuration := measureCatchUp(t, 125*time.Millisecond, absenceDuration)
	knownbug.ExpectFailure(t, "slower_follower_stays_behind", func() error {
		if catchUpDuration > absenceDuration {
			return fmt.Errorf("at 80%% of capacity the catch-up took %v, expected at most the absence of %v", catchUpDuration, absenceDuration)
		}
		return nil
	})
}
