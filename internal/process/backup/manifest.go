// Package backup copies a running cluster to an object store, and rebuilds a
// consistent cut of all groups from such a copy and the archive. See docs/operating/backup.md.
//
// A backup pauses nothing and logs nothing. It takes a snapshot of every group,
// at different moments, and only then asks each leader for its commit position.
// A partition receives only what another has committed, so the cluster's state
// at the moment between the two steps is a consistent cut. It lies between each
// partition's snapshot and its position, and the backup holds the entries in
// between. A restore applies entries in causal order until none is left whose
// causes are present, and the same rule continues into the archive.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	// A format version covers the manifest and the parts that it lists. Every release reads a full backup.
	fullFormatVersion        = 1
	incrementalFormatVersion = 2

	manifestPrefix = export.ManifestPrefix
	partPrefix     = export.PartPrefix
	nameTimeLayout = "20060102T150405.000Z"
	nameExpression = `\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{16}`
)

var namePattern = regexp.MustCompile("^" + nameExpression + "$")

// Lister lists a location of backups.
type Lister interface {
	List(ctx context.Context, prefix string) ([]string, error)
}

// directoryLister lists one name for each backup, however many parts it has.
type directoryLister struct{ store ObjectStore }

func (l directoryLister) List(ctx context.Context, prefix string) ([]string, error) {
	return l.store.ListDirectories(ctx, prefix)
}

// ObjectStore is the part of blobstore.Store that backups use.
type ObjectStore interface {
	Write(ctx context.Context, name string, blocks ...[]byte) error
	Read(ctx context.Context, name string) ([]byte, error)
	Lister
	ListDirectories(ctx context.Context, prefix string) ([]string, error)
	ReadWriteTime(ctx context.Context, name string) (time.Time, error)
	Delete(ctx context.Context, name string) error
	RemoveEmptyDirectory(ctx context.Context, prefix string) error
	// IsSynchronous is true for a simulated store, over which no goroutine may be started.
	IsSynchronous() bool
}

// Manifest describes a complete backup.
type Manifest struct {
	*backuppb.Manifest
	// Cluster is the configuration of the cluster that was backed up.
	Cluster *config.Cluster
}

// GetCutTime returns the time before which every acknowledged command is in the backup.
func (m *Manifest) GetCutTime() time.Time { return convertTime(m.CutUnixNanos) }

// GetGroup returns nil if the backup has no such group.
func (m *Manifest) GetGroup(id group.ID) *backuppb.GroupManifest {
	switch {
	case id == group.ControlID:
		return m.Groups[0]
	case int(id) < len(m.Groups)-1:
		return m.Groups[id+1]
	}
	return nil
}

// ListPartitions returns the IDs of all partitions of the backup.
func (m *Manifest) ListPartitions() (ids []group.ID) {
	for _, described := range m.Groups[1:] {
		ids = append(ids, group.ID(described.Group))
	}
	return ids
}

// GetByteCount returns the backup's size before compression.
func (m *Manifest) GetByteCount() (byteCount uint64) {
	for _, described := range m.Groups {
		byteCount += described.ByteCount
	}
	return byteCount
}

func convertTime(unixNanos int64) time.Time { return time.Unix(0, unixNanos).UTC() }

func formatGroup(id group.ID) string {
	if id == group.ControlID {
		return "control group"
	}
	return fmt.Sprintf("partition %d", id)
}

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("backup name is %q, expected one such as 20270107T191600.000Z-0123456789abcdef", name)
	}
	return nil
}

var objectNamePattern = regexp.MustCompile(strings.ReplaceAll(
	`^backups/(identity|manifests/(NAME)?|restores/([\dT.]+Z-NAME)?|deletions/(NAME-[A-Z2-7]+)?|parts/(NAME/(\d{5,}/(\d{8})?)?)?)?$`, "NAME", nameExpression))

// IsObjectName reports whether name is that of an object of backups or, ending with "/", of a directory of them.
func IsObjectName(name string) bool { return objectNamePattern.MatchString(name) }

// CheckParts requires that the store lists every part of the backup. It reads none.
func (m *Manifest) CheckParts(ctx context.Context, store Lister) error {
	return checkParts(ctx, store, partPrefix+m.Name+"/", m.Name, m.Groups...)
}

// checkParts requires that the listing of prefix has the parts of groups.
func checkParts(ctx context.Context, store Lister, prefix, backupName string, groups ...*backuppb.GroupManifest) error {
	names, err := store.List(ctx, prefix)
	if err != nil {
		return err
	}
	for _, described := range groups {
		for index := range described.PartHashes {
			name := export.MakePartName(backupName, described.Group, index)
			if _, isListed := slices.BinarySearch(names, name); !isListed {
				return fmt.Errorf("part %s: %w", name, blobstore.ErrNotFound)
			}
		}
	}
	return nil
}

