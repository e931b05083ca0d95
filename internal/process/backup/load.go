package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var stepLoadChanges = probe.NewStep("backup.load_changes")

// GroupLoader replaces an offline state with a group's snapshot, one part at a time.
type GroupLoader struct {
	state   *storage.State
	reader  partReader
	install *storage.Install
	// changes is set while the changes of an incremental backup are being loaded.
	changes *storage.ChangeLoader
	// LoadedByteCount counts the parts so far, before compression.
	LoadedByteCount uint64
}

// NewGroupLoader returns a GroupLoader, which the caller must close.
func NewGroupLoader(store ObjectStore, chain Chain, id group.ID, state *storage.State) *GroupLoader {
	return &GroupLoader{state: state, reader: partReader{store: store, remaining: chain.listParts(id)}, install: state.BeginInstall()}
}

// LoadPart loads the next part. Reads of later ones go on until ctx ends.
func (l *GroupLoader) LoadPart(ctx context.Context) (isComplete bool, err error) {
	reference, part, err := l.reader.readNext(ctx)
	if err != nil {
		return false, err
	}
	l.LoadedByteCount += uint64(part.SizeVT())
	if reference.group.Base == nil {
		err = l.loadImagePart(reference, part)
	} else {
		err = l.loadChangePart(reference, part)
	}
	if err != nil {
		return false, fmt.Errorf("object %s: %w", reference.getName(), err)
	}
	return len(l.reader.remaining) == 0, l.state.Err()
}

func (l *GroupLoader) loadImagePart(reference partReference, part *backuppb.Part) error {
	for _, block := range part.Blocks {
		if len(block.StateChunk) > 0 {
			if err := l.install.WriteChunk(block.StateChunk); err != nil {
				return err
			}
		}
	}
	if !reference.isLast() {
		return nil
	}
	if !l.install.IsComplete() {
		return errors.New("the parts end before the last row")
	}
	if expected := reference.group.RowHash; expected != nil && l.install.GetRowHash() != *expected {
		return fmt.Errorf("the rows have hash %016x, expected %016x", l.install.GetRowHash(), *expected)
	}
	l.state.FinishInstall(l.install, convertPosition(reference.group.Snapshot), nil)
	return nil
}

func (l *GroupLoader) loadChangePart(reference partReference, part *backuppb.Part) error {
	if reference.index == 0 {
		stepLoadChanges.Record()
		l.changes = l.state.BeginChanges()
	}
	for _, block := range part.Blocks {
		if len(block.ChangeChunk) > 0 {
			if err := l.changes.WriteChunk(block.ChangeChunk); err != nil {
				return err
			}
		}
	}
	if !reference.isLast() {
		return nil
	}
	return l.changes.Finish(convertPosition(reference.group.Snapshot), reference.group.GetRowHash())
}

// Close deletes the rows of an unfinished image.
func (l *GroupLoader) Close() { l.install.Abort() }

func convertPosition(position *backuppb.Position) storage.Position {
	return storage.Position{Index: position.GetIndex(), Term: position.GetTerm()}
}

// LoadGroup verifies a group's snapshot in a backup, loads it into an offline state, and returns its position.
func LoadGroup(ctx context.Context, store ObjectStore, manifest *Manifest, id group.ID, state *storage.State) (*backuppb.Position, error) {
	if manifest.GetGroup(id) == nil {
		return nil, fmt.Errorf("backup %s has no %s", manifest.Name, formatGroup(id))
	}
	chain, err := ReadChain(ctx, store, manifest)
	if err != nil {
		return nil, err
	}
	return manifest.GetGroup(id).Snapshot, loadChain(ctx, store, chain, id, state)
}

func loadChain(ctx context.Context, store ObjectStore, chain Chain, id group.ID, state *storage.State) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loader := NewGroupLoader(store, chain, id, state)
	defer loader.Close()
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = loader.LoadPart(ctx)
	}
	return err
}
