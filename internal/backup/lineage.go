package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/backup/backuppb"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/ledger"
)

// selectLineage sets p.archiveEpoch to the archive's newest epoch, and drops the
// backup's entries that an earlier restore has discarded from that history.
func (p *partitionReplay) selectLineage(ctx context.Context, archive Archive) error {
	lineage, err := archive.ReadLineage(ctx, p.id, 0)
	if errors.Is(err, ledger.ErrEmpty) && p.machine.GetLedger().GetArchiveState().GetArchivedIndex() == 0 {
		p.isArchiveEmpty = true
		return nil // The partition had not written its first segment.
	} else if err != nil {
		return err
	}
	getEpochAt := func(index uint64) (epochID uint64) {
		for _, epoch := range lineage.Epochs {
			if epoch.FirstIndex <= index {
				epochID = epoch.Id
			}
		}
		return epochID
	}
	newestID := lineage.Epochs[len(lineage.Epochs)-1].Id
	backupEpochs := slices.Clone(p.machine.GetLineage().ListEpochs())
	for _, entry := range p.entries {
		if entry.Epoch != nil {
			backupEpochs = append(backupEpochs, &corepb.Epoch{Id: entry.Epoch.Id})
		}
	}
	if index := slices.IndexFunc(backupEpochs, func(epoch *corepb.Epoch) bool { return epoch.Id == newestID }); index >= 0 && index < len(backupEpochs)-1 {
		return nil // The backup is ahead of the archive.
	}
	epochID := p.machine.GetLineage().GetEpoch()
	if archivedID := getEpochAt(p.manifest.Snapshot.Index); archivedID != epochID {
		return fmt.Errorf("index %d belongs to epoch %d in the backup and to epoch %d in the archive; the backup is of another cluster, or of history that a restore has discarded",
			p.manifest.Snapshot.Index, epochID, archivedID)
	}
	if index := slices.IndexFunc(p.entries, func(entry *backuppb.Entry) bool {
		if entry.Epoch != nil {
			epochID = entry.Epoch.Id
		}
		return getEpochAt(entry.Position.Index) != epochID
	}); index >= 0 {
		p.entries = p.entries[:index]
	}
	p.archiveEpoch = newestID
	return nil
}
