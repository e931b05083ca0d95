package sim

// In half of the seeds that restore, the nodes write a chain of backups under faults, and the restore reads its end.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	maxSimulatedChainLength = 4
	backupPartBytes         = 64 << 10

	counterBackupWriteFailed  = "fault.backup_write_failed"
	counterReplacementSkipped = "outcome.replacement_skipped"
	counterIncrementalBackup  = "outcome.incremental_backup"
)

func createBackupStore() *blobstore.Store {
	return blobstore.NewWithBackend(createEmptyBackend(), func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })
}

// backupLocation implements export.ObjectWriter for all nodes.
type backupLocation struct {
	simulation *simulation
	store      *blobstore.Store
	// isUnlisted denies the nodes a listing.
	isUnlisted bool
}

// getBackupLocation returns nil unless the nodes of this seed write backups.
func (s *simulation) getBackupLocation() *export.Location {
	if s.mode != ModeRestore || s.seed/restoreSeedInterval%2 == 0 {
		return nil
	}
	if s.backups == nil {
		s.backups = &backupLocation{s, createBackupStore(), s.seed/restoreSeedInterval%3 == 0}
	}
	return &export.Location{
		Store: s.backups, Schedule: config.Backup{BlobStore: config.BlobStore{URL: "s3://backups"}}, PartBytes: backupPartBytes,
		RunTask: func(task func(context.Context)) {
			s.Schedule(s.drawDuration(50*time.Millisecond), func() { task(context.Background()) })
		},
	}
}

func (l *backupLocation) Write(ctx context.Context, name string, blocks ...[]byte) error {
	s := l.simulation
	if !s.drawChance(0.05) {
		return l.store.Write(ctx, name, blocks...)
	}
	if s.counts[counterBackupWriteFailed]++; s.drawChance(0.5) {
		s.require(l.store.Write(ctx, name, blocks...) == nil, "write %s", name)
	}
	return errors.New("the write has an unknown outcome")
}

func (l *backupLocation) List(ctx context.Context, prefix string) ([]string, error) {
	if l.isUnlisted {
		return nil, blobstore.ErrListingDenied
	}
	return l.store.List(ctx, prefix)
}

// createLastBackup returns the backup from which the cluster will be restored.
func (n *nemesis) createLastBackup() (stored *storedBackup) {
	if n.backups == nil || !slices.ContainsFunc(n.machines, func(m *machine) bool { return m.node != nil }) {
		return n.operator.createBackup(faultyBackupCount)
	}
	for range 1 + n.random.IntN(maxSimulatedChainLength) {
		n.injectFaultsFor(n.drawDuration(faultPeriod / 16))
		stored, _ = n.operator.retryBackup(n.backups.store, backup.CreateOptions{}, 1)
		if stored.manifest.ParentName != "" {
			n.counts[counterIncrementalBackup]++
		}
	}
	// The restore must not miss what a retention of no length deletes.
	n.pruneBackups(stored.manifest.GetCutTime())
	return stored
}

// pruneBackups returns the names that a retention of no length deletes at now. Only an outage of the archive may fail it.
func (n *nemesis) pruneBackups(now time.Time) (deletedNames []string) {
	checkHistory := backup.NewHistoryCheck(n.archive, n.backups.store)
	var archiveErr error
	err := backup.Prune(context.Background(), n.backups.store, backup.PruneOptions{
		Now: now, OnDelete: func(name string) { deletedNames = append(deletedNames, name) },
		OnSkip: func(string, error) { n.counts[counterReplacementSkipped]++ },
		CheckHistory: func(ctx context.Context, manifest *backup.Manifest) error {
			archiveErr = checkHistory(ctx, manifest)
			return archiveErr
		},
	})
	n.require(err == nil || archiveErr != nil && errors.Is(err, archiveErr) && len(deletedNames) == 0, "prune the backups: %v", err)
	return deletedNames
}

// createLaterBackup returns nil, or a full backup after stored whose history the restore from stored may discard.
func (n *nemesis) createLaterBackup(stored *storedBackup) *backup.Manifest {
	if n.backups == nil || stored.store != n.backups.store || n.seed/restoreSeedInterval%4 != 3 {
		return nil
	}
	later, _ := n.operator.retryBackup(stored.store, backup.CreateOptions{IsFull: true}, 1)
	return later.manifest
}

// verifyPruneAfterRestore writes no record of the restore, so only the archive shows whether later replaces stored.
func (n *nemesis) verifyPruneAfterRestore(stored *storedBackup, later *backup.Manifest) {
	isDiscarded := slices.ContainsFunc(stored.report.Partitions, func(kept *backup.PartitionReport) bool {
		return later.GetGroup(group.ID(kept.Partition)).GetEnd().GetIndex() > kept.LogIndex
	})
	deletedNames := n.pruneBackups(later.GetCutTime().Add(time.Second))
	n.require(!isDiscarded || !slices.Contains(deletedNames, stored.manifest.Name),
		"prune has deleted backup %s for %s, whose history the restore has discarded", stored.manifest.Name, later.Name)
}
