package node_test

import (
	"testing"
)

func TestNodeWithoutPartitionsIsReadyOnlyAfterTheirFences(t *testing.T) {
	c := startDeployedCluster(t, 1)
	for _, m := range c.machines[1:] {
		m.killProcess()
		m.startProcess()
	}
	c.waitUntil(c.machines[5].IsReady)
	c.machines[5].requireSuccess(c.newCommand())
}
