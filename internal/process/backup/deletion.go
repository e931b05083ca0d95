package backup

// Only Prune deletes the backups of a living cluster, and only for a later one that it has verified. Such deletions commute,
// so any number of prunes may run at once. A backup is deleted before its parent, and its manifest before its parts. An
// interruption therefore leaves only backups that can be restored, and incomplete ones.
//
// One race remains. A restore from an old backup can discard the history of all later ones, and the archive shows that only
// once the restored cluster has started. So each side first writes, and then reads what the other writes:
//
//   - Prune marks every backup that it will delete, and then lists the records of restores. A new one ends it.
//   - A restore writes its record, and then lists the markers of its backup. One ends it, if it discards a later backup.
//
// At least one sees the other before anything is deleted, so nothing is ever undone. models/retention.pml checks this.
// A marker outlives its backup, because a rekey that has read an object before its deletion writes it again.
//
// Rejected: a restore that ends by writing a full backup needs neither record nor marker, but copies the whole state while
// the cluster is down. See journal/backup-retention.md.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// markerRetention exceeds any delay between a rekey's read of an object and its write.
const markerRetention = 7 * 24 * time.Hour

// ErrDeletionBegun means that a backup has the marker of a running or a killed deletion.
var ErrDeletionBegun = errors.New("another command has begun to delete it")

// RequireNoDeletion returns ErrDeletionBegun if the backup called name has a marker.
func RequireNoDeletion(ctx context.Context, store ObjectStore, name string) error {
	markersByName, err := listMarkers(ctx, store)
	if err == nil && len(markersByName[name]) > 0 {
		return ErrDeletionBegun
	}
	return err
}

// listMarkers returns the markers' object names by the name of their backup.
func listMarkers(ctx context.Context, store Lister) (map[string][]string, error) {
	markers, err := store.List(ctx, export.DeletionPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the deletions of backups: %w", err)
	}
	markersByName := map[string][]string{}
	for _, marker := range markers {
		if end := strings.LastIndex(marker, "-"); IsObjectName(marker) && end >= 0 {
			name := marker[len(export.DeletionPrefix):end]
			markersByName[name] = append(markersByName[name], marker)
		}
	}
	return markersByName, nil
}

func makeMarkerName(backupName string) string {
	return export.DeletionPrefix + backupName + "-" + rand.Text()
}

// markDeletions returns nil if the backups called names may be deleted. records are those on which that decision rests.
func markDeletions(ctx context.Context, store ObjectStore, names, records []string) error {
	if len(names) == 0 {
		return nil
	}
	markers := make([]string, len(names))
	for index, name := range names {
		markers[index] = makeMarkerName(name)
	}
	err := runForEach(ctx, getConcurrency(store), markers, func(ctx context.Context, marker string) error {
		if err := store.Write(ctx, marker, nil); err != nil {
			return fmt.Errorf("each deletion needs an empty object in the location; if that is full, make room for %d: %w", len(markers), err)
		}
		return nil
	})
	if err == nil {
		err = requireNoNewRestore(ctx, store, records)
	}
	if err != nil {
		// A marker that stays only refuses a restore that discards later backups, with a message that names it.
		_ = runForEach(context.WithoutCancel(ctx), getConcurrency(store), markers, func(ctx context.Context, marker string) error {
			_ = store.Delete(ctx, marker)
			return nil
		})
		return fmt.Errorf("no complete backup is deleted: %w", err)
	}
	return nil
}

func requireNoNewRestore(ctx context.Context, store ObjectStore, knownRecords []string) error {
	records, err := store.List(ctx, export.RestorePrefix)
	if err == nil && slices.ContainsFunc(records, func(record string) bool { return !slices.Contains(knownRecords, record) }) {
		return errors.New("a restore has used a backup meanwhile; repeat the command")
	}
	return err
}

// deleteOldMarkers removes each marker that is older than markerRetention, unless listedNames has its backup.
func deleteOldMarkers(ctx context.Context, store ObjectStore, listedNames []string, now time.Time) error {
	markersByName, err := listMarkers(ctx, store)
	if err != nil {
		return err
	}
	var markers []string
	for name, listed := range markersByName {
		if !slices.Contains(listedNames, name) {
			markers = append(markers, listed...)
		}
	}
	slices.Sort(markers)
	return runForEach(ctx, getConcurrency(store), markers, func(ctx context.Context, marker string) error {
		writeTime, err := store.ReadWriteTime(ctx, marker)
		if err == nil && now.Sub(writeTime) > markerRetention {
			err = store.Delete(ctx, marker)
		}
		if errors.Is(err, blobstore.ErrNotFound) { // Another prune has deleted it.
			return nil
		}
		return err
	})
}

// Delete removes a complete or incomplete backup of a cluster that is gone, unless another continues it.
func Delete(ctx context.Context, store ObjectStore, name string) error {
	if err := validateName(name); err != nil {
		return err
	}
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	firstIndex, isListed := slices.BinarySearch(names, name)
	if err == nil && !isListed {
		err = requireNoManifest(ctx, store, name)
	}
	if err != nil {
		return err
	}
	err = runForEach(ctx, getConcurrency(store), names[firstIndex:], func(ctx context.Context, laterName string) error {
		switch manifest, err := rereadManifest(ctx, store, laterName); {
		case errors.Is(err, blobstore.ErrDamaged) || errors.Is(err, blobstore.ErrNotFound):
		case errors.Is(err, blobstore.ErrUnknownKey) && laterName == name:
		case err != nil:
			return fmt.Errorf("find the backups that continue %s: %w", name, err)
		case manifest.ParentName == name:
			return fmt.Errorf("backup %s continues %s; delete that one first, or use 'quorate backup prune'", laterName, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if isListed {
		_ = store.Write(ctx, makeMarkerName(name), nil) // Only a rekey needs it, and this command is the way to empty a full location.
	}
	return deleteObjects(ctx, store, name)
}

func deleteObjects(ctx context.Context, store ObjectStore, name string) error {
	objectCount := 0
	for _, prefix := range []string{manifestPrefix + name, partPrefix + name + "/"} {
		objectNames, err := store.List(ctx, prefix)
		objectNames = slices.DeleteFunc(objectNames, func(name string) bool { return !IsObjectName(name) })
		if err == nil {
			err = runForEach(ctx, getConcurrency(store), objectNames, store.Delete)
		}
		if err != nil {
			return fmt.Errorf("delete backup %s: %w", name, err)
		}
		objectCount += len(objectNames)
	}
	if objectCount == 0 {
		return fmt.Errorf("backup %s: %w", name, blobstore.ErrNotFound)
	}
	if err := removeDirectories(ctx, store, partPrefix+name+"/"); err != nil {
		return fmt.Errorf("delete backup %s: %w", name, err)
	}
	return nil
}

// removeDirectories removes the empty directories of a backup's groups, and then backupDirectory.
func removeDirectories(ctx context.Context, store ObjectStore, backupDirectory string) error {
	directories, err := store.ListDirectories(ctx, backupDirectory)
	if err != nil {
		return err
	}
	directories = slices.DeleteFunc(directories, func(name string) bool { return !IsObjectName(name) })
	return runForEach(ctx, 1, append(directories, backupDirectory), store.RemoveEmptyDirectory)
}
