package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func (p *testPartition) applyFeedAction(action wire.EffectAction) {
	operation := &wire.EffectOperation{OperationId: coretest.MakeID(p.unixNanos, rand.Uint64()), Action: action}
	p.applyItems(&corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})
}

func newPartitionWithFeed(t *testing.T) *testPartition {
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	p.applyEntry(group.Entry{Data: wire.Marshal(&corepb.Entry{Version: version.Second})})
	p.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
	return p
}

func (p *testPartition) listLocalBlocks(leafIndex uint64) (blocks [][]byte) {
	p.GetChangeLog().ScanBlocks(leafIndex, func(_ feed.BlockHeader, block []byte) bool {
		blocks = append(blocks, append([]byte(nil), block...))
		return true
	})
	return blocks
}

// listAllBlocks reads the archive where the local blocks have been deleted.
func (p *testPartition) listAllBlocks() (blocks [][]byte) {
	state := p.GetChangeLog().GetState()
	leafIndex := state.Start.LeafIndex
	for leafIndex < state.PrunedTreeSize {
		fetched, err := p.archive.FetchChanges(p.Context(), 0, p.GetLineage().ListEpochs(), leafIndex, state.PrunedTreeSize)
		require.NoError(p, err)
		blocks, leafIndex = append(blocks, fetched...), feed.GetHeader(fetched[len(fetched)-1]).EndLeafIndex
	}
	return append(blocks, p.listLocalBlocks(leafIndex)...)
}

// pruneAllBlocks archives twice, since the newest segment stays local.
func (p *testPartition) pruneAllBlocks() {
	for range 2 {
		p.applyItems(&corepb.Item{Operation: &corepb.Item_Query{Query: coretest.NewQuery("get:a/1:a", "a/1")}})
		p.archiveBacklog(0)
	}
	require.Empty(p, p.listLocalBlocks(0))
}

func TestArchiveReturnsTheBlocksOfSmallAndLargeEntries(t *testing.T) {
	p := newPartitionWithFeed(t)
	for _, commandCount := range []int{1, 40, 3, 40} {
		var items []*corepb.Item
		for index := range commandCount {
			command := coretest.NewCommand(coretest.MakeID(p.unixNanos, rand.Uint64()), fmt.Sprintf("fill:a/1:%d:150000", index), "a/1")
			items = append(items, &corepb.Item{Operation: &corepb.Item_Command{Command: command}})
		}
		p.applyItems(items...)
		p.runCommands(5000)
	}
	expected := p.listAllBlocks()
	p.pruneAllBlocks()
	require.Equal(t, expected, p.listAllBlocks())
	require.Less(t, p.GetLedger().GetArchiveState().BacklogBytes, uint64(1000))
	_, err := p.archive.FetchChanges(t.Context(), 0, p.GetLineage().ListEpochs(), 0, 1)
	require.ErrorIs(t, err, ledger.ErrGap)

	p.runCommands(10)
	p.applyFeedAction(wire.EffectAction_EFFECT_ACTION_DISABLE_FEED)
	p.pruneAllBlocks()
}

func TestArchivedFeedOmitsWhatAColdStartHasDiscarded(t *testing.T) {
	lost := newPartitionWithFeed(t)
	lost.runCommands(5)
	firstMark := lost.writeSegment()
	lost.runCommands(5)
	kept := lost.clonePartition()
	lost.runCommands(7)
	// This segment overlaps the kept history's second, and precedes it in a listing.
	lost.writeSegment()
	kept.applyMark(firstMark)
	kept.archiveBacklog(0)
	kept.beginEpoch(2)
	kept.runCommands(20)
	expected := kept.listAllBlocks()
	kept.pruneAllBlocks()
	require.Equal(t, expected, kept.listAllBlocks())
}
