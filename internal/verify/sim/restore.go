package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	// ModeRestore takes a backup under faults, later loses every disk, and restores the cluster.
	ModeRestore Mode = "restore"
	// From firstRestoreSeed on, one seed in restoreSeedInterval has ModeRestore.
	firstRestoreSeed    = 1000
	restoreSeedInterval = 4

	// faultyBackupCount attempts at a backup have faults injected between their steps.
	faultyBackupCount = 2
	exportTimeout     = 6 * time.Second

	counterBackupFailed          = "outcome.backup_failed"
	counterBackupReplyLost       = "fault.backup_reply_lost"
	counterRestoredInFlight      = "outcome.restored_transaction_in_flight"
	counterRestoreLostClaim      = "outcome.restore_lost_claim"
	counterRestoreAfterKeyExpiry = "outcome.restore_after_key_expiry"
	counterSecondRestore         = "fault.second_restore"
)

var restoreCounterNames = []string{
	faultCounterPrefix + string(ModeRestore), counterBackupFailed, counterBackupReplyLost,
	counterRestoredInFlight, counterRestoreLostClaim, counterRestoreAfterKeyExpiry,
	counterStatementSupplied, counterRestoreInterrupted, counterBackupWriteFailed, counterIncrementalBackup,
}

// backupSource implements backup.Source. Its calls run the simulation.
type backupSource struct {
	*simulation
	faultRate float64
}

func (b *backupSource) Sleep(_ context.Context, duration time.Duration) { b.runFor(duration) }

func (b *backupSource) Export(_ context.Context, node *wire.NodeDescription, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	s, target := b.simulation, drawElement(b.random, b.machines...)
	if node != nil {
		target = s.machines[node.Id-1]
	}
	if s.drawChance(b.faultRate) {
		s.nemesis.injectFaultsFor(time.Millisecond)
	}
	// The long delays separate the snapshots by many transactions.
	if s.runFor(s.drawLatency()); request.Step != backuppb.ExportRequest_STEP_READ && request.Step != backuppb.ExportRequest_STEP_STORE_PART {
		s.runFor(s.drawDuration(drawElement(s.random, 0, 20*time.Millisecond, 300*time.Millisecond)))
	}
	var response *backuppb.ExportResponse
	process := target.process
	target.deliverInput(func() {
		target.node.Export(request.CloneVT(), func(received *backuppb.ExportResponse) { response = received.CloneVT() })
	})
	s.runUntil(exportTimeout, func() bool { return response != nil || target.node == nil || target.process != process })
	if response == nil {
		return nil, errors.New("no response")
	}
	if s.drawChance(b.faultRate) {
		s.counts[counterBackupReplyLost]++
		return nil, errors.New("the response was lost")
	}
	return response, nil
}

// storedBackup has the simulated times at which its successful attempt began and ended.
type storedBackup struct {
	store              *blobstore.Store
	manifest           *backup.Manifest
	startTime, endTime time.Duration
	// report is that of the last restore from it.
	report *backup.Report
}

// createBackup injects faults between the steps of the first faultyAttemptCount attempts.
func (o *operator) createBackup(faultyAttemptCount int) *storedBackup {
	store := createBackupStore()
	created, attemptCount := o.retryBackup(store, backup.CreateOptions{Store: store, PartBytes: backupPartBytes}, faultyAttemptCount)
	complete, incomplete, err := backup.ListNames(context.Background(), store)
	o.require(err == nil && len(complete) == 1 && len(incomplete) == 0, "%d attempts left the backups %v and the incomplete %v: %v", attemptCount, complete, incomplete, err)
	return created
}

func (o *operator) retryBackup(store *blobstore.Store, options backup.CreateOptions, faultyAttemptCount int) (*storedBackup, int) {
	created, attemptCount := &storedBackup{store: store}, 0
	o.waitUntil("a backup", func() bool {
		source := &backupSource{simulation: o.simulation}
		if attemptCount++; attemptCount <= faultyAttemptCount {
			source.faultRate = 0.03
		}
		var err error
		created.startTime = o.GetElapsed()
		options.Source, options.ExportID = source, o.random.Uint64()
		created.manifest, err = backup.Create(context.Background(), options)
		if o.logger.Info("backup", "error", err); err != nil {
			o.counts[counterBackupFailed]++
		}
		return err == nil
	})
	created.endTime = o.GetElapsed()
	return created, attemptCount
}

