package core

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	outcomeApplied  = wire.EffectOutcome_EFFECT_OUTCOME_APPLIED
	outcomeDeclined = wire.EffectOutcome_EFFECT_OUTCOME_DECLINED
)

func newResult(intent *wire.Intent, outcome wire.EffectOutcome) *wire.EffectResult {
	return &wire.EffectResult{Gateway: intent.Gateway, Sequence: intent.Sequence, Key: intent.Key, Outcome: outcome}
}

// applyResults applies results in one entry, with the items of the cluster's protocol version. It returns the new leaves.
func (c *testCluster) applyResults(id group.ID, results ...*wire.EffectResult) (leaves []*audit.Leaf) {
	var items []*corepb.Item
	for len(results) > 0 {
		item, resultCount := &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: results[0]}}, 1
		if version.ResultBatches.AppliesAt(c.protocolVersion) {
			batch := &corepb.Item_EffectResults{}
			batch.EffectResults, resultCount = wire.EncodeResultBatch(results)
			item.Operation = batch
		}
		items, results = append(items, item), results[resultCount:]
	}
	leafIndex := c.partitions[id].GetTree().GetSize()
	c.applyItems(id, items...)
	for ; leafIndex < c.partitions[id].GetTree().GetSize(); leafIndex++ {
		leaves = append(leaves, c.readParsedLeaf(id, leafIndex))
	}
	return leaves
}

func (c *testCluster) readParsedLeaf(id group.ID, leafIndex uint64) *audit.Leaf {
	leaf, err := c.partitions[id].GetTree().ReadParsedLeaf(leafIndex)
	require.NoError(c.t, err)
	return leaf
}

// settleAll applies a result with outcomeApplied to each pending intent of partition 0.
func (c *testCluster) settleAll() []*audit.Leaf {
	var results []*wire.EffectResult
	for _, intent := range c.listIntents(0, true) {
		results = append(results, newResult(intent, outcomeApplied))
	}
	return c.applyResults(0, results...)
}

// describeLeaves returns the kind and the result count of each leaf.
func describeLeaves(leaves []*audit.Leaf) (descriptions []string) {
	for _, leaf := range leaves {
		descriptions = append(descriptions, fmt.Sprint(leaf.Kind, " ", len(leaf.ListResults())))
	}
	return descriptions
}

func TestEachResultOfABatchHasOneCallbackRunAndIsInOneLeaf(t *testing.T) {
	for protocolVersion, expectedLeaves := range map[uint32][]string{
		version.Third:            slices.Repeat([]string{"effect_result 1"}, 5),
		version.Supported.Newest: {"effect_results 2", "effect_result 1", "effect_results 1", "effect_results 1"},
	} {
		for _, laterCount := range []int{0, recentIntentCount + 8} {
			t.Run(fmt.Sprintf("protocol %d, %d later intents", protocolVersion, laterCount), func(t *testing.T) {
				verifyResultBatch(t, protocolVersion, laterCount, expectedLeaves)
			})
		}
	}
}

// verifyResultBatch applies results to six intents, which laterCount others follow.
func verifyResultBatch(t *testing.T, protocolVersion uint32, laterCount int, expectedLeaves []string) {
	c := newTestClusterAtVersion(t, protocolVersion, 0)
	for _, script := range []string{"emit:a/1:a", "emit:a/1:b", "emit:a/2:c put:a/2:broken:1", "emit:a/1:d", "emit:a/1:e", "emit:a/1:f"} {
		c.run(script, "a/1", "a/2")
	}
	for index := range laterCount {
		c.run(fmt.Sprintf("emit:a/3:%d", index), "a/3")
	}
	intents := c.listIntents(0, true)
	otherKey, unknown := newResult(intents[3], outcomeApplied), newResult(intents[0], outcomeApplied)
	otherKey.Key, unknown.Sequence, unknown.Key = "other", 9, ""
	leaves := c.applyResults(0,
		newResult(intents[0], outcomeApplied), newResult(intents[1], outcomeApplied), newResult(intents[2], outcomeApplied), otherKey,
		newResult(intents[4], outcomeDeclined), unknown,
		newResult(intents[0], outcomeDeclined), newResult(intents[1], outcomeDeclined),
		newResult(intents[5], outcomeApplied), newResult(intents[5], outcomeDeclined))

	require.Equal(t, expectedLeaves, describeLeaves(leaves))
	require.Equal(t, "3 1 -", c.run("get:a/1:applied get:a/1:declined get:a/2:applied", "a/1", "a/2"))
	pending, parked := c.listIntents(0, true), c.listIntents(0, false)
	require.Equal(t, []int{1 + laterCount, 1}, []int{len(pending), len(parked)})
	require.Equal(t, []string{intents[3].Key, intents[2].Key}, []string{pending[0].Key, parked[0].Key})
	require.Equal(t, wire.IntentState_INTENT_STATE_CALLBACK_FAILED, parked[0].State)
}

