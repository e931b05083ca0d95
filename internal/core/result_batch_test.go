package core

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func TestEachResultOfABatchHasOneCallbackRunAndOneLeaf(t *testing.T) {
	t.Run("recent intents", func(t *testing.T) { verifyResultBatch(t, 0) })
	t.Run("backlog", func(t *testing.T) { verifyResultBatch(t, recentIntentCount+8) })
}

// verifyResultBatch applies results to five intents, which laterCount others follow.
func verifyResultBatch(t *testing.T, laterCount int) {
	const applied, declined = wire.EffectOutcome_EFFECT_OUTCOME_APPLIED, wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
	c := newTestCluster(t, 0)
	c.run("emit:a/1:a emit:a/1:b emit:a/2:c emit:a/1:d emit:a/1:e put:a/2:broken:1", "a/1", "a/2")
	for index := range laterCount {
		c.run(fmt.Sprintf("emit:a/3:%d", index), "a/3")
	}
	intents := c.listIntents(0, true)
	var items []*corepb.Item
	addResult := func(sequence uint64, key string, outcome wire.EffectOutcome) {
		result := &wire.EffectResult{Gateway: intents[0].Gateway, Sequence: sequence, Key: key, Outcome: outcome}
		items = append(items, &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: result}})
	}
	addResult(1, intents[0].Key, applied)
	addResult(2, intents[1].Key, applied)
	addResult(2, intents[1].Key, declined)
	addResult(3, intents[2].Key, applied)
	addResult(4, "other", applied)
	addResult(9, "", applied)
	addResult(1, intents[0].Key, declined)
	addResult(5, intents[4].Key, declined)
	treeSize := c.partitions[0].GetTree().GetSize()
	c.applyItems(0, items...)

	require.Equal(t, treeSize+4, c.partitions[0].GetTree().GetSize())
	require.Equal(t, "2 1 -", c.run("get:a/1:applied get:a/1:declined get:a/2:applied", "a/1", "a/2"))
	pending, parked := c.listIntents(0, true), c.listIntents(0, false)
	require.Equal(t, []int{1 + laterCount, 1}, []int{len(pending), len(parked)})
	require.Equal(t, []string{intents[3].Key, intents[2].Key}, []string{pending[0].Key, parked[0].Key})
	require.Equal(t, wire.IntentState_INTENT_STATE_CALLBACK_FAILED, parked[0].State)
}
