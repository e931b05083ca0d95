package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestLossOfARegionTakesNoLongerIfASurvivorHasEntriesToExecute(t *testing.T) {
	t.Parallel()
	maxGap := 250*time.Millisecond + regionRoundTrips["ab"] + 4*(regionRoundTrips["bc"]+localTime)
	// checkGap keeps the apply loops of region c, which no commit has needed, busy for backlog after the loss of region a.
	checkGap := func(backlog time.Duration) error {
		c := startRegionCluster(t, 1, nil)
		endTime := c.scheduler.GetElapsed() + backlog
		c.scheduler.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
			for _, m := range c.machines[1:] {
				if m.process == process && getZone(m.id) == "c" && loopName == "apply-0" {
					return max(endTime-c.scheduler.GetElapsed(), 0)
				}
			}
			return 0
		}
		c.faultyZone, c.addedLinkDelay = "a", -1
		if _, longestGap := c.runLoad(2 * time.Second); longestGap >= maxGap {
			return fmt.Errorf("the longest gap is %v, expected less than %v", longestGap, maxGap)
		}
		return nil
	}
	require.NoError(t, checkGap(0))
	knownbug.ExpectFailure(t, "region_loss_waits_for_backlog", func() error { return checkGap(1100 * time.Millisecond) })
}
