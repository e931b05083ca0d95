package backup

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// EntryReader is the part of ledger.Archive that a worker uses.
type EntryReader interface {
	ReadEntries(ctx context.Context, partition group.ID, epoch uint64, after ledger.Position) iter.Seq2[*ledger.Entry, error]
}

// History is the sequence of entries after one partition's snapshot: those of the backup, and then those of the archive.
type History struct {
	*backuppb.History
	Partition group.ID
	// Recorded are the backup's entries. Some may lack their Data, which ListEntries reads.
	Recorded []*backuppb.Entry
	omitted  omittedData
}

// HistoryEntry is an entry of the backup or of the archive.
type HistoryEntry struct {
	group.Entry
	// Exactly one of Recorded and Archived is set.
	Recorded *backuppb.Position
	Archived *ledger.Entry
	Decoded  corepb.Entry
}

func (e *HistoryEntry) getUnixNanos() int64 {
	if e.Epoch != nil {
		return e.Epoch.UnixNanos
	}
	return e.Decoded.UnixNanos
}

func (e *HistoryEntry) getTreeSize() uint64 {
	if e.Archived != nil {
		return e.Archived.TreeSize
	}
	return e.Recorded.TreeSize
}

// ListEntries yields the entries after a position of the history, and then at most one error. archive may be nil.
func (h *History) ListEntries(ctx context.Context, archive EntryReader, after ledger.Position) iter.Seq2[*HistoryEntry, error] {
	return func(yield func(*HistoryEntry, error) bool) {
		yieldDecoded := func(entry *HistoryEntry) bool {
			if err := entry.Decoded.UnmarshalVTUnsafe(entry.Data); err != nil {
				yield(nil, fmt.Errorf("decode entry %d: %w", entry.Index, err))
				return false
			}
			return yield(entry, nil)
		}
		reader := dataReader{omittedData: &h.omitted}
		for _, entry := range h.Recorded {
			if position := entry.Position; position.Index > after.Index && position.Index <= h.LastBackupIndex {
				after = ledger.Position{Index: position.Index, TreeSize: position.TreeSize}
				data, err := reader.readData(ctx, entry)
				if err != nil {
					yield(nil, err)
					return
				}
				if !yieldDecoded(&HistoryEntry{Entry: convertEntry(&backuppb.Entry{Position: position, Epoch: entry.Epoch, Data: data}), Recorded: position}) {
					return
				}
			}
		}
		if h.ArchiveEpoch == 0 || archive == nil {
			return
		}
		for entry, err := range archive.ReadEntries(ctx, h.Partition, h.ArchiveEpoch, after) {
			if err != nil {
				yield(nil, fmt.Errorf("%w: %w", ErrArchive, err))
				return
			}
			if h.ArchiveEndIndex != 0 && entry.Index >= h.ArchiveEndIndex || !yieldDecoded(&HistoryEntry{Entry: entry.Entry, Archived: entry}) {
				return
			}
		}
	}
}

// IsExcluded reports whether the cut must end before entry, whatever its causes. epochID is that of the entry before it.
func (h *History) IsExcluded(entry *HistoryEntry, epochID uint64) bool {
	return entry.Archived != nil && h.ExcludesArchive || entry.getUnixNanos() > h.UntilUnixNanos || !h.wasEntryKept(entry, epochID)
}

// wasEntryKept is false if an earlier restore has discarded entry.
func (h *History) wasEntryKept(entry *HistoryEntry, epochID uint64) bool {
	if entry.Epoch != nil {
		epochID = entry.Epoch.ID
	}
	return h.wasKept(epochID, entry.Index)
}

// wasKept reports whether the kept epochs permit the entry at index, which belongs to epochID.
func (h *History) wasKept(epochID, index uint64) bool {
	return !h.HasKeptEpochs || slices.ContainsFunc(h.KeptEpochs, func(kept *backuppb.KeptEpoch) bool {
		return kept.Epoch == epochID && index <= kept.LastLogIndex
	})
}

func convertEntry(source *backuppb.Entry) group.Entry {
	entry := group.Entry{Index: source.Position.Index, Term: source.Position.Term}
	if len(source.Data) > 0 {
		entry.Data = source.Data
	}
	if epoch := source.Epoch; epoch != nil {
		entry.Epoch = &group.Epoch{ID: epoch.Id, FirstIndex: entry.Index, UnixNanos: epoch.UnixNanos, Genesis: epoch.Genesis, Forced: epoch.Forced}
	}
	return entry
}
