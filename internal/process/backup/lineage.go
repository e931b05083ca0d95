package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// ErrDiscardedBackup means that the archive's current history does not contain the backup.
var ErrDiscardedBackup = errors.New(
	"the backup is of another cluster, or of history that a restore or a cold start has discarded")

// selectLineage sets p.lineage to the archive's current history and, if that continues the backup, p.ArchiveEpoch.
// It drops the backup's entries that an earlier restore has discarded from that history.
func (p *restoredPartition) selectLineage(ctx context.Context, options *CutOptions) error {
	lineage, err := p.readCurrentLineage(ctx, options)
	snapshot := p.replicas[0].snapshot
	switch {
	case err != nil && options.NoRollForward && options.NewArchive:
		return nil
	case errors.Is(err, ledger.ErrEmpty) && (options.NoRollForward || snapshot.ArchivedIndex == 0):
		return nil // The partition had not written its first segment, or its gap needs to be an accepted one.
	case err != nil:
		return fmt.Errorf("%w: %w", ErrArchive, err)
	}
	p.lineage = lineage
	if snapshot.FirstEpoch != 0 && snapshot.FirstEpoch != lineage.Epochs[0].Id {
		if int(p.Partition) >= lineage.Placement.RootPartitionCount {
			return fmt.Errorf("a restore has ended before the partition was added; %w", ErrDiscardedBackup)
		}
		return fmt.Errorf("%w: its first epoch is %d, expected %d", ledger.ErrForeign, lineage.Epochs[0].Id, snapshot.FirstEpoch)
	}
	epochID := snapshot.Epoch
	lastEpochID := epochID
	for _, entry := range p.Recorded {
		lastEpochID = max(lastEpochID, entry.Epoch.GetId())
	}
	if epochID != 0 && !p.wasKept(epochID, p.manifest.Snapshot.Index) { // An empty state precedes every history.
		return fmt.Errorf("the last restore ended before index %d of epoch %d; %w",
			p.manifest.Snapshot.Index, epochID, ErrDiscardedBackup)
	}
	_, restoreTime := config.SplitClusterID(options.Manifest.Cluster.ID)
	if lastEpochID > lineage.GetEpochID() && restoreTime >= lineage.RestoreTime {
		return nil // The backup's epoch has archived nothing; see checkUnarchivedEpoch.
	}
	getEpochAt := func(index uint64) (epochID uint64) {
		for _, epoch := range lineage.Epochs {
			if epoch.FirstIndex <= index {
				epochID = epoch.Id
			}
		}
		return epochID
	}
	if archivedID := getEpochAt(p.manifest.Snapshot.Index); archivedID != epochID {
		return fmt.Errorf("index %d belongs to epoch %d in the backup and to epoch %d in the archive; %w",
			p.manifest.Snapshot.Index, epochID, archivedID, ErrDiscardedBackup)
	}
	if index := slices.IndexFunc(p.Recorded, func(entry *backuppb.Entry) bool {
		epochID = cmp.Or(entry.Epoch.GetId(), epochID)
		return getEpochAt(entry.Position.Index) != epochID
	}); index >= 0 {
		p.LastBackupIndex = p.Recorded[index].Position.Index - 1
	}
	if p.ArchiveEpoch = lineage.GetEpochID(); options.RehearsedArchive != nil {
		p.ArchiveEndIndex = findLastObservedIndex(options.RehearsedArchive.GetEpochEnds(p.Partition), lineage.Epochs[len(lineage.Epochs)-1]) + 1
	}
	return nil
}

// findLastObservedIndex ignores the epochs before current, whose discarded entries may reach further, unless ends has only those.
func findLastObservedIndex(ends []ledger.EpochEnd, current *corepb.Epoch) uint64 {
	var currentIndex, earlierIndex uint64
	for _, end := range ends {
		if end.EpochID >= current.Id {
			currentIndex = max(currentIndex, end.Index, current.FirstIndex-1) // Its ancestors may have archived more of what it has inherited.
		} else {
			earlierIndex = max(earlierIndex, end.Index)
		}
	}
	return cmp.Or(currentIndex, earlierIndex)
}

// checkUnarchivedEpoch repeats a cold start's comparison with the archive, for a backup whose epoch has archived nothing.
// Old disks serve, and can be backed up, while the archive is unreadable. The restored cluster compares only its own epochs.
func (p *restoredPartition) checkUnarchivedEpoch(ctx context.Context, options *CutOptions) error {
	if p.lineage == nil || p.ArchiveEpoch != 0 {
		return nil
	}
	end, err := ledger.ReadEnd(p.Partition, p.machine)
	if err != nil {
		return err
	}
	comparison, err := options.Archive.CompareEnd(ctx, end, options.Manifest.Cluster)
	tails := comparison.Tails
	if err != nil {
		return fmt.Errorf("%w: %w", ErrArchive, err)
	}
	for _, tail := range tails {
		if tail.Entry == nil || !p.machine.GetLedger().HasUnarchivedEntry(tail.Entry) {
			return fmt.Errorf("%w: it was taken from disks older than the archive, which has log index %d of epoch %d; "+
				"name an earlier backup or, to discard those acknowledged commands, add --no-roll-forward", ErrDiscardedBackup, tail.Index, tail.EpochID)
		}
	}
	return nil
}

// readCurrentLineage sets p.KeptEpochs if a cluster was restored after the backup's, and has archived nothing of p.
// The current history is then the one that it began with.
func (p *restoredPartition) readCurrentLineage(ctx context.Context, options *CutOptions) (*ledger.Lineage, error) {
	selected, err := options.Archive.ReadLineage(ctx, p.Partition, 0)
	if err != nil {
		return nil, err
	}
	last, err := options.Archive.ReadLastRestore(ctx, options.Manifest.Cluster.ID)
	_, restoreTime := config.SplitClusterID(options.Manifest.Cluster.ID)
	if err != nil || last.Time <= max(restoreTime, selected.RestoreTime) || int(p.Partition) >= len(last.KeptEpochs) {
		return selected, err
	}
	keptEpochs := last.KeptEpochs[p.Partition]
	p.HasKeptEpochs = keptEpochs != nil
	for _, kept := range keptEpochs {
		p.KeptEpochs = append(p.KeptEpochs, &backuppb.KeptEpoch{Epoch: kept.Epoch, LastLogIndex: kept.LastLogIndex})
	}
	return options.Archive.ReadKeptLineage(ctx, p.Partition, selected, keptEpochs)
}
