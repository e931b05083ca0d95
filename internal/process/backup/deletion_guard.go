package backup

// Another command can invalidate the decision to delete a backup: a deletion that has taken this backup for its own
// replacement, or a restore that uses it. Each first writes its change and then reads the other's, so at least one
// sees the other, and gives way. A deletion's change is a marker, which also stays after a kill.
// A command may go on without writing or heeding one, so a deletion checks again afterwards, and can write the manifest back.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// ErrDeletionBegun means that a backup has the marker of a running or a killed deletion.
var ErrDeletionBegun = errors.New("another command has begun to delete it")

// RequireNoDeletion returns ErrDeletionBegun if the backup called name has a marker. A marker outlives the manifest, so read that afterwards.
func RequireNoDeletion(ctx context.Context, store ObjectStore, name string) error {
	markers, err := store.List(ctx, export.DeletionPrefix+name)
	if err == nil && slices.ContainsFunc(markers, IsObjectName) {
		return ErrDeletionBegun
	}
	return err
}

// deletionGuard has what a decision to delete a complete backup rests on.
// Its errors wrap no ErrNotFound, which Prune takes for a backup that is already deleted.
type deletionGuard struct {
	replacementName string
	// restoreRecords were listed before the decision.
	restoreRecords []string
}

func (g *deletionGuard) checkDecision(ctx context.Context, store ObjectStore, name string) error {
	if _, err := rereadManifest(ctx, store, g.replacementName); err != nil {
		return errors.New("its replacement can no longer be read: " + err.Error())
	}
	records, err := store.List(ctx, export.RestorePrefix)
	if err != nil {
		return errors.New(err.Error())
	}
	for _, record := range records {
		if _, restoredName := parseRestoreRecord(record); restoredName == name && !slices.Contains(g.restoreRecords, record) {
			return errors.New("a restore has used it meanwhile")
		}
	}
	return nil
}

// beginDeletion writes marker, and then checks the decision.
func (g *deletionGuard) beginDeletion(ctx context.Context, store ObjectStore, name, marker string) error {
	// A full location must stay prunable. Every cycle of deletions has one with an earlier replacement, and that is refused there.
	if err := store.Write(ctx, marker, nil); err != nil && (g.replacementName < name || !blobstore.MayBeFull(err)) {
		return errors.New("its deletion cannot be recorded, which needs a write to this location: " + err.Error())
	}
	if err := RequireNoDeletion(ctx, store, g.replacementName); err != nil {
		return fmt.Errorf("its replacement %s: %s", g.replacementName, err.Error())
	}
	return g.checkDecision(ctx, store, name)
}

// deleteManifest leaves an unreadable manifest, and its marker unless the backup is kept, to its caller.
func (g *deletionGuard) deleteManifest(ctx context.Context, store ObjectStore, name string) error {
	manifest, err := rereadManifest(ctx, store, name)
	if errors.Is(err, blobstore.ErrTimeout) {
		return err
	}
	marker := export.DeletionPrefix + name + "-" + rand.Text()
	if err = g.beginDeletion(ctx, store, name, marker); err == nil && manifest != nil {
		if err := store.Delete(ctx, manifestPrefix+name); err != nil {
			return fmt.Errorf("delete backup %s: %w", name, err)
		}
		if err = g.checkDecision(ctx, store, name); err != nil {
			if writeErr := store.Write(context.WithoutCancel(ctx), manifestPrefix+name, wire.Marshal(manifest.Manifest)); writeErr != nil {
				return fmt.Errorf("backup %s is deleted although %w; create a backup now: %s", name, err, writeErr.Error())
			}
		}
	}
	if err != nil {
		_ = store.Delete(context.WithoutCancel(ctx), marker) // One that stays only keeps this backup from replacing others.
		return fmt.Errorf("backup %s is kept; repeat the command: %w", name, err)
	}
	return nil
}