// restoreAllDisks injects faults before the backup, during it, until the loss of the cluster, and afterwards.
func (n *nemesis) restoreAllDisks() {
	n.injectFaultsFor(n.drawDuration(faultPeriod / 4))
	n.jobs.extendLoad()
	stored := n.createLastBackup()
	n.payBeforeLoss()
	n.injectFaultsFor(n.drawDuration(faultPeriod / 4))
	later := n.createLaterBackup(stored)
	original := n.loseAndRestoreCluster(stored)
	if n.hasProcedures && n.drawChance(0.8) {
		n.counts[counterSecondRestore]++
		if n.drawChance(0.4) {
			n.restoreAgainBeforeArchiving(stored)
		} else {
			n.restoreAgain(original, stored)
		}
	} else if later != nil {
		n.verifyPruneAfterRestore(stored, later)
	}
	n.runFor(n.drawDuration(maxFaultDuration))
	n.injectFaultsFor(faultPeriod / 2)
}

// restoreAgainBeforeArchiving loses the restored cluster while only its marker tells where its history begins.
func (n *nemesis) restoreAgainBeforeArchiving(stored *storedBackup) {
	mount := n.archive.mount
	mount.Backend, n.operator.isArchiveDownUntilLoss = mount.mountPoint, true
	n.injectFaultsFor(n.drawDuration(faultPeriod / 2))
	n.loseAndRestoreCluster(stored)
	mount.Backend, n.operator.isArchiveDownUntilLoss = mount.mounted, false
}

// restoreAgain loses the restored cluster, sometimes after resubmissions, the return of the original or a backup of its own.
func (n *nemesis) restoreAgain(original *originalCluster, stored *storedBackup) {
	if n.drawChance(0.3) {
		n.operator.resubmitLostClaims()
	}
	if n.drawChance(0.3) {
		stored = n.createLastBackup()
	}
	if n.drawChance(0.5) {
		original.startNodes()
		n.injectFaultsFor(coldStartDuration + n.drawDuration(successorPollInterval))
	}
	n.injectFaultsFor(n.drawDuration(faultPeriod))
	n.loseAndRestoreCluster(stored)
}

// loseAndRestoreCluster returns the lost cluster.
func (n *nemesis) loseAndRestoreCluster(stored *storedBackup) *originalCluster {
	// The gateway forgets its keys only if no pending repair starts a node.
	outlastsKeys := n.drawChance(0.3)
	n.waitUntil("the repair of all faults", func() bool { return !outlastsKeys || n.activeCount == 0 })
	n.operator.decideBeforeLoss()
	prepared := n.operator.endClusterAndFence(stored)
	original, report := n.saveOriginalCluster(), prepared.cut.Report
	stored.report = report
	record := rollback{firstBackupTime: stored.startTime, lastBackupTime: stored.endTime, restoreTime: n.GetElapsed()}
	if record.keepsOutputs = len(report.HoldCauses) == 0; prepared.rollsForward {
		record.lastBackupTime = record.restoreTime
	}
	n.logger.Info("fault", "name", n.mode, "hold_causes", report.HoldCauses, "backup_time", record.firstBackupTime)
	if n.archive.locations.hasFault() {
		n.counts[counterRestoreWithoutLocation]++
	}
	if n.regions != nil && n.regions.outage != nil {
		n.counts[counterRestoreWithoutZone]++
	}
	n.outputs.verifyCut(prepared)
	n.operator.installCut(prepared)
	record.isKept = n.verifier.classifyClaims(report, record.firstBackupTime)
	n.recordRollback(record)
	n.counts[faultCounterPrefix+string(n.mode)]++
	if outlastsKeys {
		n.counts[counterRestoreAfterKeyExpiry]++
		n.runFor(gatewayKeyRetention)
	}
	for _, m := range n.machines {
		n.scheduleRepair(m.startProcess)
	}
	return original
}

func (o *operator) installCut(prepared *preparedRestore) {
	for _, m := range o.machines {
		m.installDisk(simdisk.New(o.Scheduler))
		m.backups, m.damage, m.isCorrupt = nil, damageNone, false
		o.useOfflineStore(m.disk, func(nodeStore *storage.Store) {
			err := prepared.cut.Install(context.Background(), nodeStore, prepared.layout.ListHostedGroups(m.id))
			o.require(err == nil, "restore node %s: %v", m.id, err)
		})
		m.disk.LosePower()
	}
	o.foundSuccessor(prepared.cut, prepared.clusterID)
	o.cluster.IsRestored, o.servedRestore = true, prepared
}

