package backup

// A backup is deleted before its parent, and its manifest before its parts. An interruption therefore
// leaves only backups that can be restored, and incomplete ones.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	objectConcurrency = 32
	// maxPartInterval is how long after its last part an incomplete backup counts as running. Its leases last a minute.
	maxPartInterval = time.Hour
)

func getConcurrency(store ObjectStore) int {
	if store.IsSynchronous() {
		return 1
	}
	return objectConcurrency
}

// Listed is a backup with a manifest.
type Listed struct {
	Name string
	// Manifest is nil if it cannot be read.
	Manifest *Manifest
	// Err says why the backup cannot be restored: its manifest is unreadable, or it or an ancestor lacks an object.
	Err error
}

// ListBackups returns the backups with a manifest, and the names of the incomplete ones, oldest first. It reads no part.
func ListBackups(ctx context.Context, store ObjectStore) (backups []*Listed, incomplete []string, err error) {
	names, incomplete, err := ListNames(ctx, store)
	if err != nil {
		return nil, nil, err
	}
	backupByName := map[string]*Listed{}
	for _, name := range names {
		backupByName[name] = &Listed{Name: name}
		backups = append(backups, backupByName[name])
	}
	err = runForEach(ctx, getConcurrency(store), backups, func(ctx context.Context, listed *Listed) error {
		if listed.Manifest, listed.Err = rereadManifest(ctx, store, listed.Name); listed.Err == nil {
			listed.Err = listed.Manifest.CheckParts(ctx, store)
		}
		if errors.Is(listed.Err, blobstore.ErrTimeout) {
			return listed.Err
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for _, child := range backups {
		if child.Err != nil || child.Manifest.ParentName == "" {
			continue
		}
		if parent := backupByName[child.Manifest.ParentName]; parent == nil || parent.Err != nil {
			child.Err = fmt.Errorf("its parent %s is missing or cannot be restored", child.Manifest.ParentName)
		} else {
			child.Err = checkParent(child.Manifest, parent.Manifest)
		}
	}
	return backups, incomplete, nil
}

// rereadManifest is ReadManifest for a caller that acts on damage, which one corrupt response does not show.
func rereadManifest(ctx context.Context, store ObjectStore, name string) (*Manifest, error) {
	manifest, err := ReadManifest(ctx, store, name)
	if blobstore.IsUndecryptable(err) {
		return ReadManifest(ctx, store, name)
	}
	return manifest, err
}

// requireNoManifest confirms what a listing has shown.
func requireNoManifest(ctx context.Context, store ObjectStore, name string) error {
	if _, err := ReadManifest(ctx, store, name); !errors.Is(err, blobstore.ErrNotFound) {
		return errors.Join(fmt.Errorf("the listing lacks the manifest of backup %s, which may exist; nothing is deleted", name), err)
	}
	return nil
}

// hasRecentPart reports whether the incomplete backup called name may still run. Nodes that may not list would not notice
// the deletion of its parts, and would complete and continue it.
func hasRecentPart(ctx context.Context, store ObjectStore, name string, now time.Time) (bool, error) {
	partNames, err := store.List(ctx, partPrefix+name+"/")
	partNames = slices.DeleteFunc(partNames, func(name string) bool { return !IsObjectName(name) })
	for index, partName := range partNames {
		// A group's parts are written in the order of their names.
		if index+1 < len(partNames) && path.Dir(partNames[index+1]) == path.Dir(partName) {
			continue
		}
		if writeTime, err := store.ReadWriteTime(ctx, partName); err != nil || now.Sub(writeTime) < maxPartInterval {
			return true, err
		}
	}
	return false, err
}

// checkNotInUse returns an error if a cluster may need the backup called name. backups has it, if it is complete, and the later ones.
func checkNotInUse(ctx context.Context, store ObjectStore, name string, backups []*Listed) error {
	if findNextParent(backups) == name {
		return fmt.Errorf("the nodes continue backup %s; run 'quorate backup create --on-nodes --full' first or, if that cluster is gone, add --cluster-is-gone", name)
	}
	if len(backups) > 0 && backups[0].Name == name {
		return checkNotRestored(ctx, store, name, backups)
	}
	isRunning, err := hasRecentPart(ctx, store, name, time.Now())
	if err == nil && isRunning {
		return fmt.Errorf("backup %s may still run, since it has stored a part within %s; wait or, if that cluster is gone, add --cluster-is-gone", name, maxPartInterval)
	}
	return err
}

// Delete removes a complete or incomplete backup, unless another continues it or a cluster may need it.
// A nil checkHistory states that the cluster is gone.
func Delete(ctx context.Context, store ObjectStore, name string, checkHistory HistoryCheck) error {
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
	var backups []*Listed
	for _, listedName := range names[firstIndex:] {
		backups = append(backups, &Listed{Name: listedName})
	}
	err = runForEach(ctx, getConcurrency(store), backups, func(ctx context.Context, listed *Listed) (err error) {
		switch listed.Manifest, err = rereadManifest(ctx, store, listed.Name); {
		case errors.Is(err, blobstore.ErrDamaged) || errors.Is(err, blobstore.ErrNotFound):
		case errors.Is(err, blobstore.ErrUnknownKey) && listed.Name == name:
		case err != nil:
			return fmt.Errorf("find the backups that continue %s: %w", name, err)
		case listed.Manifest.ParentName == name:
			return fmt.Errorf("backup %s continues %s; delete that one first, or use 'quorate backup prune'", listed.Name, name)
		}
		return nil
	})
	if err != nil {
		return err
	} else if checkHistory == nil {
		return deleteObjects(ctx, store, name, nil)
	}
	records, err := store.List(ctx, export.RestorePrefix)
	if err == nil {
		err = checkNotInUse(ctx, store, name, backups)
	}
	var guard *deletionGuard
	if err == nil && isListed {
		guard = &deletionGuard{restoreRecords: records}
		guard.replacementName, err = findReplacement(ctx, store, name, checkHistory)
	}
	if err != nil {
		return err
	}
	return deleteObjects(ctx, store, name, guard)
}

// deleteObjects takes a nil guard for a backup that needs no replacement.
func deleteObjects(ctx context.Context, store ObjectStore, name string, guard *deletionGuard) error {
	objectCount := 0
	if guard != nil {
		if err := guard.deleteManifest(ctx, store, name); err != nil {
			return err
		}
		objectCount++
	}
	for _, prefix := range []string{manifestPrefix + name, export.DeletionPrefix + name, partPrefix + name + "/"} {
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

// findNextParent returns the name of the backup that the newest cluster's nodes will continue, or "".
func findNextParent(backups []*Listed) string {
	var clusterID string
	for _, listed := range slices.Backward(backups) {
		if manifest := listed.Manifest; manifest != nil {
			if clusterID = cmp.Or(clusterID, manifest.Cluster.ID); manifest.Cluster.ID == clusterID && len(manifest.Schedule) > 0 {
				return listed.Name
			}
		}
	}
	return ""
}

// FindSchedule returns the schedule of the nodes of the cluster of manifest, or nil.
// A backup through the command of an older release has none of its own.
func FindSchedule(ctx context.Context, store ObjectStore, manifest *Manifest) ([]byte, error) {
	if len(manifest.Schedule) > 0 {
		return manifest.Schedule, nil
	} else if len(manifest.NodeSchedule) > 0 {
		return manifest.NodeSchedule, nil
	}
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	for _, name := range slices.Backward(names) {
		// An unreadable backup must not prevent the restore of another.
		if other, err := ReadManifest(ctx, store, name); err == nil && other.Cluster.ID == manifest.Cluster.ID && len(other.Schedule) > 0 {
			return other.Schedule, nil
		} else if errors.Is(err, blobstore.ErrTimeout) {
			return nil, err
		}
	}
	return nil, err
}
