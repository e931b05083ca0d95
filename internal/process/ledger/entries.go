package ledger

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/transparency-dev/merkle/compact"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

// ErrGap means that the archive lacks entries that it once had.
var ErrGap = errors.New("the archive has a gap")

// errStopped ends the iteration of ReadEntries at the caller's request.
var errStopped = errors.New("stopped")

// Position is the end of a log entry: its index, and the tree's size there.
type Position struct{ Index, TreeSize uint64 }

// Entry is an archived log entry. Its Term is not recorded.
type Entry struct {
	group.Entry
	// Leaves are the encoded leaves that the entry appended, and TreeSize is the size after them.
	Leaves   [][]byte
	TreeSize uint64
	// AuditRoot is the root after the entry if a segment ends there or ReadEntries begins there, and otherwise nil.
	// The first one shows whether the caller's state is in this history, which its Position does not.
	AuditRoot []byte
}

// ReadEntries yields the archived entries after a position, in order, and then
// at most one error. It follows the lineage of epochID or, if that is 0, the current
// one. Entries that change nothing are not archived, so indexes may skip.
func (a *Archive) ReadEntries(ctx context.Context, partition group.ID, epochID uint64, after Position) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		lineage, err := a.ReadLineage(ctx, partition, epochID)
		if err == nil {
			err = (&entryReader{archive: a, partition: partition, position: after, yield: yield}).readLineage(ctx, lineage)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

type entryReader struct {
	archive   *Archive
	partition group.ID
	// position is the end of the last entry that was yielded or skipped.
	position Position
	// yield is nil to check only the segments' names, and only then may acceptedGaps hold the last indexes of gaps.
	yield        func(*Entry, error) bool
	acceptedGaps []uint64
	hasYielded   bool
}

func (r *entryReader) readLineage(ctx context.Context, lineage *Lineage) error {
	for index, epoch := range lineage.Epochs {
		// What the parent has archived beyond its successor's ArchivedIndex may have been discarded.
		requiredIndex, endIndex := lineage.LastIndex, uint64(math.MaxUint64)
		if index+1 < len(lineage.Epochs) {
			requiredIndex = lineage.Epochs[index+1].ArchivedIndex
			endIndex = requiredIndex + 1
		}
		if r.position.Index+1 >= endIndex {
			continue
		}
		if err := r.readEpoch(ctx, getEpochPrefix(r.partition, epoch.Id), endIndex); err != nil {
			return err
		}
		// An accepted gap may end in a later epoch, whose own check then decides.
		mayEndLater := index+1 < len(lineage.Epochs) && len(r.acceptedGaps) > 0
		if err := r.skipGap(requiredIndex); err != nil && !mayEndLater {
			return err
		}
	}
	return r.readInheritedEntries(ctx, lineage)
}

// skipGap requires the position to have reached index, unless the gap up to there is accepted.
func (r *entryReader) skipGap(index uint64) error {
	if index > r.position.Index && !slices.Contains(r.acceptedGaps, index) {
		return fmt.Errorf("%w: partition %d lacks the entries from index %d to %d",
			ErrGap, r.partition, r.position.Index+1, index)
	}
	r.position.Index = max(r.position.Index, index)
	return nil
}

func (r *entryReader) readEpoch(ctx context.Context, epochPrefix string, endIndex uint64) error {
	locations := r.archive.scanSegmentsAfter(ctx, epochPrefix, r.position, endIndex)
	if r.yield == nil {
		for location, err := range locations {
			if err != nil {
				return err
			} else if err := r.skipGap(location.afterIndex); err != nil {
				return err
			}
			r.position.Index = min(location.lastIndex, endIndex-1)
		}
		return nil
	}
	for segment, err := range r.archive.loadSegments(ctx, locations) {
		if err == nil {
			err = r.skipGap(segment.afterIndex)
		}
		if err == nil {
			err = r.yieldEntries(segment, endIndex)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *entryReader) yieldEntries(segment loadedSegment, endIndex uint64) (err error) {
	for index, entry := range segment.entries {
		if entry.Index <= r.position.Index || entry.Index >= endIndex {
			continue
		}
		if begin := entry.TreeSize - uint64(len(entry.Leaves)); begin != r.position.TreeSize {
			return fmt.Errorf("%w: entry %d of partition %d begins at tree size %d, expected %d", ErrGap, entry.Index, r.partition, begin, r.position.TreeSize)
		}
		if !r.hasYielded && entry.AuditRoot == nil {
			if entry.AuditRoot, err = segment.computeRoot(segment.entries[:index+1]); err != nil {
				return fmt.Errorf("segment %s: %w", segment.name, err)
			}
		}
		r.hasYielded = true
		if r.position = (Position{entry.Index, entry.TreeSize}); !r.yield(entry, nil) {
			return errStopped
		}
	}
	return nil
}

// computeRoot returns the root after firstEntries, which are a prefix of the segment's.
func (s *segmentReader) computeRoot(firstEntries []*Entry) ([]byte, error) {
	var leaves [][]byte
	for _, entry := range firstEntries {
		leaves = append(leaves, entry.Leaves...)
	}
	frontier := append([][]byte{}, s.header.Frontier...) // HashLeaves checks its length unless it is nil.
	return audit.HashLeaves(s.beginLeaf, frontier, leaves, func(compact.NodeID, []byte) {})
}

func (s *segmentReader) readEntries(ctx context.Context) ([]*Entry, error) {
	var leaves [][]byte
	blockIndex := 1
	for ; s.beginLeaf+uint64(len(leaves)) < s.endLeaf; blockIndex++ {
		block, err := s.readLeafBlock(ctx, s.beginLeaf+uint64(len(leaves)))
		if err != nil {
			return nil, err
		}
		leaves = append(leaves, block...)
	}
	list := &ledgerpb.EntryList{}
	if err := s.decodeBlock(ctx, blockIndex, list); err != nil {
		return nil, err
	}
	// Nothing here needs the feed, but a reader of whole segments must find damage in any block.
	for listIndex := range s.header.ChangeListEnds {
		if _, err := s.object.ReadBlock(ctx, blockIndex+1+listIndex); err != nil {
			return nil, err
		}
	}
	entries, treeSize := make([]*Entry, len(list.Entries)), s.beginLeaf
	for index, record := range list.Entries {
		leafCount := 0
		for leafCount < len(leaves) && audit.GetLogIndex(leaves[leafCount]) == record.Index {
			leafCount++
		}
		treeSize += uint64(leafCount)
		entries[index] = &Entry{
			Entry:  group.Entry{Index: record.Index, Data: record.Data, Epoch: lineage.DecodeEpoch(record.Epoch)},
			Leaves: leaves[:leafCount], TreeSize: treeSize,
		}
		leaves = leaves[leafCount:]
	}
	if len(entries) == 0 || entries[len(entries)-1].Index != s.lastIndex || len(leaves) > 0 {
		return nil, fmt.Errorf("the entries of %s do not match its name and its leaves", s.name)
	}
	entries[len(entries)-1].AuditRoot = s.header.AuditRoot
	return entries, nil
}
