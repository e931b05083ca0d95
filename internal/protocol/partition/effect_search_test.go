package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func (g *testGroup) findDecidedLeaf(receipt *wire.Receipt) *wire.DecidedLeaf {
	search := &wire.DecidedLeafRequest{CommandId: receipt.CommandId, Decider: receipt.Partition, DeciderLeafIndex: receipt.LeafIndex}
	return g.getLeader().call(&wire.Request{Operation: &wire.Request_FindDecidedLeaf{FindDecidedLeaf: search}}).GetDecidedLeaf()
}

func (g *testGroup) traceEffects(leafIndex uint64) *wire.EffectTrace {
	trace := &wire.TraceEffectsRequest{LeafIndex: leafIndex}
	return g.getLeader().call(&wire.Request{Operation: &wire.Request_TraceEffects{TraceEffects: trace}}).GetEffectTrace()
}

func (g *testGroup) findEffectKey(leafIndex uint64, keyPrefix string) *wire.Response {
	lookup := &wire.EffectKeyRequest{LeafIndex: leafIndex, KeyPrefix: keyPrefix}
	return g.getLeader().call(&wire.Request{Operation: &wire.Request_FindEffectKey{FindEffectKey: lookup}})
}

func TestReceiptLeadsToTheIntentsOfEveryPartitionOfTheRoute(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for range 1500 { // More leaves than one step scans.
		c.call(c.newCommand("add:a/2:a", "a/2"))
	}
	c.RunFor(5 * time.Second)
	receipt := c.call(c.newCommand("emit:a/1:x emit:b/1:x emit:c/1:x", "a/1", "b/1", "c/1")).Receipt
	single := c.call(c.newCommand("add:a/2:a", "a/2")).Receipt
	c.RunFor(5 * time.Second)
	for partition, g := range c.groups {
		leafIndex := &receipt.LeafIndex
		if uint32(partition) != receipt.Partition {
			leafIndex = g.findDecidedLeaf(receipt).LeafIndex
		}
		require.NotNil(t, leafIndex, "partition %d", partition)
		require.Len(t, g.traceEffects(*leafIndex).Results, 1, "partition %d", partition)

		absent := g.findDecidedLeaf(single)
		require.Nil(t, absent.LeafIndex)
		require.Equal(t, []any{false, absent.TreeSize}, []any{absent.IsPending, absent.NextLeafIndex})
	}
}

func TestShareIsPendingUntilTheOutcomeArrives(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.call(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.blockMessagesTo(0)
	command := c.newCommand("emit:a/2:x add:b/2:a", "a/2", "b/2")
	c.start(command)
	c.RunFor(100 * time.Millisecond)
	require.True(t, c.groups[0].findDecidedLeaf(&wire.Receipt{CommandId: command.GetCommand().Id, Partition: 1}).IsPending)
}

func TestKeyOfACompletedIntentIsReadFromItsEntry(t *testing.T) {
	archived := newArchivedCluster(t)
	for _, c := range []*testCluster{newTestCluster(t, 1, 1, 1), archived.testCluster} {
		g := c.groups[0]
		c.operateOutbox(wire.EffectAction_EFFECT_ACTION_PAUSE)
		leafIndex := c.call(c.newCommand("emit:a/1:x emit:a/1:y", "a/1")).Receipt.LeafIndex
		intents := g.traceEffects(leafIndex).Intents
		c.operateOutbox(wire.EffectAction_EFFECT_ACTION_RESUME)
		c.RunFor(20 * time.Second)
		c.call(c.newCommand("add:a/1:a", "a/1")) // The archive then has the result's leaf too.
		c.RunFor(20 * time.Second)
		trace := g.traceEffects(leafIndex)
		require.Empty(t, trace.Intents)
		shared, own := trace.Results[0], trace.Results[1]
		require.Equal(t, intents[0].Key, g.findEffectKey(shared.LeafIndex, shared.KeyPrefix).GetEffectKey())
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, g.findEffectKey(shared.LeafIndex, "").Code)
		require.Equal(t, intents[1].Key, g.findEffectKey(own.LeafIndex, "").GetEffectKey())
		require.Equal(t, wire.Code_CODE_NOT_FOUND, g.findEffectKey(leafIndex, "").Code)
		require.Equal(t, wire.Code_CODE_NOT_FOUND, g.findEffectKey(trace.TreeSize, "").Code)
	}
	require.False(t, archived.group.getLeader().machine.GetLedger().GetArchiveState().HasBacklog())
}
