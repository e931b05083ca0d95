package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/scrub"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (c *testCluster) applyFeedAction(action wire.EffectAction) {
	operation := &wire.EffectOperation{OperationId: c.makeID(), Action: action}
	results := c.applyItems(0, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})
	require.NotNil(c.t, results[0].Record)
}

func TestPartitionOpensAfterDisablingAFeedThatWasNeverEnabled(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Second, version.Third} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.run("add:a/1:a", "a/1")
		c.applyFeedAction(wire.EffectAction_EFFECT_ACTION_DISABLE_FEED)
		// The scrub adds a second header, as it does in the second release, whose output digests must match.
		for headerCount := 1; headerCount <= 2; headerCount++ {
			require.Len(t, c.partitions[0].store.Get([]byte{state.FeedStateKey}), headerCount*state.ChecksumHeaderBytes)
			c.reopen(0)
			for range scrub.ScrubBounds {
				c.applyItems(0, &corepb.Item{Operation: &corepb.Item_ScrubStep{ScrubStep: &corepb.ScrubStep{}}})
			}
		}
		require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
		c.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
		require.True(t, c.partitions[0].GetChangeLog().GetState().IsEnabled)
		c.requireReplayMatches()
	}
}

func TestEmptyRecordWithAWrongChecksumIsCorrupt(t *testing.T) {
	c := newTestCluster(t, 0)
	store := c.partitions[0].store
	store.Set([]byte{state.FeedStateKey}, []byte{state.ChecksumMarker, 1, 2, 3, 4})
	_, err := Open(Config{Placement: &c.placement, Store: store, Loader: coretest.Loader{}}, 2)
	require.ErrorIs(t, err, state.ErrCorruptValue)
}
