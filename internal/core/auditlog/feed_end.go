package auditlog

// The end of a partition's change feed: its position, and the records that may still have to precede it.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
)

// GetEndPosition names the entry of the last leaf, so that the loss of later entries without leaves keeps the position
// valid. It requires GetState().IsEnabled. Check Err afterwards.
func (c *ChangeLog) GetEndPosition() *wire.FeedPosition {
	treeSize := c.metadata.TreeSize
	if c.state.Start.LeafIndex == treeSize {
		return c.state.Start.CloneVT()
	}
	// If the last block is pruned, the last archived entry follows it, and a restore keeps that entry too.
	logIndex := c.metadata.Archive.ArchivedIndex
	position := &wire.FeedPosition{
		Epoch: c.lineage.GetEpoch(), Term: c.lineage.FindTerm(logIndex), LogIndex: logIndex, LeafIndex: treeSize,
	}
	c.ScanBlocks(treeSize-1, func(header feed.BlockHeader, _ []byte) bool {
		position.Term, position.LogIndex = header.Term, header.LogIndex
		return false
	})
	return position
}
