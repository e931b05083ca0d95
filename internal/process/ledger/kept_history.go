package ledger

// An index below a fork does not show that an archived entry is kept: an old disk may hold a deposed
// leader's uncommitted entry there. Only the kept epoch's own copy does, which it archives first.

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// keptHistory compares the entries of other lineages with those of the lineage that has epochs.
type keptHistory struct {
	archive   *Archive
	partition group.ID
	epochs    []*corepb.Epoch
	// entries are those of the segment that was read last, which has extent under epochPrefix.
	epochPrefix string
	extent      segmentRange
	entries     []*Entry
}

// containsEntry takes an entry after fork.ArchivedIndex. It fails until the kept history is archived up to entry.Index.
func (h *keptHistory) containsEntry(ctx context.Context, fork *corepb.Epoch, entry *Entry) (bool, error) {
	if entry.Index >= fork.FirstIndex {
		return false, nil
	}
	epochPrefix := findEpochPrefix(h.partition, h.epochs, entry.Index)
	if epochPrefix != h.epochPrefix || entry.Index <= h.extent.afterIndex || entry.Index > h.extent.lastIndex {
		if err := h.loadSegment(ctx, fork, epochPrefix, entry.Index); err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(h.entries, func(kept *Entry) bool { return kept.Index == entry.Index && bytes.Equal(kept.Data, entry.Data) }), nil
}

// loadSegment reads the first segment that reaches index. It leaves no entries if the archive has lost that one.
func (h *keptHistory) loadSegment(ctx context.Context, fork *corepb.Epoch, epochPrefix string, index uint64) error {
	h.epochPrefix, h.entries = "", nil
	for extent, err := range h.archive.scanSegmentsAfter(ctx, epochPrefix, Position{index - 1, fork.ArchivedTreeSize}, math.MaxUint64) {
		if err != nil {
			return err
		}
		segment, err := h.archive.loadSegment(ctx, extent)
		if err == nil {
			h.epochPrefix, h.extent, h.entries = epochPrefix, extent.segmentRange, segment.entries
		}
		return err
	}
	if epochPrefix == getEpochPrefix(h.partition, h.epochs[len(h.epochs)-1].Id) {
		return fmt.Errorf("partition %d has not archived index %d yet", h.partition, index)
	}
	return nil
}
