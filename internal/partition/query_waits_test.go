package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

func TestScheduledQueryProgressesAmongTransfersThatWaitLong(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.setChannelDelay(10 * time.Millisecond)
	entityIDs := []string{"a/1", "b/1"}
	counts := c.runClients(33, 20*time.Second, func(clientIndex int) *wire.Request {
		if clientIndex == 0 {
			return newQuery("get:a/1:a get:b/$time:a", "b/1", "a/1")
		}
		return c.newCommand("add:a/1:a add:b/1:a", entityIDs[clientIndex%2], entityIDs[1-clientIndex%2])
	})
	t.Log(counts)
	require.GreaterOrEqual(t, slices.Min(counts), 8)
}
