package core

// The end of a partition's change feed: its position, and the records that may still have to precede it.

import (
	"slices"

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

// ParticipantHolds are holds of commands that may have been acknowledged already.
type ParticipantHolds struct{ ids []attemptID }

// ListParticipantHolds returns the current ones.
func (t *HoldTable) ListParticipantHolds() *ParticipantHolds {
	holds := &ParticipantHolds{}
	for id, held := range t.byAttempt {
		// A route without another partition is that of a change to the reference tables, which is acknowledged after its hold.
		attempt := held.Attempt
		if id.home != t.partition && len(attempt.Command.Id) > 0 || attempt.HomeSequence != 0 && len(attempt.Route) > 1 {
			holds.ids = append(holds.ids, id)
		}
	}
	return holds
}

// HaveEnded reports whether table has none of the holds.
func (h *ParticipantHolds) HaveEnded(table *HoldTable) bool {
	return !slices.ContainsFunc(h.ids, func(id attemptID) bool { return table.byAttempt[id] != nil })
}
