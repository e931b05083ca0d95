package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
)

func TestLeafIntentsAreFoundAmongPendingParkedAndCompletedOnes(t *testing.T) {
	c := newTestCluster(t, 0)
	for index := range outbox.PointReadIntentCount {
		c.run(fmt.Sprintf("emit:a/1:first%d emit:a/1:second%d", index, index), "a/1")
	}
	expectedKeys := map[uint64][]string{}
	for index, intent := range c.listIntents(0, true) {
		keys := expectedKeys[intent.LeafIndex]
		switch index % 5 {
		case 0, 1:
			c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		case 2:
			c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
			fallthrough
		default:
			keys = append(keys, intent.Key)
		}
		expectedKeys[intent.LeafIndex] = keys
	}
	for leafIndex := range c.partitions[0].GetTree().GetSize() {
		var keys []string
		for _, intent := range c.partitions[0].outboxes.ListLeafIntents(leafIndex) {
			require.Empty(t, intent.Payload)
			keys = append(keys, intent.Key)
		}
		require.ElementsMatch(t, expectedKeys[leafIndex], keys, "leaf %d", leafIndex)
	}
}

func TestResentIntentIsListedUnderItsEmittingLeaf(t *testing.T) {
	c := newTestCluster(t, 0)
	expectedKeys := map[uint64][]string{}
	for index := range 20 {
		c.run(fmt.Sprintf("emit:a/1:%d", index), "a/1")
		intents := c.listIntents(0, true)
		expectedKeys[intents[index].LeafIndex] = []string{intents[index].Key}
		c.reportResult(0, intents[0], wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
		c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intents[0]))
	}
	for leafIndex := range c.partitions[0].GetTree().GetSize() {
		var keys []string
		for _, intent := range c.partitions[0].outboxes.ListLeafIntents(leafIndex) {
			keys = append(keys, intent.Key)
		}
		require.Equal(t, expectedKeys[leafIndex], keys, "leaf %d", leafIndex)
	}
	for _, intent := range c.listIntents(0, true) {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
	require.Empty(t, readPairs(c.partitions[0].store, state.ResentPrefix, state.ResentPrefix+1))
}
