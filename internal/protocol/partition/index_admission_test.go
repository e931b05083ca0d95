package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestOverloadRefusesOnlyTheFirstRunOfAQueryThatScansAnIndex(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.groups[0].commitInterval = 300 * time.Millisecond
	for range 8 * flow.MaxEntryItems {
		c.start(c.newCommand("add:a/1:a", "a/1"))
	}
	c.RunFor(200 * time.Millisecond)
	startCutRead := func(isBatch bool) *pendingCall {
		query := &wire.Query{IndexInputs: &wire.IndexInputs{CutRead: &wire.CutRead{}}}
		return c.groups[0].getLeader().start(&wire.Request{BatchPriority: isBatch, Operation: &wire.Request_Query{Query: query}})
	}

	firstRun, laterRound, batchRound := c.start(newQuery("get:a/1:a", "a/1")), startCutRead(false), startCutRead(true)

	require.Equal(t, wire.Code_CODE_OVERLOADED, firstRun.waitForResponse().Code)
	require.Equal(t, wire.Code_CODE_OVERLOADED, batchRound.waitForResponse().Code)
	require.Equal(t, wire.Code_CODE_OK, laterRound.waitForResponse().Code, laterRound.Message)
}
