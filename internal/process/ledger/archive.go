// Package ledger writes the audit ledger to object storage and reads it back.
//
// A segment is named by the epoch of its writer, whose committed entries are one
// history. So a suffix that a restore or a cold start has discarded is neither
// overwritten nor mixed with its successor. Segments of one epoch may overlap
// after a change of leader; they then agree. See docs/operating/ledger.md.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// formatVersion is the version of lineages and segments.
const formatVersion = 1

// epochIDDigitCount is the length of an epoch's ID in a name.
const epochIDDigitCount = 16

// ErrEmpty means that the archive has nothing of a partition.
var ErrEmpty = errors.New("the archive has no ledger")

// Archive is safe for concurrent use.
type Archive struct {
	store *quorumstore.Store
	// lastSegments maps a partition to the segmentLocation that this process wrote or checked last. It only saves a listing.
	lastSegments *sync.Map
	limits       *readLimits
}

// NewArchive returns the Archive in store, which belongs to one cluster and its restored successors.
func NewArchive(store *quorumstore.Store) *Archive {
	return &Archive{store, &sync.Map{}, newReadLimits(store.IsSynchronous())}
}

// NewArchiveAt is NewArchive with one location.
func NewArchiveAt(location *blobstore.Store) *Archive {
	return NewArchive(quorumstore.New([]quorumstore.Location{{URL: "the location", Store: location}}, quorumstore.Options{}))
}

// OpenNodeArchive returns the Archive of a node. The caller closes it.
func OpenNodeArchive(ctx context.Context, node *config.Node) (*Archive, error) {
	store, err := quorumstore.Open(ctx, node.Archive.ListLocations(), quorumstore.Options{ClusterID: node.Cluster.ID})
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return NewArchive(store), nil
}

// Close releases the clients of the locations.
func (a *Archive) Close() { _ = a.store.Close() } // The store buffers nothing.

// Create makes the directories of a new archive.
func (a *Archive) Create(ctx context.Context) error { return a.store.Create(ctx) }

// Lineage is one history of a partition.
type Lineage struct {
	// Epochs is not empty, and begins with the oldest.
	Epochs    []*corepb.Epoch
	Placement placement.Table
	// FoundingMembership is the signed note from which the last epoch's signers descend.
	FoundingMembership string
	// LastIndex is a log index that the archive is known to have reached, or 0 if none is recorded.
	LastIndex uint64
	// RestoreTime is that of the writer's cluster; see config.SplitClusterID.
	RestoreTime int64
	// These two are set only in the current history. SkippedEpochIDs are other epochs that lost some of it
	// and served nothing. GreatestEpochID covers every epoch of the partition that has written a segment.
	SkippedEpochIDs []uint64
	GreatestEpochID uint64

	clusterID               string
	firstUnconfirmedEpochID uint64
}

// usePinned gives use an Archive whose calls all reach the same directories. It may call use again.
func (a *Archive) usePinned(ctx context.Context, use func(*Archive) error) error {
	return a.store.UsePinned(ctx, func(store *quorumstore.Store) error {
		return use(&Archive{store, a.lastSegments, a.limits})
	})
}

func getPartitionPrefix(partition group.ID) string { return fmt.Sprintf("ledger/%05d/", partition) }

func getLineagePrefix(partition group.ID) string { return getPartitionPrefix(partition) + "epochs/" }

func getLineageName(partition group.ID, epochID uint64) string {
	return fmt.Sprintf("%s%016x", getLineagePrefix(partition), epochID)
}

// writeLineage follows each segment. A late write lowers LastIndex, which stays a true lower bound.
func (a *Archive) writeLineage(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	partition, epochs := segment.Partition, segment.Epochs
	record := &ledgerpb.Lineage{
		Version: formatVersion, Epochs: epochs, LastIndex: segment.Mark.LastIndex,
		PartitionCount: uint32(cluster.Placement.RootPartitionCount), PlacementGroups: map[string]uint32{},
		FoundingMembership: getFoundingMembership(cluster, partition),
		ClusterId:          cluster.ID, FirstUnconfirmedEpoch: segment.FirstUnconfirmedEpoch,
	}
	for groupName, id := range cluster.Placement.NamedGroups {
		record.PlacementGroups[groupName] = uint32(id)
	}
	return a.store.Write(ctx, getLineageName(partition, epochs[len(epochs)-1].Id), wire.Marshal(record))
}

// listNumbers returns the values of the names directly under prefix that are 16 hexadecimal digits and suffix.
func (a *Archive) listNumbers(ctx context.Context, prefix, suffix string) (numbers []uint64, err error) {
	list := a.store.ListDirectories
	if suffix == "" {
		list = a.store.List
	}
	names, err := list(ctx, prefix)
	for _, name := range names {
		number, err := strconv.ParseUint(path.Base(name), 16, 64)
		if err == nil && name == fmt.Sprintf("%s%016x%s", prefix, number, suffix) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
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

// ReadLineage returns the history that ends with epochID or, if that is 0, the current one.
func (a *Archive) ReadLineage(ctx context.Context, partition group.ID, epochID uint64) (*Lineage, error) {
	if epochID == 0 {
		return a.selectLineage(ctx, partition)
	}
	return a.readEpochLineage(ctx, partition, epochID)
}

// readEncodedLineage returns the copy that reaches furthest.
func (a *Archive) readEncodedLineage(ctx context.Context, name string) ([]byte, error) {
	versions, err := a.store.ReadVersions(ctx, name)
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(versions, func(a, b []byte) int { return cmp.Compare(getLineageVersion(a), getLineageVersion(b)) }), nil
}

func (a *Archive) readEpochLineage(ctx context.Context, partition group.ID, epochID uint64) (*Lineage, error) {
	name := getLineageName(partition, epochID)
	encoded, err := a.readEncodedLineage(ctx, name)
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
		Placement: placement.Table{RootPartitionCount: int(record.PartitionCount), NamedGroups: map[string]group.ID{}},
		clusterID: record.ClusterId, firstUnconfirmedEpochID: record.FirstUnconfirmedEpoch,
	}
	_, lineage.RestoreTime = config.SplitClusterID(record.ClusterId)
	for groupName, id := range record.PlacementGroups {
		lineage.Placement.NamedGroups[groupName] = group.ID(id)
	}
	return lineage, nil
}
