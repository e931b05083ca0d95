package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestStalledRouteRefusesWithoutALogEntry(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	decided := c.newCommand("add:a/0:a add:b/1:a", "a/0", "b/1")
	c.requireResult("1 1", c.call(decided))
	c.blockMessagesTo(1)
	stranded := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(stranded).Code)
	c.requireResult("1 1", c.call(c.newCommand("add:a/2:a add:c/1:a", "a/2", "c/1")))
	// This command waits for the locked entity, and the one after it must not wait behind it.
	waiting := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(10 * time.Millisecond)

	entryCount, start := len(c.groups[0].log), c.GetElapsed()
	for _, home := range []string{"a/1", "a/3"} {
		require.Equal(t, wire.Code_CODE_OVERLOADED, c.call(c.newCommand("add:b/1:a", home, "b/1")).Code)
	}
	require.Len(t, c.groups[0].log, entryCount)
	require.Less(t, c.GetElapsed()-start, c.groups[0].commitInterval)

	c.requireResult("1 1", c.call(decided))
	retry := c.start(stranded)
	c.getDelays = getDefaultDelays
	c.requireResult("1 2", retry.waitForResponse())
	c.requireResult("2", waiting.waitForResponse())
	c.requireResult("3", c.call(c.newCommand("add:b/1:a", "a/3", "b/1")))
}
