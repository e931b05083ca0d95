package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
)

func TestRestartedReplicaReportsItsBacklogUntilItIsApplied(t *testing.T) {
	c := startCluster(t, 5)
	follower := c.machines[1]
	follower.killProcess()
	c.RunFor(300 * time.Millisecond)
	follower.startProcess()
	delayApplyLoop := func(process *simloop.Process, loopName string) time.Duration {
		if process == follower.process && loopName == "apply" {
			return 30 * time.Millisecond
		}
		return 0
	}
	hasAppliedBacklog := func() bool { return follower.replica.GetDetails().HasAppliedBacklog }

	c.GetTaskDelay = delayApplyLoop
	c.waitUntil("the rejoin", func() bool { return follower.getStatus().CaughtUp })
	c.RunFor(time.Second)
	require.False(t, hasAppliedBacklog())

	c.GetTaskDelay = nil
	c.waitUntil("the backlog", hasAppliedBacklog)

	c.GetTaskDelay = delayApplyLoop
	c.RunFor(time.Second)
	require.True(t, hasAppliedBacklog(), "a later backlog must not withdraw the node's readiness")
}
