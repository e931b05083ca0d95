package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// ErrDiscardedBackup means that the archive's current history does not contain the backup.
var ErrDiscardedBackup = errors.New(
	"the backup is of another cluster, or of history that a restore or a cold start has discarded")

// selectLineage sets p.lineage to the archive's current history and, if that continues the backup, p.archiveEpoch.
// It drops the backup's entries that an earlier restore has discarded from that history.
func (p *partitionReplay) selectLineage(ctx context.Context, options *CutOptions) error {
	lineage, err := p.readCurrentLineage(ctx, options)
	switch {
	case err != nil && options.NoRollForward && options.NewArchive:
		return nil
	case errors.Is(err, ledger.ErrEmpty) &&
		(options.NoRollForward || p.machine.GetLedger().GetArchiveState().GetArchivedIndex() == 0):
		return nil // The partition had not written its first segment, or its gap needs to be an accepted one.
	case err != nil:
		return fmt.Errorf("%w: %w", ErrArchive, err)
	}
	p.lineage = lineage
	if epochs := p.machine.GetLineage().ListEpochs(); len(epochs) > 0 && epochs[0].Id != lineage.Epochs[0].Id {
		return fmt.Errorf("%w: its first epoch is %d, expected %d", ledger.ErrForeign, lineage.Epochs[0].Id, epochs[0].Id)
	}
	epochID := p.machine.GetLineage().GetEpoch()
	lastEpochID := epochID
	for _, entry := range p.entries {
		lastEpochID = max(lastEpochID, entry.Epoch.GetId())
	}
	if !p.wasKept(epochID, p.manifest.Snapshot.Index) {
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
	if index := slices.IndexFunc(p.entries, func(entry *backuppb.Entry) bool {
		epochID = cmp.Or(entry.Epoch.GetId(), epochID)
		return getEpochAt(entry.Position.Index) != epochID
	}); index >= 0 {
		p.entries = p.entries[:index]
	}
	p.archiveEpoch = lineage.GetEpochID()
	return nil
}

// checkUnarchivedEpoch repeats a cold start's comparison with the archive, for a backup whose epoch has archived nothing.
// Old disks serve, and can be backed up, while the archive is unreadable. The restored cluster compares only its own epochs.
func (p *partitionReplay) checkUnarchivedEpoch(ctx context.Context, options *CutOptions) error {
	if p.lineage == nil || p.archiveEpoch != 0 {
		return nil
	}
	end, err := ledger.ReadEnd(p.id, p.machine)
	if err != nil {
		return err
	}
	tails, err := options.Archive.ListTails(ctx, end, options.Manifest.Cluster)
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

// readCurrentLineage sets p.keptEpochs if a cluster was restored after the backup's, and has archived nothing of p.
// The current history is then the one that it began with.
func (p *partitionReplay) readCurrentLineage(ctx context.Context, options *CutOptions) (*ledger.Lineage, error) {
	selected, err := options.Archive.ReadLineage(ctx, p.id, 0)
	if err != nil {
		return nil, err
	}
	last, err := options.Archive.ReadLastRestore(ctx, options.Manifest.Cluster.ID)
	_, restoreTime := config.SplitClusterID(options.Manifest.Cluster.ID)
	if err != nil || last.Time <= max(restoreTime, selected.RestoreTime) || int(p.id) >= len(last.KeptEpochs) {
		return selected, err
	}
	p.keptEpochs = last.KeptEpochs[p.id]
	return options.Archive.ReadKeptLineage(ctx, p.id, selected, p.keptEpochs)
}

// wasKept reports whether p.keptEpochs permit the entry at index, which belongs to epochID.
func (p *partitionReplay) wasKept(epochID, index uint64) bool {
	return p.keptEpochs == nil || slices.ContainsFunc(p.keptEpochs, func(kept ledger.KeptEpoch) bool {
		return kept.Epoch == epochID && index <= kept.LastLogIndex
	})
}
