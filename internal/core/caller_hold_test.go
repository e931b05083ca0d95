package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/jobs"
)

var stolenCaller = wire.NewCaller("stolen", "", []string{"admin"})

// operateCaller applies an action to stolenCaller on every partition, and reopens those. Without operationID it is a leader's.
func (c *testCluster) operateCaller(action wire.EffectAction, operationID []byte, revocationUnixNanos int64) (code wire.Code) {
	for id := range group.ID(len(c.partitions)) {
		operation := &wire.EffectOperation{OperationId: operationID, Action: action, Key: "stolen", RevocationUnixNanos: revocationUnixNanos}
		code = c.applyItems(id, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})[0].Code
		c.reopen(id)
	}
	return code
}

func (c *testCluster) revokeCaller() {
	require.Equal(c.t, wire.Code_CODE_OK, c.operateCaller(wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, nil, c.unixNanos))
}

func (c *testCluster) releaseCaller(revocationUnixNanos int64) wire.Code {
	return c.operateCaller(wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER, c.makeID(), revocationUnixNanos)
}

func TestRevocationHoldsOnlyTheEarlierWorkOfItsCaller(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newSendingCluster(t, partitions...)
		require.Equal(t, wire.Code_CODE_NOT_FOUND, c.releaseCaller(0))
		c.runAs(stolenCaller, "timer:a/1:soon:1000:add.a/1.stolen timer:a/1:late:864000000:add.a/1.stolen", "a/1")
		c.runAs(wire.NewCaller("other", "", []string{"admin"}), "timer:a/1:other:1000:add.a/1.other", "a/1")
		revocationUnixNanos := c.unixNanos
		c.revokeCaller()
		c.runAs(stolenCaller, "send:b/1:receiver:add.b/1.stolen", "a/1") // A node that is cut off has accepted it.
		c.runSendsFor(time.Minute)
		c.runAs(stolenCaller, "timer:a/1:successor:1000:add.a/1.successor", "a/1")
		c.runSendsFor(20 * 24 * time.Hour)
		readCounts := func() string {
			return c.run("get:a/1:stolen get:b/1:stolen get:a/1:other get:a/1:successor", "a/1", "b/1")
		}
		require.Equal(t, "- - 1 1", readCounts())
		held := c.listFailedSends()
		require.Len(t, held, 3)
		require.Contains(t, held[0].Failure.Message, `caller "stolen" is held`)

		require.Equal(t, wire.Code_CODE_OK, c.discardSends(fmt.Sprintf("%s/%s/%x", held[0].Module, held[0].Handler, held[0].CommandId)))
		c.releaseCaller(0)
		c.operateCaller(wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, nil, revocationUnixNanos) // A new leader repeats it.
		c.runSendsFor(10 * time.Millisecond)
		require.Equal(t, map[string]string{"receiver": "2 - 1 1", "script": "1 1 1 1"}[held[0].Module], readCounts())
		c.requireNoSends()
		c.requireReplayMatches()
	}
}

func TestReleaseCoversARevocationThatTheLeaderHasNotLogged(t *testing.T) {
	c := newSendingCluster(t, 0, 0, 0)
	c.runAs(stolenCaller, "timer:a/1:t:1000:add.a/1.stolen", "a/1")
	revocationUnixNanos := c.unixNanos
	require.Equal(t, wire.Code_CODE_OK, c.releaseCaller(revocationUnixNanos))
	c.operateCaller(wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, nil, revocationUnixNanos)
	c.runSendsFor(time.Second)
	require.Equal(t, "1", c.run("get:a/1:stolen", "a/1"))
}

func TestCallbackOfAHeldCallerRecordsItsResultButEmitsNoEffect(t *testing.T) {
	c := newSendingCluster(t, 0, 0, 0)
	c.runAs(stolenCaller, "emit:a/1:plain emit:a/chained:first", "a/1", "a/chained")
	c.revokeCaller()
	c.advanceTime(time.Hour)
	c.settleFirstIntent()
	c.settleFirstIntent()
	c.runSendsFor(time.Hour)
	require.Equal(t, "1 -", c.run("get:a/1:applied get:a/chained:applied", "a/1", "a/chained"))
	require.Empty(t, c.listIntents(0, true))
	c.releaseCaller(0)
	c.runSendsFor(10 * time.Millisecond)
	require.Equal(t, "1", c.run("get:a/chained:applied", "a/chained"))
	require.Len(t, c.listIntents(0, true), 1)
}

func TestHeldJobsWaitAndTakeNoSlot(t *testing.T) {
	const runningCount = jobs.MaxRunCount + 2
	c := newJobCluster(t, 0, 1)
	c.putRows("b/1", 1, "")
	c.mayVisitRows = false
	for index := range runningCount {
		c.runAs(stolenCaller, fmt.Sprintf("start:table:j%d:add.$id.stolen", index), "a/1")
	}
	c.runAs(stolenCaller, fmt.Sprintf("start:table:later:add.$id.stolen::%d", startUnixNanos/1e9+3600), "a/1")
	c.run("start:table:other:add.$id.other", "a/1")
	c.runFor(100 * time.Millisecond)
	c.revokeCaller()
	c.mayVisitRows = true
	c.skipTime(2 * time.Hour)
	require.Equal(t, "- 1", c.run("get:b/1:stolen get:b/1:other", "b/1"))
	require.Contains(t, c.getJob("table/later/").Jobs[0].WaitingReason, "is held")
	require.EqualValues(t, jobs.MaxRunCount, c.partitions[1].GetStatus().BlockedJobRunCount)
	require.EqualValues(t, 3, c.partitions[0].GetStatus().Sends.BlockedCount, "those that have not begun")
	require.Zero(t, c.partitions[1].GetStatus().Sends.GetBlockedCount())
	for _, partition := range c.partitions {
		require.Zero(t, partition.GetStatus().Sends.GetFailedCount())
		require.Empty(t, partition.GetSends().ListFailedSends(nil).Sends, "no discard ends the timer of a run")
	}
	c.discardSends("script/table.control")

	c.operate(0, wire.EffectAction_EFFECT_ACTION_CANCEL_JOB, "table/j0/")
	c.runFor(time.Second)
	require.Equal(t, "-", c.run("get:a/done:j0", "a/done"), "a completion is held too")
	c.releaseCaller(0)
	c.runFor(time.Second)
	require.Equal(t, fmt.Sprint(runningCount), c.run("get:b/1:stolen", "b/1"))
	c.requireCompletion("j0", "0/0/true/stolen")
	c.requireNoRuns()
}
