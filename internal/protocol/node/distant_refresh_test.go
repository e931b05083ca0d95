package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Node 3 has no control replica. A refresh that ended before their replies would leave a new token or handler unknown.
func TestRefreshOfTheCatalogAwaitsADistantControlGroup(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	c := startCluster(t, 1)
	c.addedDelay = roundTrip / 2
	// A peer counts as near for a minute after its last short sample.
	c.scheduler.RunFor(70 * time.Second)
	startTime, isDone := c.scheduler.GetElapsed(), false
	c.machines[3].RefreshCatalog(func() { isDone = true })
	c.waitUntil(func() bool { return isDone })
	require.GreaterOrEqual(t, c.scheduler.GetElapsed()-startTime, roundTrip)
}
