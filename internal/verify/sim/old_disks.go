package sim

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	maxAcceptanceDelay  = time.Second
	counterLossAccepted = "outcome.data_loss_accepted"
)

// archivedHistory is what the archive held when all disks were replaced with old copies.
type archivedHistory struct {
	lineages       map[group.ID]*ledger.Lineage
	isLossAccepted map[group.ID]bool
}

// expectHaltsBehindArchive follows a rollback of all disks. From then on, the operator accepts each loss that halts a replica.
func (o *operator) expectHaltsBehindArchive() {
	o.archivedHistory = archivedHistory{map[group.ID]*ledger.Lineage{}, map[group.ID]bool{}}
	for partition := range o.getPartitionLimit() {
		o.archivedHistory.lineages[partition], _ = o.archive.ReadLineage(context.Background(), partition, 0) // It may have none.
	}
	o.acceptDataLosses()
}

func (o *operator) acceptDataLosses() {
	o.Schedule(o.drawDuration(maxAcceptanceDelay), o.acceptDataLosses)
	m := drawElement(o.random, o.machines...)
	if m.node == nil {
		return
	}
	for _, report := range m.node.ListReplicas() {
		if report.IsBehindArchive {
			o.counts[counterLossAccepted]++
			o.archivedHistory.isLossAccepted[report.Group] = true
			o.require(m.node.ForceRecovery(report.Group) == nil, "node %s refused to recover group %d", m.id, report.Group)
		}
	}
}

// isHaltFinal is false for a halt that acceptDataLosses ends.
func (o *operator) isHaltFinal(status *wire.PartitionStatus) bool {
	return status.HaltReason != "" && (o.archivedHistory.lineages == nil || !strings.Contains(status.HaltReason, "--accept-data-loss"))
}

// requireAcceptedLoss requires an operator's consent if segment replaces archived entries.
func (o *operator) requireAcceptedLoss(segment *auditlog.Segment) {
	lineage := o.archivedHistory.lineages[segment.Partition]
	// A write of the lost history may still arrive.
	if lineage == nil || segment.Epochs[len(segment.Epochs)-1].Id <= lineage.GetEpochID() || !lineage.IsDiscardedBy(segment.Epochs) {
		return
	}
	o.require(o.archivedHistory.isLossAccepted[segment.Partition] || slices.ContainsFunc(segment.Epochs, (*corepb.Epoch).GetForced),
		"P1: partition %d has discarded archived entries without an operator's consent", segment.Partition)
}
