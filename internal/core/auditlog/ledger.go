// Package auditlog holds a partition's audit tree, its change feed, and the entries that the archive does not have yet.
package auditlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/version"
)

// A Segment takes no further entry once it has MaxSegmentLeafCount leaves or maxSegmentEntryBytes of entries.
const (
	MaxSegmentLeafCount  = 8192
	maxSegmentEntryBytes = 4 << 20
)

// Segment is a part of the ledger: the entries after Mark.AfterIndex up to Mark.LastIndex.
type Segment struct {
	Partition group.ID
	// Epochs is the lineage when the Segment was read. The archive files it under the last.
	Epochs []*corepb.Epoch
	// FirstUnconfirmedEpoch is for the reader to set, to Table.FindFirstUnconfirmedEpoch.
	FirstUnconfirmedEpoch uint64
	// Mark is the item to propose once the archive has the Segment.
	Mark *corepb.ArchiveMark
	// Entries omits those without Data or Epoch, which change nothing.
	Entries        []group.Entry
	FirstLeafIndex uint64
	// Frontier is the tree's at FirstLeafIndex.
	Frontier [][]byte
	// Leaves is in the form that audit.SplitRun reads.
	Leaves []byte
	// ChangeBlocks are those of the entries during which the change feed was enabled.
	ChangeBlocks [][]byte
}

// IsFull is true for each Segment that a limit of its size has ended.
func (s *Segment) IsFull() bool {
	return s.Mark.TreeSize-s.FirstLeafIndex >= MaxSegmentLeafCount || s.Mark.ByteCount >= min(maxSegmentEntryBytes, maxSegmentChangeBytes)
}

// Ledger holds the audit tree, and the entries that the archive does not have yet. It writes Metadata.archive.
type Ledger struct {
	tree    *audit.Tree
	changes ChangeLog

	partition group.ID
	metadata  *corepb.Metadata
	buffers   *state.BufferSlot
	scratch   *Scratch
	store     *state.Store
	entry     *state.Entry
	lineage   *lineage.Lineage
}

// NewLedger returns a Ledger that has not read the store.
func NewLedger(base state.Base, history *lineage.Lineage) Ledger {
	return Ledger{
		partition: base.Partition, metadata: base.Metadata, buffers: base.Buffers, store: base.Store, entry: base.Entry, lineage: history,
	}
}

// Scratch is working memory. It is empty between entries.
type Scratch struct {
	changeEncoder feed.Encoder
	shared        sharedLeaf
}

// SetScratch replaces the working memory, between entries.
func (l *Ledger) SetScratch(scratch *Scratch) { l.scratch, l.changes.scratch = scratch, scratch }

// GetTree returns the audit tree, for reading.
func (l *Ledger) GetTree() *audit.Tree { return l.tree }

// GetChangeLog returns the records of the change feed.
func (l *Ledger) GetChangeLog() *ChangeLog { return &l.changes }

// LoadTree takes the store without checksums, which the keys of the ledger do not have.
func (l *Ledger) LoadTree(store kv.Store) (err error) {
	l.tree, err = audit.OpenTree(store, l.metadata.TreeSize)
	return err
}

// GetArchiveState returns how far the archive holds the ledger. The caller must not modify it.
func (l *Ledger) GetArchiveState() *wire.ArchiveState { return l.metadata.Archive }

// RecordEntry adds the current entry to the ledger. The store refers to encoded, which the log has too, instead of copying it.
func (l *Ledger) RecordEntry(suffix byte, encoded []byte) {
	kv.SetShared(l.store.Checksums.Store, l.buffers.BuildLedgerKey(l.entry.Index, suffix), encoded)
	l.metadata.Archive.BacklogBytes += uint64(len(encoded))
}

// RequireArchiving makes the current entry a reason to write a Segment. An entry with
// nothing but marks is none, or an idle partition would archive its own marks forever.
func (l *Ledger) RequireArchiving() {
	archive := l.metadata.Archive
	if !archive.HasBacklog() {
		archive.BacklogSinceUnixNanos = l.metadata.LogUnixNanos
	}
	archive.RequiredIndex = l.entry.Index
}

// CommitLeaves stores the leaves of the current entry.
func (l *Ledger) CommitLeaves() {
	if l.tree.Commit(); l.tree.GetSize() > l.metadata.TreeSize {
		l.metadata.Archive.BacklogBytes += uint64(len(l.tree.GetLastRun()))
		l.RequireArchiving()
	}
}

// ApplyArchiveMark deletes what the archive now has. A replica whose own tree
// differs from the archived one keeps its copy.
func (l *Ledger) ApplyArchiveMark(mark *corepb.ArchiveMark) {
	archive := l.metadata.Archive
	// An earlier item of this entry may have appended leaves, which are not stored yet.
	committedSize := l.metadata.TreeSize
	if mark.AfterIndex != archive.ArchivedIndex || mark.LastIndex >= l.entry.Index || mark.TreeSize > committedSize {
		return
	}
	root, err := l.tree.ReadRoot(mark.TreeSize)
	if err == nil && bytes.Equal(root, mark.AuditRoot) {
		l.store.DeleteRange(state.MakeLedgerKey(mark.AfterIndex+1, 0), state.MakeLedgerKey(mark.LastIndex+1, 0))
		l.changes.pruneBlocks()
		archive.ArchivedIndex, archive.ArchivedTreeSize = mark.LastIndex, mark.TreeSize
		archive.BacklogBytes -= mark.ByteCount
		archive.BacklogSinceUnixNanos = max(archive.BacklogSinceUnixNanos, mark.LastUnixNanos)
		err = l.tree.Prune(min(mark.TreeSize, committedSize-min(committedSize, mark.LocalLeafCount)))
	}
	if err != nil {
		l.store.RecordFault(err)
	}
}