// foundSuccessor gives the restored cluster its own ID and keys, and makes its cut final in the archive.
// Package daemon does the latter only after the cold starts.
func (o *operator) foundSuccessor(cut *backup.Cut, clusterID string) {
	ctx, successor := context.Background(), *addPartitionsToConfig(o.cluster, len(cut.Report.Partitions))
	// The memberships that the authority has signed name the old nodes' keys.
	o.spares.lists = nil
	successor.ID = clusterID
	successor.ProtocolVersion, successor.Gateways = version.Supported.Newest, slices.Clone(successor.Gateways)
	for _, m := range o.machines {
		m.signers = nil
		m.addSigningKey()
	}
	successor.AuditMemberships = o.keys.Authority.CertifyPartitions(successor.PartitionReplicas,
		func(id group.NodeID) *audit.Signer { return o.machines[id-1].getSigner() })
	successor.HoldCauses = cut.Restore.HoldCauses
	o.cluster = &successor
	var err error
	for _, end := range cut.ArchiveEnds {
		err = errors.Join(err, o.archive.CheckEnd(ctx, end))
	}
	err = errors.Join(err, o.archive.RecordServing(ctx, o.cluster))
	o.require(err == nil, "restore: continue the archive: %v", err)
}

func (s *simulation) hasArchivedPartition() bool {
	for partition := range group.ID(s.cluster.Placement.GetPartitionCount()) {
		if _, err := s.archive.ReadLineage(context.Background(), partition, 0); err == nil {
			return true
		}
	}
	return false
}

func (o *operator) useOfflineStore(disk *simdisk.Disk, action func(*storage.Store)) {
	process := o.NewProcess()
	defer process.Kill()
	store, err := storage.Open(storage.Options{Disk: disk, Runtime: process, Limits: storage.GetSmallLimits()})
	o.require(err == nil, "open an offline store: %v", err)
	action(store)
	err = store.Close()
	o.require(err == nil, "close an offline store: %v", err)
}

// classifyClaims returns, for each claim with a receipt, whether report says that the receipt is still valid.
func (v *verifier) classifyClaims(report *backup.Report, backupTime time.Duration) map[*claim]bool {
	for _, partition := range report.Partitions {
		v.counts[counterRestoredInFlight] += partition.PendingAttemptCount
	}
	isKept := map[*claim]bool{}
	for _, c := range v.workload.claims {
		if c.receipt == nil {
			continue
		}
		partition := report.Partitions[c.receipt.Partition]
		isKept[c] = isReceiptKept(report, c.receipt)
		if v.workload.mayBeLost(c) {
			v.require(!isKept[c], "P2: the restore revives claim %d, which an earlier restore has discarded", c.index)
			continue
		}
		v.require(isKept[c] || c.receipt.LogIndex > partition.LogIndex || len(v.nemesis.rollbacks) > 0,
			"P1: the report ends at log index %d, but omits the receipt at %s", partition.LogIndex, receiptPosition{c.receipt})
		if isKept[c] {
			continue
		}
		c.discardTime = cmp.Or(c.discardTime, v.GetElapsed())
		v.counts[counterRestoreLostClaim]++
		receiptUnixNanos := v.GetUnixNanos() - int64(v.GetElapsed()-c.firstReceiptTime)
		v.require(c.firstReceiptTime >= backupTime, "P1: the restore lost claim %d, which was acknowledged before the backup", c.index)
		v.require(receiptUnixNanos+core.MaxClockSkewNanos >= partition.LostAfter.UnixNano(),
			"P1: the restore lost claim %d, which was acknowledged before the reported time %s", c.index, partition.LostAfter)
	}
	return isKept
}

// verifyDiscardedClaims requires that the audit trees have been read.
func (v *verifier) verifyDiscardedClaims() {
	for _, c := range v.workload.claims {
		if isKept, hadReceipt := v.nemesis.rollback.isKept[c]; hadReceipt && !isKept {
			v.require(!c.isExecuted, "P2: claim %d is reported as lost, but is in the audit tree", c.index)
		}
	}
}

// waitForCatalog requires that the catalog learns of the deployments that only the archive had.
func (s *simulation) waitForCatalog() {
	s.waitUntil("the catalog to name the partitions' active versions", func() bool {
		activeCodeHashes := map[string][]byte{}
		for _, module := range s.machines[0].node.GetCatalog().GetWireCatalog().Modules {
			if module.ActiveCodeHash != nil {
				activeCodeHashes[module.Name] = module.ActiveCodeHash
			}
		}
		for partition := range s.cluster.Placement.GetPartitionCount() {
			if !maps.EqualFunc(activeCodeHashes, s.getPartitionStatus(partition).ActiveCodeHashes, bytes.Equal) {
				return false
			}
		}
		return true
	})
}
