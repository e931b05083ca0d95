package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestCallbackGetsTheResponseBodyFromProtocolTwo(t *testing.T) {
	for protocolVersion, expected := range map[uint32]string{version.First: "1 -", version.Second: "1 reference-7"} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.run("emit:a/1:claim put:a/1:broken:1", "a/1")
		intent := c.listIntents(0, true)[0]
		c.applyItems(0, &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{
			Gateway: intent.Gateway, Sequence: intent.Sequence, Key: intent.Key,
			Outcome: wire.EffectOutcome_EFFECT_OUTCOME_APPLIED, ResponseBody: []byte("reference-7"),
		}}})
		// The body must outlast the failed callback and a restart.
		c.run("delete:a/1:broken", "a/1")
		c.reopen(0)
		c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK, intent))
		require.Equal(t, expected, c.run("get:a/1:applied get:a/1:body", "a/1"))
	}
}

func TestOnlyAChangeBetweenFingerprintsIsDated(t *testing.T) {
	c, _ := newClusterWithIntent(t)
	changeScope := func(scope, foreignSequence uint64) []any {
		c.applyItems(0, &corepb.Item{Operation: &corepb.Item_ScopeChange{
			ScopeChange: &wire.ScopeChange{Gateway: coretest.Gateway, KeyScope: scope, ForeignSequence: foreignSequence},
		}})
		c.reopen(0)
		state := c.partitions[0].outboxes.ListOutboxes()[0]
		return []any{int(state.KeyScope), int(state.ForeignSequence), state.ScopeChangedUnixNanos != 0}
	}
	require.Equal(t, []any{7, 0, false}, changeScope(7, 0))
	require.Equal(t, []any{8, 5, true}, changeScope(8, 5))
	require.Equal(t, []any{7, 5, true}, changeScope(7, 3))
}

func TestPauseRecordsItsFirstIntentFromProtocolTwo(t *testing.T) {
	for protocolVersion, expected := range map[uint32]uint64{version.First: 0, version.Second: 2} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.run("emit:a/1:before", "a/1")
		c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_PAUSE, nil))
		c.run("emit:a/1:first emit:a/1:second", "a/1")
		require.Equal(t, expected, c.partitions[0].outboxes.ListOutboxes()[0].FirstPausedSequence)
		c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESUME, nil))
		require.Zero(t, c.partitions[0].outboxes.ListOutboxes()[0].FirstPausedSequence)
	}
}

func TestResendKeepsTheKeyAndRunsTheCallbackOnce(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
	results := c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intent),
		c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intent))
	require.Equal(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_NOT_FOUND}, []wire.Code{results[0].Code, results[1].Code})
	resent := c.listIntents(0, true)
	require.Len(t, resent, 1)
	require.Equal(t, []any{intent.Key, intent.Payload, uint64(2)}, []any{resent[0].Key, resent[0].Payload, resent[0].Sequence})

	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED)
	c.reportResult(0, resent[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	require.Equal(t, "1 -", c.run("get:a/1:applied get:a/1:declined", "a/1"))
	require.Empty(t, c.listIntents(0, false))
}
