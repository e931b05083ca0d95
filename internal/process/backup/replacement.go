package backup

// A backup replaces another only if a restore accepts it. Its own objects do not show that: only the archive says
// which history a restore or an accepted loss has discarded. See journal/backup-retention.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
)

// maxPartReadCount bounds the parts that readChainParts holds in memory.
const maxPartReadCount = 8

// ErrNotInHistory means that a backup ends in discarded history, or in an epoch that has archived nothing.
var ErrNotInHistory = errors.New("the archive's current history does not contain it")

// ErrNotArchived accompanies ErrNotInHistory for a backup whose epoch is later than all that have archived a segment.
var ErrNotArchived = errors.New("which has archived nothing yet")

// HistoryCheck returns nil if manifest is part of the current history, and otherwise ErrNotInHistory or a failure of the archive.
type HistoryCheck func(ctx context.Context, manifest *Manifest) error

// OwnedArchive is the part of ledger.Archive that a HistoryCheck reads.
type OwnedArchive interface {
	Archive
	CheckOwner(ctx context.Context, cluster *config.Cluster) error
}

// currentHistory is what the archive shows of one partition, to the backups of one cluster.
type currentHistory struct {
	// lineage is nil if the partition has archived nothing.
	lineage *ledger.Lineage
	kept    History
	// isOfLastCluster is false if a restored cluster has replaced that one.
	isOfLastCluster bool
}

// NewHistoryCheck returns the HistoryCheck that reads archive, once for each cluster and partition. It is not safe for concurrent use.
func NewHistoryCheck(archive OwnedArchive, store ObjectStore) HistoryCheck {
	historiesByClusterID := map[string][]*currentHistory{}
	return func(ctx context.Context, manifest *Manifest) error {
		partitions, known := manifest.ListPartitions(), historiesByClusterID[manifest.Cluster.ID]
		if len(known) < len(partitions) {
			if err := archive.CheckOwner(ctx, manifest.Cluster); err != nil {
				return fmt.Errorf("read the archive: %w", err)
			}
			known = make([]*currentHistory, len(partitions))
			err := runForEach(ctx, min(getConcurrency(store), maxPartReadCount), partitions, func(ctx context.Context, id group.ID) (err error) {
				known[id], err = readCurrentHistory(ctx, archive, id, manifest)
				return describeGroupError(id, err)
			})
			if err != nil {
				return err
			}
			historiesByClusterID[manifest.Cluster.ID] = known
		}
		for _, id := range partitions {
			if err := known[id].checkEnd(manifest.GetGroup(id).End); err != nil {
				return describeGroupError(id, err)
			}
		}
		return nil
	}
}

func readCurrentHistory(ctx context.Context, archive Archive, id group.ID, manifest *Manifest) (*currentHistory, error) {
	p := &restoredPartition{History: History{History: &backuppb.History{}, Partition: id}}
	lineage, err := p.readCurrentLineage(ctx, &CutOptions{Archive: archive, Manifest: manifest})
	if errors.Is(err, ledger.ErrEmpty) {
		return &currentHistory{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the archive: %w", err)
	}
	_, restoreTime := config.SplitClusterID(manifest.Cluster.ID)
	return &currentHistory{lineage, History{History: p.History.History}, restoreTime >= lineage.RestoreTime && !p.HasKeptEpochs}, nil
}

// checkEnd is stricter than selectLineage: it also refuses a backup of which only the entries after the
// snapshot are discarded, and an epoch that has not passed its comparison with the archive.
func (h *currentHistory) checkEnd(end *backuppb.Position) error {
	epochID := recovery.GetEpochID(end.Term)
	if h.lineage == nil || epochID > h.lineage.GetEpochID() && h.isOfLastCluster && !slices.Contains(h.lineage.SkippedEpochIDs, epochID) {
		return fmt.Errorf("%w: it ends in epoch %d, %w", ErrNotInHistory, epochID, ErrNotArchived)
	}
	if !h.lineage.ContainsEpoch(ledger.KeptEpoch{Epoch: epochID, LastLogIndex: end.Index}) || !h.kept.wasKept(epochID, end.Index) {
		return fmt.Errorf("%w: it ends at log index %d of epoch %d", ErrNotInHistory, end.Index, epochID)
	}
	return nil
}

// checkReplacement runs checkHistory, and then reads all that a restore of replacement loads.
func checkReplacement(ctx context.Context, store ObjectStore, checkHistory HistoryCheck, replacement *Manifest) error {
	if err := checkHistory(ctx, replacement); err != nil {
		return err
	}
	return readChainParts(ctx, store, replacement)
}

// readChainParts compares each part that a restore of manifest reads with its hash.
func readChainParts(ctx context.Context, store ObjectStore, manifest *Manifest) error {
	chain, err := ReadChain(ctx, store, manifest)
	if err != nil {
		return err
	}
	var parts []partReference
	for _, described := range manifest.Groups {
		parts = append(parts, chain.listParts(group.ID(described.Group))...)
	}
	return runForEach(ctx, min(getConcurrency(store), maxPartReadCount), parts, func(ctx context.Context, part partReference) error {
		_, err := part.readPart(ctx, store)
		return err
	})
}

func haveSameOriginal(first, second *Manifest) bool {
	firstID, _ := config.SplitClusterID(first.Cluster.ID)
	secondID, _ := config.SplitClusterID(second.Cluster.ID)
	return firstID == secondID
}
