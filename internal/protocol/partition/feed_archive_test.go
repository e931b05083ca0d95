package partition

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func TestRetryGetsAFeedPageThatASlowArchiveReturnedLate(t *testing.T) {
	c := newArchivedCluster(t)
	start := c.group.enableFeed()
	for range 3 {
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(time.Minute)
	}
	expected := c.group.readFeed(start)
	require.NotEmpty(t, expected)

	const latency = 2 * request.Timeout
	c.delayArchive(latency)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.group.getLeader().call(newFeedRead(start, 0)).Code)
	c.RunFor(latency)
	require.Equal(t, expected, c.group.readFeed(start))
}

// delayArchive fails each task whose timeout is below latency.
func (c *archivedCluster) delayArchive(latency time.Duration) {
	c.archive.RunTask = func(timeout time.Duration, task func(context.Context)) {
		c.Schedule(min(latency, timeout), func() {
			if timeout < latency {
				c.archiveErr = context.DeadlineExceeded
			}
			task(context.Background())
			c.archiveErr = nil
		})
	}
}
