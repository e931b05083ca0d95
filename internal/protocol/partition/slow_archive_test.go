package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestColdStartWaitsForOneReadOfASlowArchiveAndReportsIt(t *testing.T) {
	c := newArchivedCluster(t)
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.waitUntilStable()
	readStatus := func() *wire.PartitionStatus {
		return c.call(&wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}).GetPartitionStatus()
	}
	c.latency = 8 * time.Second
	c.group.beginEpoch(2)
	c.RunFor(c.latency)
	require.Contains(t, readStatus().UnavailableReason, "comparing its log with the archive")
	c.RunFor(c.latency / 2)
	require.Empty(t, readStatus().UnavailableReason)
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
}
