// Package ledger writes the audit ledger to object storage and reads it back.
//
// A segment is named by the epoch of its writer, whose committed entries are one
// history. So a suffix that a restore or a cold start has discarded is neither
// overwritten nor mixed with its successor. Segments of one epoch may overlap
// after a change of leader; they then agree. See docs/ledger.md.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"sync"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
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
	// writtenLineages is the set of lineage names that this process has written.
	writtenLineages sync.Map
}

// NewArchive returns the Archive in store, which belongs to one cluster and its restored successors.
func NewArchive(store *blobstore.Store) *Archive { return &Archive{store: store} }

// Lineage is one history of a partition.
type Lineage struct {
	// Epochs is not empty, and begins with the oldest.
	Epochs    []*corepb.Epoch
	Placement placement.Table
	// FoundingMembership is the signed note from which the last epoch's signers descend.
	FoundingMembership string
}

func getPartitionPrefix(partition group.ID) string { return fmt.Sprintf("ledger/%05d/", partition) }

func getLineagePrefix(partition group.ID) string { return getPartitionPrefix(partition) + "epochs/" }

func getLineageName(partition group.ID, epochID uint64) string {
	return fmt.Sprintf("%s%016x", getLineagePrefix(partition), epochID)
}

func (a *Archive) writeLineage(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster) error {
	name := getLineageName(partition, epochs[len(epochs)-1].Id)
	if _, isWritten := a.writtenLineages.Load(name); isWritten {
		return nil
	}
	record := &ledgerpb.Lineage{Version: formatVersion, Epochs: epochs, PartitionCount: uint32(cluster.Placement.PartitionCount), PlacementGroups: map[string]uint32{}}
	if int(partition) < len(cluster.AuditMemberships) {
		record.FoundingMembership = cluster.AuditMemberships[partition]
	}
	for groupName, id := range cluster.Placement.NamedGroups {
		record.PlacementGroups[groupName] = uint32(id)
	}
	err := a.store.Write(ctx, name, wire.Marshal(record))
	if err == nil {
		a.writtenLineages.Store(name, true)
	}
	return err
}

// ReadLineage returns the history that ends with epochID or, if that is 0, with the newest epoch.
func (a *Archive) ReadLineage(ctx context.Context, partition group.ID, epochID uint64) (*Lineage, error) {
	if epochID == 0 {
		names, err := a.store.List(ctx, getLineagePrefix(partition))
		if err != nil {
			return nil, err
		}
		if len(names) == 0 {
			return nil, fmt.Errorf("%w of partition %d", ErrEmpty, partition)
		}
		if epochID, err = strconv.ParseUint(path.Base(names[len(names)-1]), 16, 64); err != nil {
			return nil, fmt.Errorf("object %s is not named by an epoch", names[len(names)-1])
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
	lineage := &Lineage{record.Epochs, placement.Table{PartitionCount: int(record.PartitionCount), NamedGroups: map[string]group.ID{}}, record.FoundingMembership}
	for groupName, id := range record.PlacementGroups {
		lineage.Placement.NamedGroups[groupName] = group.ID(id)
	}
	return lineage, nil
}
