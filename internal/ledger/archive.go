// Package ledger writes the audit ledger to object storage and reads it back.
//
// A segment is named by the epoch of its writer, whose committed entries are one
// history. So a suffix that a restore or a cold start has discarded is neither
// overwritten nor mixed with its successor. Segments of one epoch may overlap
// after a change of leader; they then agree. See docs/operating/ledger.md.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/wire"
)

// formatVersion is the version of lineages and segments.
const formatVersion = 1

// ErrEmpty means that the archive has nothing of a partition.
var ErrEmpty = errors.New("the archive has no ledger")

// Archive is safe for concurrent use.
type Archive struct {
	store *blobstore.Store
	// lastSegments maps a partition to the segmentLocation that this process wrote last. It only saves a listing.
	lastSegments *sync.Map
}

// NewArchive returns the Archive in store, which belongs to one cluster and its restored successors.
func NewArchive(store *blobstore.Store) *Archive { return &Archive{store, &sync.Map{}} }

// Lineage is one history of a partition.
type Lineage struct {
	// Epochs is not empty, and begins with the oldest.
	Epochs    []*corepb.Epoch
	Placement placement.Table
	// FoundingMembership is the signed note from which the last epoch's signers descend.
	FoundingMembership string
	// LastIndex is a log index that the archive is known to have reached, or 0 if none is recorded.
	LastIndex uint64
}

func getPartitionPrefix(partition group.ID) string { return fmt.Sprintf("ledger/%05d/", partition) }

func getLineagePrefix(partition group.ID) string { return getPartitionPrefix(partition) + "epochs/" }

func getLineageName(partition group.ID, epochID uint64) string {
	return fmt.Sprintf("%s%016x", getLineagePrefix(partition), epochID)
}

// writeLineage follows each segment. A late write lowers LastIndex, which stays a true lower bound.
func (a *Archive) writeLineage(ctx context.Context, segment *core.Segment, cluster *config.Cluster) error {
	partition, epochs := segment.Partition, segment.Epochs
	record := &ledgerpb.Lineage{
		Version: formatVersion, Epochs: epochs, LastIndex: segment.Mark.LastIndex,
		PartitionCount: uint32(cluster.Placement.PartitionCount), PlacementGroups: map[string]uint32{},
	}
	if int(partition) < len(cluster.AuditMemberships) {
		record.FoundingMembership = cluster.AuditMemberships[partition]
	}
	for groupName, id := range cluster.Placement.NamedGroups {
		record.PlacementGroups[groupName] = uint32(id)
	}
	return a.store.Write(ctx, getLineageName(partition, epochs[len(epochs)-1].Id), wire.Marshal(record))
}

// listNumbers returns the values of the names directly under prefix that are 16 hexadecimal digits and suffix.
func (a *Archive) listNumbers(ctx context.Context, prefix, suffix string) (numbers []uint64, err error) {
	names, err := a.store.ListDirectories(ctx, prefix)
	for _, name := range names {
		number, err := strconv.ParseUint(path.Base(name), 16, 64)
		if err == nil && name == fmt.Sprintf("%s%016x%s", prefix, number, suffix) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// findNewestEpoch returns the last epoch that has a lineage, unless the lineage of a later one is lost.
func (a *Archive) findNewestEpoch(ctx context.Context, partition group.ID) (uint64, error) {
	// Segments are listed before lineages, the reverse of the order of writes.
	writtenIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/")
	if err != nil {
		return 0, err
	}
	epochIDs, err := a.listNumbers(ctx, getLineagePrefix(partition), "")
	if err != nil {
		return 0, err
	}
	newestID := slices.Max(append(epochIDs, 0))
	for _, epochID := range slices.Backward(writtenIDs) {
		if epochID <= newestID {
			break
		}
		// An epoch's first segment precedes its lineage, but a segment that continues it does not.
		if isContinued, err := a.hasConsecutiveSegments(ctx, getEpochPrefix(partition, epochID)); err != nil {
			return 0, err
		} else if isContinued {
			return epochID, nil
		}
	}
	if newestID == 0 {
		return 0, fmt.Errorf("%w of partition %d", ErrEmpty, partition)
	}
	return newestID, nil
}

func (a *Archive) hasConsecutiveSegments(ctx context.Context, epochPrefix string) (bool, error) {
	lastIndexes := map[uint64]bool{}
	for extent, err := range a.scanSegments(ctx, epochPrefix, 0) {
		if err != nil || lastIndexes[extent.afterIndex] {
			return err == nil, err
		}
		lastIndexes[extent.lastIndex] = true
	}
	return false, nil
}

// ReadLineage returns the history that ends with epochID or, if that is 0, with the newest epoch.
func (a *Archive) ReadLineage(ctx context.Context, partition group.ID, epochID uint64) (*Lineage, error) {
	if epochID == 0 {
		var err error
		if epochID, err = a.findNewestEpoch(ctx, partition); err != nil {
			return nil, err
		}
	}
	name := getLineageName(partition, epochID)
	encoded, err := a.store.Read(ctx, name)
	if err != nil {
		return nil, err
	}
	record := &ledgerpb.Lineage{}
	if err := record.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode %s: %w", name, err)
	}
	if record.Version != formatVersion || len(record.Epochs) == 0 || record.PartitionCount == 0 {
		return nil, fmt.Errorf("%s has version %d, %d epochs and %d partitions, expected version %d and at least 1 of each",
			name, record.Version, len(record.Epochs), record.PartitionCount, formatVersion)
	}
	lineage := &Lineage{
		Epochs: record.Epochs, FoundingMembership: record.FoundingMembership, LastIndex: record.LastIndex,
		Placement: placement.Table{PartitionCount: int(record.PartitionCount), NamedGroups: map[string]group.ID{}},
	}
	for groupName, id := range record.PlacementGroups {
		lineage.Placement.NamedGroups[groupName] = group.ID(id)
	}
	return lineage, nil
}
