package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestReturnOfARegionTakesNoLongerIfItsApplyLoopStallsAsLeader(t *testing.T) {
	t.Parallel()
	const stallDuration = 2 * time.Second
	maxGap := 4*regionRoundTrips["bc"] + localTime
	c := startRegionCluster(t, 1, nil)
	preferred := c.getLeader(0)
	c.faultyZone, c.addedLinkDelay = "a", -1
	c.scheduler.RunFor(3 * time.Second)
	// The apply loop of the preferred node keeps up as a follower, and stalls whenever that node leads partition 0.
	leaderIDs := []group.NodeID{c.getLeader(0).id}
	c.scheduler.GetTaskDelay = func(process *simloop.Process, loopName string) time.Duration {
		if id := c.machines[2].GetLeader(0); id != 0 && id != leaderIDs[len(leaderIDs)-1] {
			leaderIDs = append(leaderIDs, id)
		}
		if process == preferred.process && loopName == "apply-0" && preferred.GetLeader(0) == preferred.id {
			return stallDuration
		}
		return 0
	}
	_, longestGap := c.runLoad(time.Second)
	require.Less(t, longestGap, maxGap)

	c.faultyZone, c.addedLinkDelay = "", 0
	_, longestGap = c.runLoad(7 * time.Second)
	require.NotSame(t, preferred, c.getLeader(0))
	knownbug.ExpectFailure(t, "handover_to_slow_node_stalls", func() error {
		if longestGap >= maxGap {
			return fmt.Errorf("the longest gap is %v with the leaders %v, expected less than %v", longestGap, leaderIDs, maxGap)
		}
		return nil
	})
}
