package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	objectConcurrency = 32
	// maxPartInterval is how long after its last part an incomplete backup counts as running. Its leases last a minute.
	maxPartInterval = time.Hour
)

// ErrNoParent is the Listed.Err of a backup whose own objects are complete.
var ErrNoParent = errors.New("is missing or cannot be restored")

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
// What a rekey has written again of a deleted backup counts as incomplete.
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
			child.Err = fmt.Errorf("its parent %s %w", child.Manifest.ParentName, ErrNoParent)
		} else {
			child.Err = checkParent(child.Manifest, parent.Manifest)
		}
	}
	// A marker precedes the deletion of every object, so this listing explains all that were missing above.
	markersByName, err := listMarkers(ctx, store)
	backups = slices.DeleteFunc(backups, func(listed *Listed) bool {
		isDeleted := (errors.Is(listed.Err, blobstore.ErrNotFound) || errors.Is(listed.Err, ErrNoParent)) && len(markersByName[listed.Name]) > 0
		if isDeleted {
			incomplete = append(incomplete, listed.Name)
		}
		return isDeleted
	})
	slices.Sort(incomplete)
	return backups, incomplete, err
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
