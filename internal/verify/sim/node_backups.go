package sim

// In half of the seeds that restore, the nodes write a chain of backups under faults, and the restore reads its end.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	maxSimulatedChainLength = 4
	backupPartBytes         = 64 << 10

	counterBackupWriteFailed = "fault.backup_write_failed"
	counterIncrementalBackup = "outcome.incremental_backup"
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
	err := backup.Prune(context.Background(), stored.store, backup.PruneOptions{
		Now: stored.manifest.GetCutTime(), OnDelete: func(string) {},
		CheckHistory: func(context.Context, *backup.Manifest, *backup.Manifest) error { return nil }, // The archive may be down.
	})
	n.require(err == nil, "prune the backups: %v", err)
	return stored
}