func TestSharedLeafProvesAResultOnlyToTheHolderOfItsIntentsLeaf(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.run("emit:a/1:local", "a/1")
	c.run("emit:a/1:home", "a/1", "b/1")
	c.run("emit:a/1:decider", "b/1", "a/1")
	c.run("emit:a/1:participant", "b/1", "a/1", "b/2")
	c.reopen(0)
	intents := c.listIntents(0, true)
	leaves := c.settleAll()
	require.Equal(t, []string{"effect_results 4"}, describeLeaves(leaves))
	shared := leaves[0]
	require.Equal(t, intents[0].CodeHash, shared.CodeHash[:])
	for index, intent := range intents {
		require.NotEqual(t, intent.Key[:audit.KeyPrefixLength], shared.MaskedResults[index].GetKeyPrefix())
		intentLeaf := c.readParsedLeaf(0, intent.LeafIndex)
		outcome, err := shared.ConfirmEffectResult(intentLeaf, intent.LeafIndex, intent.Key)
		require.NoError(t, err)
		require.Equal(t, outcomeApplied, outcome)

		other := intents[(index+1)%len(intents)]
		_, err = shared.ConfirmEffectResult(intentLeaf, intent.LeafIndex, other.Key)
		require.Error(t, err)
		_, err = shared.ConfirmEffectResult(intentLeaf, other.LeafIndex, other.Key)
		require.Error(t, err)
	}
}

func TestSharedLeafBindsTheBodyAndTheWritesOfEachResult(t *testing.T) {
	digests := map[audit.Hash]bool{}
	for _, variant := range []struct{ row, detail, body string }{{"1", "", ""}, {"2", "", ""}, {"1", "x", ""}, {"1", "", "x"}} {
		c := newTestCluster(t, 0)
		c.run("emit:a/1:first", "a/1")
		c.run("emit:a/2:second put:a/2:applied:"+variant.row, "a/2")
		intents := c.listIntents(0, true)
		second := newResult(intents[1], outcomeApplied)
		second.Detail, second.ResponseBody = variant.detail, []byte(variant.body)
		digests[c.applyResults(0, newResult(intents[0], outcomeApplied), second)[0].ChangeDigest] = true
	}
	require.Len(t, digests, 4)
}

func TestResultKeepsItsOwnLeafWhereSharingWouldLoseSomething(t *testing.T) {
	t.Run("a later intent of a leaf has no mask", func(t *testing.T) {
		c := newTestCluster(t, 0)
		c.run("emit:a/1:first emit:a/1:second", "a/1")
		require.Equal(t, []string{"effect_results 1", "effect_result 1"}, describeLeaves(c.settleAll()))
	})
	t.Run("an intent of protocol 3 has no mask", func(t *testing.T) {
		c := newTestClusterAtVersion(t, version.Third, 0)
		c.run("emit:a/1:old", "a/1")
		c.protocolVersion = version.Fourth
		c.run("emit:a/1:new", "a/1")
		require.Equal(t, []string{"effect_result 1", "effect_results 1"}, describeLeaves(c.settleAll()))
	})
	t.Run("the feed has one record for each leaf", func(t *testing.T) {
		c := newTestCluster(t, 0)
		c.run("emit:a/1:first", "a/1")
		c.run("emit:a/1:second", "a/1")
		c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED, nil))
		require.Equal(t, []string{"effect_result 1", "effect_result 1"}, describeLeaves(c.settleAll()))
	})
	t.Run("the entity is locked", func(t *testing.T) {
		c, _ := newClusterWithIntent(t)
		c.submit(c.newCommand("put:a/1:applied:10", "a/1", "b/1"))
		require.Equal(t, []string{"effect_result 1"}, describeLeaves(c.settleAll()))
	})
}

func TestLeavesOfOneEntryWithEqualChangesHaveDifferentSalts(t *testing.T) {
	c := newTestCluster(t, 0)
	results := c.applyItems(0, makeCommandItem(c.newCommand("echo:x", "a/1")), makeCommandItem(c.newCommand("echo:x", "a/1")))
	first, second := c.readParsedLeaf(0, results[0].Record.Receipt.LeafIndex), c.readParsedLeaf(0, results[1].Record.Receipt.LeafIndex)
	require.NotEqual(t, first.Salt, second.Salt)
	require.NotEqual(t, first.RequestDigest, second.RequestDigest)
}
