package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

// readAheadPartCount parts of a group are downloaded, decrypted and checked while one is loaded.
const readAheadPartCount = 3

// partReference names one stored part.
type partReference struct {
	backupName string
	group      *backuppb.GroupManifest
	index      int
}

func (r partReference) getName() string {
	return export.MakePartName(r.backupName, r.group.Group, r.index)
}

func (r partReference) isLast() bool { return r.index == len(r.group.PartHashes)-1 }

// readPart checks the part against its manifest.
func (r partReference) readPart(ctx context.Context, store ObjectStore) (*backuppb.Part, error) {
	encoded, err := store.Read(ctx, r.getName())
	if err != nil {
		return nil, err
	}
	if actualHash, expectedHash := sha256.Sum256(encoded), r.group.PartHashes[r.index]; !bytes.Equal(actualHash[:], expectedHash) {
		return nil, fmt.Errorf("object %s has SHA-256 %x, expected %x", r.getName(), actualHash, expectedHash)
	}
	part := &backuppb.Part{}
	if err := part.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("object %s: %w", r.getName(), err)
	}
	return part, nil
}

// partReader returns parts in order. Over a synchronous store it starts no goroutine.
type partReader struct {
	store ObjectStore
	// remaining begins with the parts whose reads have started.
	remaining []partReference
	started   []chan partResult
}

type partResult struct {
	part *backuppb.Part
	err  error
}

// readNext requires a remaining part. The reads that it starts end with ctx.
func (r *partReader) readNext(ctx context.Context) (partReference, *backuppb.Part, error) {
	next := r.remaining[0]
	if r.store.IsSynchronous() {
		r.remaining = r.remaining[1:]
		part, err := next.readPart(ctx, r.store)
		return next, part, err
	}
	for len(r.started) < min(len(r.remaining), 1+readAheadPartCount) {
		reference, result := r.remaining[len(r.started)], make(chan partResult, 1)
		r.started = append(r.started, result)
		go func() {
			part, err := reference.readPart(ctx, r.store)
			result <- partResult{part, err}
		}()
	}
	result := <-r.started[0]
	r.remaining, r.started = r.remaining[1:], r.started[1:]
	return next, result.part, result.err
}

// ReadRecordedEntries returns the entries that a backup has after a group's snapshot. They end its last parts.
func ReadRecordedEntries(ctx context.Context, store ObjectStore, manifest *Manifest, id group.ID) ([]*backuppb.Entry, error) {
	return readEntries(ctx, store, manifest, id, func(partReference, *backuppb.Entry) {})
}

// readEntries is ReadRecordedEntries. It first passes each entry, last first, to trimEntry, which may change it.
func readEntries(ctx context.Context, store ObjectStore, manifest *Manifest, id group.ID, trimEntry func(partReference, *backuppb.Entry)) ([]*backuppb.Entry, error) {
	described := manifest.GetStart(id)
	var entries []*backuppb.Entry
	for index := len(described.PartHashes) - 1; index >= 0 && described.Snapshot.Index+uint64(len(entries)) < described.End.Index; index-- {
		reference := partReference{manifest.Name, described, index}
		part, err := reference.readPart(ctx, store)
		if err != nil {
			return nil, err
		}
		for _, block := range slices.Backward(part.Blocks) {
			for _, entry := range slices.Backward(block.Entries) {
				trimEntry(reference, entry)
				entries = append(entries, entry.CloneVT()) // The copy releases the part's rows.
			}
		}
	}
	slices.Reverse(entries)
	return entries, checkEntryIndexes(entries, described)
}

func checkEntryIndexes(entries []*backuppb.Entry, described *backuppb.GroupManifest) error {
	for offset, entry := range entries {
		if expectedIndex := described.Snapshot.Index + uint64(offset) + 1; entry.Position.GetIndex() != expectedIndex {
			return fmt.Errorf("an entry has index %d, expected %d", entry.Position.GetIndex(), expectedIndex)
		}
	}
	if lastIndex := described.Snapshot.Index + uint64(len(entries)); lastIndex != described.End.Index {
		return fmt.Errorf("its entries end at index %d, expected %d", lastIndex, described.End.Index)
	}
	return nil
}
