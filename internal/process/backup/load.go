package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// loadedGroup is a group's state in the scratch store, and the backup's entries that follow its snapshot.
type loadedGroup struct {
	id       group.ID
	manifest *backuppb.GroupManifest
	state    *storage.State
	entries  []*backuppb.Entry
}

// load checks every part against the manifest, and installs the snapshot.
func (g *loadedGroup) load(ctx context.Context, store ObjectStore, backupName string) error {
	install := g.state.BeginInstall()
	defer install.Abort()
	for index, expectedHash := range g.manifest.PartHashes {
		name := makePartName(backupName, g.manifest.Group, index)
		encoded, err := store.Read(ctx, name)
		if err != nil {
			return err
		}
		if actualHash := sha256.Sum256(encoded); !bytes.Equal(actualHash[:], expectedHash) {
			return fmt.Errorf("object %s has SHA-256 %x, expected %x", name, actualHash, expectedHash)
		}
		if err := g.loadPart(install, encoded); err != nil {
			return fmt.Errorf("object %s: %w", name, err)
		}
	}
	start, end := g.manifest.Snapshot, g.manifest.End
	if !install.IsComplete() || start.Index+uint64(len(g.entries)) != end.Index {
		return errors.New("its parts end before the position in the manifest")
	}
	g.state.FinishInstall(install, storage.Position{Index: start.Index, Term: start.Term}, nil)
	return g.state.Err()
}

func (g *loadedGroup) loadPart(install *storage.Install, encoded []byte) error {
	part := &backuppb.Part{}
	if err := part.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	for _, block := range part.Blocks {
		if len(block.StateChunk) > 0 {
			if err := install.WriteChunk(block.StateChunk); err != nil {
				return err
			}
		}
		for _, entry := range block.Entries {
			expectedIndex := g.manifest.Snapshot.Index + uint64(len(g.entries)) + 1
			if entry.Position.GetIndex() != expectedIndex {
				return fmt.Errorf("an entry has index %d, expected %d", entry.Position.GetIndex(), expectedIndex)
			}
			g.entries = append(g.entries, entry.CloneVT())
		}
	}
	return nil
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
