package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaggingFollowerAndOneOtherReplicaCommit(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"follower dies": func(c *testCluster) { c.machines[1].killProcess() },
		"follower dies and leader diverges": func(c *testCluster) {
			c.machines[1].killProcess()
			c.machines[0].corruptState()
		},
		"leader dies": func(c *testCluster) { c.machines[0].killProcess() },
		"follower dies 10 s before the return": func(c *testCluster) {
			c.machines[1].killProcess()
			c.RunFor(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, receiver := startLaggingCluster(t, 3, 1)
			c.RunFor(2 * time.Second)
			injectFault(c)
			c.healNetwork()
			c.waitForCommit()
			require.False(t, receiver.hasCorruptState())
		})
	}
}
