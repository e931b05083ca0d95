package sim

// A restore reads the archive, and only its nodes' first start fences the predecessors. These scenarios
// put the original's writes, or another restore, between the two. Without the archive lease, only the fence protects them.

import (
	"context"
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/worker"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	// restoreTimeStep leaves an unused cluster ID on either side of each restore's.
	restoreTimeStep = 3 * time.Microsecond

	counterRestoreUntil       = "fault.restore_until"
	counterRestoreDuringWrite = "fault.restore_during_write"
	counterStaleRestore       = "outcome.stale_restore_refused"
	counterRacingRestore      = "outcome.racing_restore_refused"
)

// preparedRestore is the result of `quorate backup restore`.
type preparedRestore struct {
	options     backup.CutOptions
	cut         *backup.Cut
	scratch     *storage.Store
	observation *ledger.Observation
	// layout has the groups of the restored cluster.
	layout       *config.Cluster
	rollsForward bool
	isLatestCut  bool
	// clusterID is set by fencePredecessors.
	clusterID string
}

// prepareRestore runs no event of the simulation. options needs only the fields that select the cut.
func (s *simulation) prepareRestore(stored *storedBackup, options backup.CutOptions) (prepared *preparedRestore, err error) {
	ctx, scheduler := context.Background(), simloop.NewScheduler(0)
	prepared = &preparedRestore{rollsForward: !options.NoRollForward, isLatestCut: !options.NoRollForward && options.Until.IsZero()}
	prepared.scratch, err = storage.Open(storage.Options{
		Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess(), Limits: storage.GetSmallLimits(),
	})
	s.require(err == nil, "open a scratch store: %v", err)
	archive := s.archive.locations.openRestoreView()
	prepared.observation, err = archive.ReadObservation(ctx, s.cluster)
	s.require(err == nil, "list the archive: %v", err)
	options.Store, options.Manifest, options.Archive = stored.store, stored.manifest, archive
	options.Scratch, options.Loader, options.PartitionCount = prepared.scratch, s.module, len(prepared.observation.EpochEnds)
	prepared.layout = addPartitionsToConfig(s.cluster, len(options.ListPartitions()))
	local := worker.New(worker.Config{Store: prepared.scratch, Backups: stored.store, Archive: archive, Loader: s.module})
	defer local.Close()
	options.Targets = []*backup.Target{{Worker: local, Groups: options.ListPartitions()}}
	prepared.options = options
	prepared.cut, err = backup.BuildCut(ctx, options)
	return prepared, err
}

// prepareRandomRestore selects the latest cut, --until or --no-roll-forward.
func (o *operator) prepareRandomRestore(stored *storedBackup) *preparedRestore {
	options := backup.CutOptions{NoRollForward: !o.drawChance(0.6) || !o.hasArchivedPartition()}
	if o.hasProcedures && options.NoRollForward && o.hasArchivedPartition() && o.drawChance(0.5) {
		o.counts[counterRestoreUntil]++
		// A restore refuses a time before any snapshot of its backup.
		untilUnixNanos := o.GetUnixNanos() - int64(o.drawDuration(o.GetElapsed()-stored.endTime)) + core.MaxClockSkewNanos
		options = backup.CutOptions{Until: time.Unix(0, max(untilUnixNanos, stored.manifest.CutUnixNanos))}
	}
	o.logger.Info("prepare a restore", "no_roll_forward", options.NoRollForward, "until", options.Until)
	prepared, err := o.prepareRestore(stored, options)
	o.require(err == nil, "restore: %v", err)
	o.verifyRestoreOnNodes(prepared)
	return prepared
}

// fencePredecessors is the first start of the restored nodes.
func (o *operator) fencePredecessors(prepared *preparedRestore, restoreTime time.Time) error {
	ctx, successor := context.Background(), *o.cluster
	prepared.clusterID = config.MakeSuccessorID(o.cluster.ID, restoreTime)
	successor.ID, successor.HoldCauses = prepared.clusterID, prepared.cut.Restore.HoldCauses
	if err := o.archive.RecordRestore(ctx, &successor, prepared.cut.Restore); err != nil {
		return err
	}
	return o.archive.VerifyRestore(ctx, &successor, prepared.observation)
}

func (o *operator) advanceRestoreTime() time.Time {
	o.lastRestoreUnixNanos = max(o.GetUnixNanos(), o.lastRestoreUnixNanos+int64(restoreTimeStep))
	return time.Unix(0, o.lastRestoreUnixNanos)
}

// isSealed reports whether a restore has written a marker after that of clusterID.
func (o *operator) isSealed(clusterID string) bool {
	return o.lastRestoreUnixNanos != 0 && clusterID != config.MakeSuccessorID(clusterID, time.Unix(0, o.lastRestoreUnixNanos))
}

func (o *operator) prepareAndFence(stored *storedBackup) *preparedRestore {
	prepared := o.prepareRandomRestore(stored)
	err := o.fencePredecessors(prepared, o.advanceRestoreTime())
	o.require(err == nil, "a restore of an unchanged archive cannot start: %v", err)
	return prepared
}

// endClusterAndFence ends all processes. It returns a restore that has passed its first start, before or after that.
func (o *operator) endClusterAndFence(stored *storedBackup) (fenced *preparedRestore) {
	var early *preparedRestore
	if o.hasProcedures && o.drawChance(0.4) {
		fenced = o.restoreDuringWrite(stored)
	} else if o.hasProcedures && o.drawChance(0.5) {
		early = o.prepareRandomRestore(stored)
		o.runFor(o.drawDuration(successorPollInterval))
	}
	for _, m := range o.machines {
		m.endProcess()
	}
	o.startRacingRestore()
	if early != nil {
		err := o.fencePredecessors(early, o.advanceRestoreTime())
		if err == nil {
			return early
		}
		o.require(errors.Is(err, ledger.ErrStaleRestore), "start a restore of a running cluster: %v", err)
		o.counts[counterStaleRestore]++
	}
	if fenced == nil {
		fenced = o.prepareAndFence(stored)
	}
	return fenced
}

// restoreDuringWrite delays one write of the running cluster past a whole restore, and lets
// that cluster run until it would find the marker. It returns nil if the cluster writes nothing.
func (o *operator) restoreDuringWrite(stored *storedBackup) (fenced *preparedRestore) {
	mount := o.archive.mount
	mount.beforeWrite = func() { mount.beforeWrite, fenced = nil, o.prepareAndFence(stored) }
	o.runUntil(successorPollInterval, func() bool { return fenced != nil })
	if mount.beforeWrite = nil; fenced != nil {
		o.counts[counterRestoreDuringWrite]++
		o.runFor(successorPollInterval)
	}
	return fenced
}

// startRacingRestore starts a restore that read the archive together with the one that has since served.
func (o *operator) startRacingRestore() {
	if o.servedRestore == nil {
		return
	}
	racing := *o.servedRestore
	_, servedUnixMicros := config.SplitClusterID(racing.clusterID)
	err := o.fencePredecessors(&racing, time.UnixMicro(servedUnixMicros+drawElement[int64](o.random, -1, 1)))
	o.require(errors.Is(err, ledger.ErrStaleRestore) || errors.Is(err, ledger.ErrSuperseded),
		"P3: a restore that lacks the history of cluster %s got %v at its first start, expected a refusal", o.cluster.ID, err)
	o.counts[counterRacingRestore]++
}
