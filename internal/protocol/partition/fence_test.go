package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestRenewableIDBeforeTheFenceIsRefusedAsUnexecuted(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	delayed := c.newCommand("add:a/1:a", "a/1")
	c.groups[0].rollBack(len(c.groups[0].log))
	c.groups[0].beginEpoch(2)
	c.RunFor(time.Minute)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.call(delayed).Code)
	delayed.HasRenewableId = true
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(delayed).Code)

	renewed := c.newCommand("add:a/1:a", "a/1")
	renewed.HasRenewableId = true
	c.requireResult("1", c.call(renewed))
}

func TestRenewableIDDoesNotMeetTheFenceOfAnotherPartition(t *testing.T) {
	for _, hasUsedChannel := range []bool{false, true} {
		c := newTestCluster(t, 1, 2, 3)
		callRenewable := func(script string, entityIDs ...string) *wire.Response {
			command := c.newCommand(script, entityIDs...)
			command.HasRenewableId = true
			return c.call(command)
		}
		if hasUsedChannel {
			c.requireResult("1 1", callRenewable("add:a/2:a add:b/2:a", "a/2", "b/2"))
			c.requireResult("2 2", callRenewable("add:a/2:a add:b/2:a", "b/2", "a/2"))
			c.requireResult("3 3", callRenewable("add:a/2:a add:b/2:a", "a/2", "b/2"))
		}
		c.groups[1].rollBack(len(c.groups[1].log))
		c.groups[1].beginEpoch(2)
		c.RunFor(time.Second)
		c.requireResult("1", callRenewable("add:a/3:a", "a/3"))
		response := &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
		for attemptCount := 0; attemptCount < 20 && response.Code == wire.Code_CODE_UNAVAILABLE; attemptCount++ {
			response = callRenewable("add:a/1:a add:b/1:a", "a/1", "b/1")
			c.RunFor(100 * time.Millisecond)
		}
		c.requireResult("1 1", response)
	}
}

// The simulated loops do not run here, as if they were compiling a module.
func TestRenewableIDIsRefusedWithoutTheApplyLoop(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	delayed := c.newCommand("add:a/1:a", "a/1")
	delayed.HasRenewableId = true
	c.groups[0].rollBack(len(c.groups[0].log))
	c.groups[0].beginEpoch(2)
	var codes []wire.Code
	for _, replica := range c.groups[0].replicas[:2] {
		replica.Handle(delayed, func(response *wire.Response) { codes = append(codes, response.Code) })
	}
	require.Equal(t, []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_NOT_LEADER}, codes)
}

func TestUndeclaredReadDoesNotMeetTheFenceOfAnotherPartition(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.groups[1].rollBack(len(c.groups[1].log))
	c.groups[1].beginEpoch(2)
	c.RunFor(time.Second)
	command := c.newCommand("get:b/1:a add:a/1:a", "a/1")
	command.HasRenewableId = true
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(command).Code)
	c.RunFor(2 * time.Second)
	renewed := c.newCommand("get:b/1:a add:a/1:a", "a/1")
	renewed.HasRenewableId = true
	c.requireResult("- 1", c.call(renewed))
}
