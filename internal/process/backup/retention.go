package backup

// A backup is deleted before its parent, and its manifest before its parts. An interruption therefore
// leaves only backups that can be restored, and incomplete ones.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	objectConcurrency = 32
	// maxCreationTime is the age from which an incomplete backup counts as abandoned.
	maxCreationTime = 24 * time.Hour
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
		if listed.Manifest, listed.Err = ReadManifest(ctx, store, listed.Name); listed.Err == nil {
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

// Delete removes a complete or incomplete backup, unless another continues it.
func Delete(ctx context.Context, store ObjectStore, name string) error {
	if err := validateName(name); err != nil {
		return err
	}
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	if err != nil {
		return err
	}
	laterNames := slices.DeleteFunc(names, func(otherName string) bool { return otherName <= name })
	err = runForEach(ctx, getConcurrency(store), laterNames, func(ctx context.Context, laterName string) error {
		switch later, err := ReadManifest(ctx, store, laterName); {
		case errors.Is(err, blobstore.ErrDamaged) || errors.Is(err, blobstore.ErrNotFound):
		case err != nil:
			return fmt.Errorf("find the backups that continue %s: %w", name, err)
		case later.ParentName == name:
			return fmt.Errorf("backup %s continues %s; delete that one first, or use 'quorate backup prune'", laterName, name)
		}
		return nil
	})
	if err != nil {
		return err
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

// PruneOptions is the argument of Prune.
type PruneOptions struct {
	Now time.Time
	// Keep is the period before Now to any time of which a restore must stay possible.
	Keep   time.Duration
	DryRun bool
	// OnDelete receives each backup's name after its deletion.
	OnDelete func(name string)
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

// Prune keeps the backups of the period, the last one before it that can be restored, the nodes' last one, and their ancestors.
// A restore that begins with the newest backup therefore has options.Keep to read it.
func Prune(ctx context.Context, store ObjectStore, options PruneOptions) error {
	backups, incomplete, err := ListBackups(ctx, store)
	if err != nil {
		return err
	}
	isBefore := func(name string, age time.Duration) bool {
		timeText, _, _ := strings.Cut(name, "-")
		return timeText < options.Now.Add(-age).UTC().Format(nameTimeLayout)
	}
	var expiredNames []string
	isParent, hasEarlierBackup := map[string]bool{findNextParent(backups): true}, false
	for _, listed := range slices.Backward(backups) {
		switch {
		case hasEarlierBackup && !isParent[listed.Name]:
			expiredNames = append(expiredNames, listed.Name)
		case listed.Manifest == nil:
			return fmt.Errorf("the parent of a backup that is kept is unknown, so nothing is deleted: %w", listed.Err)
		default:
			isParent[listed.Manifest.ParentName] = true
			hasEarlierBackup = hasEarlierBackup || listed.Err == nil && isBefore(listed.Name, options.Keep)
		}
	}
	for _, name := range incomplete {
		// The parts of a kept backup's parent stay, in case its manifest is recovered.
		if isBefore(name, maxCreationTime) && !isParent[name] {
			expiredNames = append(expiredNames, name)
		}
	}
	for _, name := range expiredNames {
		if !options.DryRun {
			if err := deleteObjects(ctx, store, name); err != nil && !errors.Is(err, blobstore.ErrNotFound) {
				return err
			}
		}
		options.OnDelete(name)
	}
	return nil
}