// ReadSegment returns a copy of the oldest part of the ledger that is not
// archived. It requires GetArchiveState().HasBacklog(). Check Err afterwards.
func (l *Ledger) ReadSegment() (*Segment, error) {
	return l.ReadSegmentAfter(nil, l.entry.Index)
}

// ReadSegmentAfter is ReadSegment for the entries up to lastIndex that also follow written,
// which is nil or the mark of a segment that the archive has. There must be such an entry.
func (l *Ledger) ReadSegmentAfter(written *corepb.ArchiveMark, lastIndex uint64) (*Segment, error) {
	afterIndex, treeSize := l.metadata.Archive.ArchivedIndex, l.metadata.Archive.ArchivedTreeSize
	if written.GetLastIndex() > afterIndex {
		afterIndex, treeSize = written.LastIndex, written.TreeSize
	}
	segment := &Segment{
		Partition: l.partition, Epochs: l.lineage.ListEpochs(), FirstLeafIndex: treeSize,
		Mark: &corepb.ArchiveMark{AfterIndex: afterIndex, TreeSize: treeSize},
	}
	if l.readSegmentEntries(segment, lastIndex); len(segment.Entries) == 0 {
		return nil, fmt.Errorf("the ledger has no entry after index %d", afterIndex)
	}
	l.changes.readSegmentChanges(segment)
	l.readSegmentLeaves(segment)
	mark, last := segment.Mark, segment.Entries[len(segment.Entries)-1]
	mark.LastIndex, mark.ByteCount = last.Index, uint64(len(segment.Leaves))
	for _, entry := range segment.Entries {
		mark.ByteCount += uint64(len(entry.Data) + lineage.EncodeEpoch(entry.Epoch).SizeVT())
	}
	segment.trimChangeBlocks()
	lastItems := &corepb.Entry{}
	if err := lastItems.UnmarshalVTUnsafe(last.Data); err != nil {
		return nil, fmt.Errorf("decode ledger entry %d: %w", last.Index, err)
	}
	mark.LastUnixNanos = lastItems.UnixNanos
	var err error
	if segment.Frontier, err = l.tree.ReadFrontier(segment.FirstLeafIndex); err == nil {
		mark.AuditRoot, err = l.tree.ReadRoot(mark.TreeSize)
	}
	return segment, err
}

func (l *Ledger) readSegmentEntries(segment *Segment, lastIndex uint64) {
	byteCount := 0
	start, end := state.MakeLedgerKey(segment.Mark.AfterIndex+1, 0), state.MakeLedgerKey(lastIndex+1, 0)
	l.store.Scan(start, end, func(key, value []byte) bool {
		entry := group.Entry{Index: binary.BigEndian.Uint64(key[2:])}
		if key[len(key)-1] == state.LedgerItemsSuffix {
			entry.Data = bytes.Clone(value)
		} else {
			epoch := &corepb.Epoch{}
			l.store.DecodeRecord(key, value, epoch)
			entry.Epoch = lineage.DecodeEpoch(epoch)
		}
		segment.Entries = append(segment.Entries, entry)
		byteCount += len(value)
		return byteCount < maxSegmentEntryBytes
	})
}

// readSegmentLeaves drops the entries whose leaves do not fit.
func (l *Ledger) readSegmentLeaves(segment *Segment) {
	lastIndex := segment.Entries[len(segment.Entries)-1].Index
	// A backlog of few leaves, such as that of a deployment, has little but entries.
	const typicalLeafBytes = 256
	leafCount := l.metadata.TreeSize - segment.FirstLeafIndex
	segment.Leaves = make([]byte, 0, min(l.metadata.Archive.BacklogBytes/2, maxSegmentEntryBytes/2, 2*typicalLeafBytes*leafCount))
	l.tree.ScanRuns(segment.FirstLeafIndex, func(run []byte, treeSize uint64) bool {
		logIndex := audit.GetRunLogIndex(run)
		if logIndex > lastIndex {
			return false
		}
		segment.Leaves, segment.Mark.TreeSize = append(segment.Leaves, run...), treeSize
		if treeSize-segment.FirstLeafIndex >= MaxSegmentLeafCount {
			lastIndex = logIndex
		}
		return true
	})
	segment.Entries = slices.DeleteFunc(segment.Entries, func(entry group.Entry) bool {
		return entry.Index > lastIndex
	})
}

// RequireOutputArchiving ends each entry. An entry without items can still send a message, such as a due timer's, on
// which its receiver then depends. The first entry with output commit stands in for all earlier ones of that kind.
func (l *Ledger) RequireOutputArchiving() {
	if !version.OutputCommit.AppliesAt(l.metadata.Version) {
		return
	}
	archive, applied := l.metadata.Archive, &l.entry.Applied
	if archive.OutputCommitIndex == 0 {
		archive.OutputCommitIndex = l.entry.Index
	}
	if archive.OutputCommitIndex == l.entry.Index || len(applied.ChangedChannels) > 0 || applied.OutboxesChanged {
		l.RequireArchiving()
	}
}

// ReadRootAfter returns the audit root after the applied entry at index, which must not precede the archived index.
func (l *Ledger) ReadRootAfter(index uint64) ([]byte, error) {
	treeSize := l.metadata.Archive.ArchivedTreeSize
	l.tree.ScanRuns(treeSize, func(run []byte, sizeAfterRun uint64) bool {
		if audit.GetRunLogIndex(run) > index {
			return false
		}
		treeSize = sizeAfterRun
		return true
	})
	return l.tree.ReadRoot(treeSize)
}
