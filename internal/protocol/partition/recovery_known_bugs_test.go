package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestLimitPartitionServesItsHalfOfALostTransaction(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	rolledBack := c.groups[1]
	entryCount := len(rolledBack.log)
	c.requireResult("1 1", c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")))
	c.blockMessagesTo(0)
	rolledBack.rollBack(entryCount)
	rolledBack.beginEpoch(2)
	knownbug.ExpectLimit(t, "K14", func() error {
		if response := c.call(newQuery("get:a/1:a", "a/1")); response.Code == wire.Code_CODE_OK {
			return fmt.Errorf("partition 0 returned %q, although partition 1 has lost its half", response.Result)
		}
		return nil
	})
}

func TestLimitUnreachablePartitionKeepsAColdStartedOneDown(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.blockMessagesTo(1)
	c.groups[0].restartInEpoch(2)
	c.RunFor(time.Minute)
	knownbug.ExpectLimit(t, "K21", func() error {
		if response := c.call(c.newCommand("add:a/1:a", "a/1")); response.Code != wire.Code_CODE_OK {
			return fmt.Errorf("a command on partition 0 got %s: %s", response.Code, response.Message)
		}
		return nil
	})
}
