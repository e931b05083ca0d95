package ledger

// An epoch archives again whatever its ancestors had written without logging the mark. Those entries may have
// paid, so until its segments have caught up with them, a reader takes the rest from an ancestor's.

import (
	"context"
	"reflect"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// readInheritedEntries follows the segments of the last epoch of lineage.
func (r *entryReader) readInheritedEntries(ctx context.Context, lineage *Lineage) error {
	epochs := lineage.Epochs
	if r.yield == nil || r.position.Index+1 >= epochs[len(epochs)-1].FirstIndex {
		return nil
	}
	ownPrefix := getEpochPrefix(r.partition, lineage.GetEpochID())
	last, err := r.archive.findLastSegment(ctx, ownPrefix)
	if err != nil || last.lastIndex == 0 {
		return err
	}
	lastEntry, err := r.archive.readEntry(ctx, last, last.lastIndex)
	if err != nil {
		return err
	}
	// Each ancestor's segments begin no later than the epoch's, so the one that reaches furthest suffices.
	bestPrefix, bestIndex := "", r.position.Index
	for index, ancestor := range epochs[:len(epochs)-1] {
		prefix := getEpochPrefix(r.partition, ancestor.Id)
		end, err := r.archive.findLastSegment(ctx, prefix)
		keptIndex, isSameHistory := min(end.lastIndex, epochs[index+1].FirstIndex-1), false
		if err == nil && keptIndex > bestIndex {
			isSameHistory, err = r.archive.containsEntry(ctx, prefix, last.beginLeaf, lastEntry)
		}
		if err != nil {
			return err
		} else if isSameHistory {
			bestPrefix, bestIndex = prefix, keptIndex
		}
	}
	if bestPrefix == "" {
		return nil
	}
	return r.readEpoch(ctx, bestPrefix, bestIndex+1)
}

// containsEntry reports whether an epoch has archived expected, which follows minLeafIndex.
// It has another entry at that index if a cold start has adopted the uncommitted entries of an old disk.
func (a *Archive) containsEntry(ctx context.Context, epochPrefix string, minLeafIndex uint64, expected *group.Entry) (bool, error) {
	for extent, err := range a.scanSegmentsAfter(ctx, epochPrefix, Position{expected.Index - 1, minLeafIndex}, expected.Index+1) {
		if err != nil {
			return false, err
		}
		if extent.afterIndex < expected.Index && expected.Index <= extent.lastIndex {
			actual, err := a.readEntry(ctx, extent, expected.Index)
			return reflect.DeepEqual(actual, expected), err
		}
	}
	return false, nil
}