// ListNames returns the names of the complete backups and of the incomplete ones, oldest first.
func ListNames(ctx context.Context, store ObjectStore) (complete, incomplete []string, err error) {
	if complete, err = listNamesUnder(ctx, store, manifestPrefix); err != nil {
		return nil, nil, err
	}
	directories, err := listNamesUnder(ctx, directoryLister{store}, partPrefix)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.DeleteFunc(directories, func(name string) bool { return slices.Contains(complete, name) }) {
		// A file system, and some object stores, still list a directory after the deletion of its last object.
		names, err := listNamesUnder(ctx, store, partPrefix+name+"/")
		if err != nil {
			return nil, nil, err
		}
		if len(names) > 0 {
			incomplete = append(incomplete, name)
		}
	}
	return complete, incomplete, nil
}

func listNamesUnder(ctx context.Context, store Lister, prefix string) ([]string, error) {
	objectNames, err := store.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list backups: %w", err)
	}
	var names []string
	for _, objectName := range objectNames {
		if name, _, _ := strings.Cut(strings.TrimPrefix(objectName, prefix), "/"); IsObjectName(objectName) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// ReadManifest returns the manifest of the backup called name or, if name is empty, of the newest complete one.
func ReadManifest(ctx context.Context, store ObjectStore, name string) (*Manifest, error) {
	if name == "" {
		return readNewestManifest(ctx, store)
	}
	if err := validateName(name); err != nil {
		return nil, err
	}
	encoded, err := store.Read(ctx, manifestPrefix+name)
	if errors.Is(err, blobstore.ErrNotFound) {
		return nil, fmt.Errorf("backup %s does not exist or is incomplete: %w", name, err)
	}
	var manifest *Manifest
	if err == nil {
		manifest, err = ParseManifest(encoded)
	}
	if err == nil && manifest.Name != name {
		err = fmt.Errorf("name is %q, expected %q", manifest.Name, name)
	}
	if err != nil {
		return nil, fmt.Errorf("manifest of backup %s: %w", name, err)
	}
	return manifest, nil
}

// readNewestManifest passes over a manifest that a rekey has written again after the deletion of its backup.
func readNewestManifest(ctx context.Context, store ObjectStore) (*Manifest, error) {
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(names) {
		manifest, err := ReadManifest(ctx, store, name)
		if err != nil || !errors.Is(RequireNoDeletion(ctx, store, name), ErrDeletionBegun) || !errors.Is(manifest.CheckParts(ctx, store), blobstore.ErrNotFound) {
			return manifest, err
		}
	}
	return nil, errors.New("the location holds no complete backup")
}

// ParseManifest decodes and validates a manifest.
func ParseManifest(encoded []byte) (*Manifest, error) {
	manifest := &Manifest{Manifest: &backuppb.Manifest{}, Cluster: &config.Cluster{}}
	if err := manifest.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if manifest.Version != fullFormatVersion && manifest.Version != incrementalFormatVersion {
		return nil, fmt.Errorf("version is %d, expected %d or %d", manifest.Version, fullFormatVersion, incrementalFormatVersion)
	}
	if err := validateName(manifest.Name); err != nil {
		return nil, err
	}
	if manifest.ParentName >= manifest.Name {
		return nil, fmt.Errorf("parent_name is %.64q, expected a name before %s", manifest.ParentName, manifest.Name)
	}
	if err := json.Unmarshal(manifest.ClusterConfig, manifest.Cluster); err != nil {
		return nil, fmt.Errorf("cluster_config: %w", err)
	}
	partitionCount := manifest.Cluster.Placement.GetPartitionCount()
	if partitionCount < 1 || manifest.CountPartitions() < partitionCount {
		return nil, fmt.Errorf("it lists %d groups, expected the control group and at least %d partitions", len(manifest.Groups), partitionCount)
	}
	for index, described := range manifest.Groups {
		expectedID := group.ControlID
		if index > 0 {
			expectedID = group.ID(index - 1)
		}
		if described.Group != uint32(expectedID) || described.Snapshot == nil || described.End == nil || len(described.PartHashes) == 0 ||
			described.Base != nil && (manifest.ParentName == "" || described.RowHash == nil) {
			return nil, fmt.Errorf("groups[%d] is not a complete description of the %s", index, formatGroup(expectedID))
		}
	}
	return manifest, nil
}

// runForEach returns the first error of action. With a concurrency of at most 1
// it starts no goroutine, which keeps a simulation deterministic.
func runForEach[T any](ctx context.Context, concurrency int, items []T, action func(context.Context, T) error) error {
	if concurrency <= 1 {
		for _, item := range items {
			if err := action(ctx, item); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	tasks, tasksContext := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for _, item := range items {
		tasks.Go(func() error { return action(tasksContext, item) })
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
