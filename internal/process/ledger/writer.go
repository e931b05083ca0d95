package ledger

// A location proves that it is the archive by holding the segment that ends where
// the next begins, with the root that the partition had there. An empty mount
// point, an old copy and another cluster's archive all fail that test. It must
// also pass checkIdentity, which is all that a partition's first segment can ask.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/compact"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// ErrNotContinued means that a location lacks what a partition has archived last.
var ErrNotContinued = errors.New("the location is not this cluster's archive, or has lost its end")

// End is how far a partition has archived the history that Epochs describes.
type End struct {
	Partition group.ID
	Epochs    []*corepb.Epoch
	Position
	AuditRoot []byte
}

// ReadEnd returns how far machine counts partition as archived.
func ReadEnd(partition group.ID, machine *core.Machine) (end End, err error) {
	state := machine.GetLedger().GetArchiveState()
	end = End{Partition: partition, Epochs: machine.GetLineage().ListEpochs(), Position: Position{state.ArchivedIndex, state.ArchivedTreeSize}}
	if end.Index > 0 {
		end.AuditRoot, err = machine.GetTree().ReadRoot(end.TreeSize)
	}
	return end, err
}

func getGapPrefix(partition group.ID) string { return getPartitionPrefix(partition) + "gaps/" }

func getGapName(partition group.ID, lastIndex uint64) string {
	return fmt.Sprintf("%s%016x", getGapPrefix(partition), lastIndex)
}

// AcceptGap records an operator's decision that the entries of partition up to lastIndex are lost for good.
func (a *Archive) AcceptGap(ctx context.Context, partition group.ID, lastIndex uint64) error {
	return a.store.Write(ctx, getGapName(partition, lastIndex), nil)
}

// WriteSegment returns once the archive durably has segment, beside its predecessor, and every later restore must read it.
// It writes nothing to a location that fails CheckEnd.
func (a *Archive) WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	mark := segment.Mark
	location := segmentLocation{
		epochPrefix:  getEpochPrefix(segment.Partition, segment.Epochs[len(segment.Epochs)-1].Id),
		segmentRange: segmentRange{mark.AfterIndex, mark.LastIndex, segment.FirstLeafIndex, mark.TreeSize},
	}
	blocks, err := encodeSegment(segment, location.segmentRange)
	if err != nil {
		return err
	}
	end := End{Partition: segment.Partition, Epochs: segment.Epochs}
	end.Position = Position{mark.AfterIndex, location.beginLeaf}
	end.AuditRoot, err = audit.HashLeaves(end.TreeSize, segment.Frontier, nil, func(compact.NodeID, []byte) {})
	if err != nil {
		return err
	}
	err = a.usePinned(ctx, func(pinned *Archive) error {
		// A partition writes one segment at a time, so its backlog grows for as long as full ones wait.
		if segment.IsFull() {
			pinned.store.MarkUrgent()
		}
		name := location.formatName(location.epochPrefix)
		return pinned.writeChecked(ctx, cluster, end, name, func() error {
			if err := pinned.store.Write(ctx, name, blocks...); err != nil {
				return err
			}
			return pinned.writeLineage(ctx, segment, cluster)
		})
	})
	if err == nil {
		a.lastSegments.Store(segment.Partition, location)
	}
	return err
}

// writeChecked calls write, which stores segmentName and its lineage, if the location continues end.
func (a *Archive) writeChecked(
	ctx context.Context, cluster *config.Cluster, end End, segmentName string, write func() error,
) error {
	// A later segment proves the owner by the root of its predecessor.
	hasIdentity, err := a.refuseForeign(ctx, cluster, end.Index == 0)
	if err = cmp.Or(a.checkEnd(ctx, end, hasIdentity), err); err != nil {
		return err
	}
	epoch := end.Epochs[len(end.Epochs)-1]
	isFirstSegment := end.Index == epoch.ArchivedIndex
	// A superseded cluster begins no epoch in the archive: its successor could have one with the same ID.
	if isFirstSegment {
		if _, err := a.CheckCurrent(ctx, cluster.ID); err != nil {
			return err
		}
	}
	if err := write(); err != nil {
		return err
	}
	// See restore_fence.go.
	if _, err := a.CheckCurrent(ctx, cluster.ID); err != nil {
		return err
	}
	// Only an epoch's first lineage is new. The existence of a later one shows nothing.
	writtenNames := []string{segmentName}
	if isFirstSegment {
		writtenNames = append(writtenNames, getLineageName(end.Partition, epoch.Id))
	}
	if err := a.checkSameEndpoint(ctx, end, writtenNames); err != nil {
		return err
	}
	if !hasIdentity {
		if err := a.writeIdentity(ctx, cluster); err != nil {
			return err
		}
	}
	if isFirstSegment {
		return a.writeLineageMarker(ctx, end.Partition, epoch.Id)
	}
	return nil
}

