package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

func TestLeafIntentsAreFoundAmongPendingParkedAndCompletedOnes(t *testing.T) {
	c := newTestCluster(t, 0)
	for index := range pointReadIntentCount {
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
