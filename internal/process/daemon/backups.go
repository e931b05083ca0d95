package daemon

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	backupPollInterval     = 250 * time.Millisecond
	backupProgressInterval = 30 * time.Second
)

// nodeBackups is a node's part in the scheduled backups. It is nil without a schedule.
type nodeBackups struct {
	location    *export.Location
	scheduler   backup.Scheduler
	failedNodes backup.FailedNodes
}

// openBackups returns nil without a backup section. closeBackups cancels the writes.
func (i *instance) openBackups() (_ *nodeBackups, closeBackups func(), _ error) {
	if !i.config.Backup.IsEnabled() {
		return nil, func() {}, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	store, err := blobstore.Open(ctx, i.config.Backup.BlobStore)
	if err != nil {
		cancel()
		return nil, nil, err
	}
	location := &export.Location{
		Store: backup.CurrentKeyStore{Store: store}, Schedule: i.config.Backup, ListKeyIDs: store.ListKeyIDs,
		RunTask: func(task func(context.Context)) { go task(ctx) },
	}
	return &nodeBackups{location: location}, func() {
		cancel()
		store.Close()
	}, nil
}

func (b *nodeBackups) getLocation() *export.Location {
	if b == nil {
		return nil
	}
	return b.location
}

// runBackupSchedule returns when ctx ends. A backup goes on if its node stops leading the control group.
func (i *instance) runBackupSchedule(ctx context.Context) {
	if i.backups == nil {
		return
	}
	scheduler := &i.backups.scheduler
	scheduler.Interval, scheduler.Create = i.config.Backup.GetInterval(), i.createScheduledBackup
	scheduler.GetUnixNanos, scheduler.Logger = i.node.GetUnixNanos, i.logger
	for delay.SleepFor(ctx, backupPollInterval) {
		if isBackupCoordinator(i.node, i.config.ID) {
			scheduler.RecordEpochs(listEpochIDs(i.node))
			scheduler.RunIfDue(ctx)
		}
	}
}

// listEpochIDs returns the epoch of each partition's last known leader, or 0.
func listEpochIDs(self *node.Node) (epochIDs []uint64) {
	for _, notice := range self.GetLeaderTable().Notices {
		epochIDs = append(epochIDs, recovery.GetEpochID(notice.GetTerm()))
	}
	return epochIDs
}

func isBackupCoordinator(self *node.Node, id group.NodeID) bool {
	return self.GetLeader(group.ControlID) == id && self.IsReady()
}

func (i *instance) createScheduledBackup(ctx context.Context) (*backup.Manifest, error) {
	meter := &backup.CreateMeter{}
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() {
		for delay.SleepFor(ctx, backupProgressInterval) {
			i.logger.Info("backup is running", "stored_group_count", meter.StoredGroupCount.Load(), "group_count", meter.GroupCount.Load(),
				"byte_count", meter.ByteCount.Load())
		}
	})
	return backup.CreateFromPeers(ctx, i.describePeers(), backup.CreateOptions{
		IsScheduled: true, EpochIDs: listEpochIDs(i.node), ExportID: rand.Uint64(), Meter: meter, FailedNodes: &i.backups.failedNodes,
	})
}

func (b *nodeBackups) collectMetrics(emit emitter, store *storage.Store) {
	var cutSeconds, intervalSeconds, failureCount float64
	if b != nil {
		chain, _ := export.ReadChain(store, b.location.Schedule.URL) // An error is the store's fault.
		cutSeconds, intervalSeconds = time.Duration(chain.GetLastCutUnixNanos()).Seconds(), b.location.Schedule.GetInterval().Seconds()
		failureCount = float64(b.scheduler.FailureCount.Load())
	}
	emit("backup_timestamp_seconds", "The cut of the last backup that this node knows the nodes to have written, or 0.", cutSeconds)
	emit("backup_interval_seconds", "The time between two scheduled backups, or 0 without a schedule.", intervalSeconds)
	emit("backup_failures_total", "Scheduled backups that this node has started, and that have failed.", failureCount)
}