// checkSameEndpoint follows a write of writtenNames. If a sole endpoint has changed, or has changed and returned, one of its reads fails.
func (a *Archive) checkSameEndpoint(ctx context.Context, end End, writtenNames []string) error {
	if !a.store.IsSoleEndpoint() {
		return nil
	}
	err := a.checkEnd(ctx, end, end.Index > 0) // A predecessor's root proves more than the identity.
	for index := 0; index < len(writtenNames) && err == nil; index++ {
		_, err = a.store.OpenObject(ctx, writtenNames[index])
	}
	return err
}

// CheckEnd returns ErrNotContinued unless the location has the segment that ends at end, or an accepted gap there.
func (a *Archive) CheckEnd(ctx context.Context, end End) error { return a.checkEnd(ctx, end, false) }

func (a *Archive) checkEnd(ctx context.Context, end End, hasIdentity bool) (err error) {
	if !hasIdentity {
		err = a.checkIdentity(ctx)
	}
	if err == nil && end.Index > 0 {
		err = a.checkLastSegment(ctx, end)
	}
	if err == nil {
		return nil
	}
	if a.checkExists(ctx, getGapName(end.Partition, end.Index)) == nil {
		return nil
	}
	if errors.Is(err, ErrGap) || errors.Is(err, blobstore.ErrNotFound) || errors.Is(err, blobstore.ErrDamaged) {
		return fmt.Errorf("%w: expected partition %d up to log index %d: %w",
			ErrNotContinued, end.Partition, end.Index, err)
	}
	return err
}

// FindArchivingEpoch returns the ID of the one of epochs that has archived the entry at index, or 0.
func FindArchivingEpoch(epochs []*corepb.Epoch, index uint64) (epochID uint64) {
	for _, epoch := range epochs {
		if epoch.ArchivedIndex < index {
			epochID = epoch.Id
		}
	}
	return epochID
}

// findEpochPrefix returns the prefix under which the history that epochs describes has archived the entry at index.
func findEpochPrefix(partition group.ID, epochs []*corepb.Epoch, index uint64) string {
	return getEpochPrefix(partition, FindArchivingEpoch(epochs, index))
}

func (a *Archive) checkLastSegment(ctx context.Context, end End) error {
	epochPrefix := findEpochPrefix(end.Partition, end.Epochs, end.Index)
	isMatch := func(r segmentLocation) bool { return r.lastIndex == end.Index && r.endLeaf == end.TreeSize }
	cached, _ := a.lastSegments.Load(end.Partition)
	location, _ := cached.(segmentLocation)
	if location.epochPrefix != epochPrefix || !isMatch(location) {
		var err error
		finder := a.newSegmentFinder()
		if location, err = finder.searchSegments(ctx, epochPrefix, end.TreeSize, isMatch); errors.Is(err, blobstore.ErrColdStorage) {
			// The end is in a cold pack. The name of the next segment has its position too.
			_, err = finder.searchSegments(ctx, epochPrefix, end.TreeSize, func(r segmentLocation) bool { return r.afterIndex == end.Index && r.beginLeaf == end.TreeSize })
			return err
		} else if err != nil {
			return err
		}
	}
	segment, err := a.openSegment(ctx, a.store.OpenObject, location)
	if errors.Is(err, blobstore.ErrColdStorage) {
		return nil // Its name has the end's position, and the random bits of its epoch.
	} else if err == nil {
		err = segment.object.CheckLength(ctx)
	}
	if err == nil && !bytes.Equal(segment.header.AuditRoot, end.AuditRoot) {
		err = fmt.Errorf("%w: %s ends with root %x, expected %x",
			ErrGap, segment.name, segment.header.AuditRoot, end.AuditRoot)
	}
	if err == nil && location.packed == nil { // A pack's reader belongs to one session.
		a.lastSegments.Store(end.Partition, location)
	}
	return err
}
