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
		log := g.log
		g.log = log[:min(follower.appliedIndex+1, len(log))]
		follower.applyCommitted()
		g.log, lags = log, append(lags, len(log)-follower.appliedIndex)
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
