package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
)

func (c *testCluster) listIntents(id group.ID, pending bool) []*wire.Intent {
	var intents []*wire.Intent
	c.partitions[id].outboxes.ScanIntents(coretest.Gateway, pending, 0, func(intent *wire.Intent) bool {
		intents = append(intents, intent)
		return true
	})
	return intents
}

func (c *testCluster) reportResult(id group.ID, intent *wire.Intent, outcome wire.EffectOutcome) {
	c.applyResults(id, newResult(intent, outcome))
}

func (c *testCluster) newOperation(action wire.EffectAction, intent *wire.Intent) *corepb.Item {
	return &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: &wire.EffectOperation{
		OperationId: c.makeID(), Action: action, Gateway: coretest.Gateway, Sequence: intent.GetSequence(), Key: intent.GetKey(),
		Revision: intent.GetRevision(),
	}}}
}

// newClusterWithIntent returns two partitions, of which the first has one intent of entity a/1.
func newClusterWithIntent(t *testing.T) (*testCluster, *wire.Intent) {
	c := newTestCluster(t, 0, 1)
	c.run("emit:a/1:claim", "a/1")
	return c, c.listIntents(0, true)[0]
}

func TestEffectKeyDependsOnlyOnEffectEntityAndBusinessKey(t *testing.T) {
	_, intent := newClusterWithIntent(t)
	require.Equal(t, "cfwix7ynz4zcbuhe4hjchcrzgtasky6u", intent.Key)

	c := newTestCluster(t, 1, 0)
	c.deploy("v2", 2)
	c.run("emit:a/1:other emit:a/2:claim emit:a/1:claim", "b/1")
	intents := c.listIntents(1, true)
	require.Equal(t, intent.Key, intents[2].Key)
	require.NotContains(t, []string{intents[0].Key, intents[1].Key}, intent.Key)
}

func TestEffectKeyIsNeverEmittedAgain(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.advanceTime(2 * retention)
	require.Equal(t, execution.RejectionHandlerError, c.run("emit:a/1:claim", "a/1"))
	require.Equal(t, execution.RejectionHandlerError, c.run("emit:a/1:claim", "a/1", "b/1"))
	require.Equal(t, execution.RejectionHandlerError, c.run("emit:a/1:new emit:a/1:new", "a/1"))
	require.Empty(t, c.listIntents(0, true))
}

func TestRepeatedResultRunsTheCallbackOnce(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.reportResult(0, &wire.Intent{Gateway: intent.Gateway, Sequence: intent.Sequence, Key: "other"}, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	require.Equal(t, "1 -", c.run("get:a/1:applied get:a/1:declined", "a/1"))
	require.Equal(t, &wire.OutboxState{
		Gateway: coretest.Gateway, LastSequence: 1, AppliedCount: 1, KeyScope: wire.ScopeUnused,
	}, c.partitions[0].outboxes.ListOutboxes()[0])
}

func TestCallbackWaitsForTheLock(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.submit(c.newCommand("put:a/1:applied:10", "a/1", "b/1"))
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	require.Equal(t, wire.IntentState_INTENT_STATE_CALLBACK_PENDING, c.listIntents(0, false)[0].State)
	c.reopen(0)
	c.deliverAll()
	require.Equal(t, "11", c.run("get:a/1:applied", "a/1"))
	require.Empty(t, c.listIntents(0, false))
	require.Empty(t, readPairs(c.partitions[0].store, state.CallbackPrefix, state.CallbackPrefix+1))
}

func TestFailedCallbackKeepsItsResultForARetry(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.run("put:a/1:broken:1", "a/1")
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	require.Equal(t, "rejected", c.listIntents(0, false)[0].CallbackError)
	require.Equal(t, "-", c.run("get:a/1:declined delete:a/1:broken", "a/1"))
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, intent))[0].Code)

	retry := c.newOperation(wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK, intent)
	first := c.applyItems(0, retry)[0]
	requireSameRecord(t, first, c.applyItems(0, retry)[0])
	require.Equal(t, "1", c.run("get:a/1:declined", "a/1"))
	require.Equal(t, &wire.OutboxState{
		Gateway: coretest.Gateway, LastSequence: 1, DeclinedCount: 1, KeyScope: wire.ScopeUnused,
	}, c.partitions[0].outboxes.ListOutboxes()[0])
}

func TestOperatorResolvesAnIntentOnce(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	resolution := c.newOperation(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, intent)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.applyItems(0, resolution)[0].Code, "while the intent is pending")
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
	results := c.applyItems(0, resolution, resolution, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, intent))
	requireSameRecord(t, results[0], results[1])
	require.Equal(t, wire.Code_CODE_NOT_FOUND, results[2].Code)
	require.Equal(t, "1 -", c.run("get:a/1:applied get:a/1:declined", "a/1"))
}

func TestRepeatedPauseDoesNotUndoAResume(t *testing.T) {
	c, _ := newClusterWithIntent(t)
	pause := c.newOperation(wire.EffectAction_EFFECT_ACTION_PAUSE, nil)
	c.applyItems(0, pause)
	require.True(t, c.partitions[0].outboxes.ListOutboxes()[0].Paused)
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESUME, nil), pause)
	require.False(t, c.partitions[0].outboxes.ListOutboxes()[0].Paused)
}

func TestColdStartBeginsReconciliationOfLostOutboxes(t *testing.T) {
	c := newTestCluster(t, 0)
	backupUnixNanos, restore := c.unixNanos, c.backUp(0)
	c.run("emit:a/1:claim", "a/1")
	restore(2)
	c.run("emit:a/1:claim", "a/1")
	require.Equal(t, backupUnixNanos, c.partitions[0].outboxes.ListOutboxes()[0].ReconcileSinceUnixNanos)
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, nil))
	require.Zero(t, c.partitions[0].outboxes.ListOutboxes()[0].ReconcileSinceUnixNanos)
}
