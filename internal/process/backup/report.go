package backup

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	// ReportFileName is the name of the Report in a restored cluster's directory.
	ReportFileName = "restore-report.json"

	reportFormatVersion = 1
	// maxReportedCommandIDs bounds the IDs of discarded commands, for each partition.
	maxReportedCommandIDs = 10_000
)

// Report says what a restore has kept, and so what it may have lost.
type Report struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Backup        string `json:"backup"`
	// BackupTime is also the age of the control group's state.
	BackupTime time.Time `json:"backup_time"`
	// LostAfter is the earliest LostAfter of the partitions, except the spares.
	LostAfter  time.Time          `json:"lost_after"`
	Partitions []*PartitionReport `json:"partitions"`
	// HoldCauses is empty if the restored history has every intent that a gateway has received.
	HoldCauses []config.HoldCause `json:"hold_causes,omitempty"`
	// ListTime is when the restore had listed the archive, by its own clock.
	ListTime time.Time `json:"-"`
}

// PartitionReport describes the end of one partition's restored history.
// Receipts of the old cluster with a log_index above LogIndex are void.
type PartitionReport struct {
	Partition int    `json:"partition"`
	Epoch     uint64 `json:"epoch"`
	LogIndex  uint64 `json:"log_index"`
	TreeSize  uint64 `json:"tree_size"`
	AuditRoot string `json:"audit_root"`
	// KeptEpochs decides about every receipt, also those that an earlier restore or cold start has voided.
	KeptEpochs []ledger.KeptEpoch `json:"kept_epochs"`
	// LostAfter is a time before which no lost command was acknowledged.
	LostAfter time.Time `json:"lost_after"`
	// RolledForwardLeafCount counts the leaves after the backup's last entry.
	RolledForwardLeafCount uint64 `json:"rolled_forward_leaf_count"`
	// PendingAttemptCount counts the transactions in flight whose home is this partition.
	PendingAttemptCount uint64 `json:"pending_attempt_count"`
	// PendingIntentCount counts the intents that reconciliation will look up.
	PendingIntentCount uint64 `json:"pending_intent_count"`

	// DiscardedLeafCount counts the leaves after the cut that the backup or the archive holds.
	DiscardedLeafCount uint64 `json:"discarded_leaf_count"`
	// DiscardedCommandIDs were submitted in those entries, or are undecided at the cut.
	// Only an ID that is older than the dedup retention may be a retry of a command that was kept.
	DiscardedCommandIDs []uuid.UUID `json:"discarded_command_ids"`
	// DiscardedIsIncomplete is true if there were too many IDs, or the rest of the archive could not be read.
	DiscardedIsIncomplete bool `json:"discarded_is_incomplete"`

	// newestEpoch includes the discarded entries.
	newestEpoch uint64
}

// ReadReport returns the report in a restored cluster's directory.
func ReadReport(directory string) (*Report, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, ReportFileName))
	if err != nil {
		return nil, err
	}
	report := &Report{}
	return report, json.Unmarshal(encoded, report)
}

func (b *cutBuilder) buildReport(ctx context.Context) (*Report, error) {
	manifest := b.Manifest
	report := &Report{FormatVersion: reportFormatVersion, ClusterID: manifest.Cluster.ID, Backup: manifest.Name, BackupTime: manifest.GetCutTime()}
	var machines []*core.Machine
	for _, p := range b.partitions {
		machines = append(machines, p.machine)
	}
	decidedIDs, undecidedIDs := make([][][]byte, len(machines)), make([][][]byte, len(machines))
	for index, p := range b.partitions {
		added := describePartition(p.machine.GetStatus(), manifest.CutUnixNanos, p.manifest.End.TreeSize)
		if added.newestEpoch = added.Epoch; p.lineage != nil {
			added.newestEpoch = max(added.Epoch, p.lineage.GreatestEpochID)
		}
		added.DiscardedIsIncomplete = p.lineage == nil || p.isArchiveUnreadable
		added.addKeptEpochs(p.machine.GetLineage().ListEpochs())
		decidedIDs[index], undecidedIDs[index] = p.machine.ListPendingCommandIDs(machines)
		if !p.isSpare() && (report.LostAfter.IsZero() || added.LostAfter.Before(report.LostAfter)) {
			report.LostAfter = added.LostAfter
		}
		report.Partitions = append(report.Partitions, added)
	}
	return report, b.forEachPartition(ctx, func(p *restoredPartition) error {
		report.Partitions[p.Partition].addDiscardedEntries(p, decidedIDs[p.Partition], undecidedIDs[p.Partition])
		return nil
	})
}

func describePartition(status *wire.PartitionStatus, cutUnixNanos int64, backupTreeSize uint64) *PartitionReport {
	report := &PartitionReport{
		Partition: int(status.Partition), Epoch: status.Epoch, LogIndex: status.AppliedIndex,
		TreeSize: status.TreeSize, AuditRoot: hex.EncodeToString(status.AuditRoot),
		LostAfter:              convertTime(max(status.LogUnixNanos, cutUnixNanos)),
		RolledForwardLeafCount: status.TreeSize - min(status.TreeSize, backupTreeSize),
		PendingAttemptCount:    status.PendingAttemptCount, DiscardedCommandIDs: []uuid.UUID{},
	}
	for _, outbox := range status.Outboxes {
		report.PendingIntentCount += outbox.PendingCount
	}
	return report
}

func (r *PartitionReport) addKeptEpochs(epochs []*corepb.Epoch) {
	for index, epoch := range epochs {
		kept := ledger.KeptEpoch{Epoch: epoch.Id, LastLogIndex: r.LogIndex}
		if index+1 < len(epochs) {
			kept.LastLogIndex = epochs[index+1].FirstIndex - 1
		}
		r.KeptEpochs = append(r.KeptEpochs, kept)
	}
}

// addDiscardedEntries reads the entries of p that were not applied. Those may have retries of decidedIDs, which are kept.
func (r *PartitionReport) addDiscardedEntries(p *restoredPartition, decidedIDs, undecidedIDs [][]byte) {
	isListed := map[uuid.UUID]bool{}
	for _, id := range decidedIDs {
		isListed[uuid.UUID(id)] = true
	}
	addCommandID := func(encoded []byte) {
		switch id, err := uuid.FromBytes(encoded); {
		case err != nil || isListed[id]:
		case len(r.DiscardedCommandIDs) == maxReportedCommandIDs:
			r.DiscardedIsIncomplete = true
		default:
			r.DiscardedCommandIDs, isListed[id] = append(r.DiscardedCommandIDs, id), true
		}
	}
	// These were submitted before the cut, and any receipt of theirs is after it.
	for _, id := range undecidedIDs {
		addCommandID(id)
	}
	var err error
	for entry := p.next; entry != nil && err == nil; entry, err, _ = p.readEntry() {
		r.DiscardedLeafCount = entry.getTreeSize() - min(entry.getTreeSize(), r.TreeSize)
		for _, item := range entry.Decoded.Items {
			// Each look-up is a request to the partition's worker.
			isFull := r.DiscardedIsIncomplete && len(r.DiscardedCommandIDs) == maxReportedCommandIDs
			if command := item.GetCommand(); command != nil && !isFull && p.machine.GetDedup().FindReceipt(command.Id, command.Home).Record == nil {
				addCommandID(command.Id)
			}
		}
	}
	r.DiscardedIsIncomplete = r.DiscardedIsIncomplete || err != nil
}
