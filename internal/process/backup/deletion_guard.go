package backup

// Another command can invalidate the decision to delete a backup: a deletion that has taken this backup for its own
// replacement, or a restore that uses it. Each first writes its change and then reads the other's, so at least one
// sees the other, and gives way. A deletion does so by writing the manifest back.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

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

// deleteManifest also checks before the deletion, which makes the write rare, since that may be denied.
// It leaves an unreadable manifest, which no other command relies on, to its caller.
func (g *deletionGuard) deleteManifest(ctx context.Context, store ObjectStore, name string) error {
	manifest, err := rereadManifest(ctx, store, name)
	if errors.Is(err, blobstore.ErrTimeout) {
		return err
	}
	if err = g.checkDecision(ctx, store, name); err == nil && manifest != nil {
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
		return fmt.Errorf("backup %s is kept; repeat the command: %w", name, err)
	}
	return nil
}
