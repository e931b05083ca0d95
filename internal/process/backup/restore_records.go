package backup

// The archive says which backups a restore has discarded only once the restored cluster has started.
// So a restore leaves a record beside the backups; see deletion.go.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// RecordRestore makes Prune keep the backup called name until one that began after restoreTime replaces it.
// The restore may discard the history of every backup in between.
func RecordRestore(ctx context.Context, store ObjectStore, name string, restoreTime time.Time) error {
	return store.Write(ctx, export.RestorePrefix+formatNameTime(restoreTime)+"-"+name, nil)
}

// parseRestoreRecord returns timeText in the format with which the names of backups begin.
func parseRestoreRecord(record string) (timeText, backupName string) {
	timeText, backupName, _ = strings.Cut(strings.TrimPrefix(record, export.RestorePrefix), "-")
	return timeText, backupName
}

// CheckLaterBackupsAreKept returns an error if store has a backup after report.Backup whose history the restore discards.
// Without a record of the restore, Prune would take that backup for a replacement.
func CheckLaterBackupsAreKept(ctx context.Context, store ObjectStore, report *Report) error {
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	for _, name := range slices.Backward(names) {
		if name <= report.Backup {
			break
		}
		later, err := rereadManifest(ctx, store, name)
		if errors.Is(err, blobstore.ErrDamaged) {
			continue
		} else if err != nil {
			return err
		}
		if later.Cluster.ID != report.ClusterID || slices.ContainsFunc(report.Partitions, func(kept *PartitionReport) bool {
			return later.GetGroup(group.ID(kept.Partition)).GetSnapshot().GetIndex() > kept.LogIndex
		}) {
			return fmt.Errorf("the restore discards the history of backup %s, for which 'quorate backup prune' would delete %s", name, report.Backup)
		}
		break // The snapshots of earlier backups precede those of this one.
	}
	return err
}
