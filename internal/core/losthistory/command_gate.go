package losthistory

// This file has the replicated state of the command gate, which package paymenthold describes.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// RecordAcceptedLoss follows the change of the partition's version to that of entry.
func (t *Table) RecordAcceptedLoss(entry *corepb.Entry) {
	if version.CommandGate.AppliesAt(t.metadata.Version) {
		t.metadata.AcceptedLossEpoch = max(t.metadata.AcceptedLossEpoch, entry.AcceptedLossEpoch)
	}
}

// GetAcceptedLossEpoch returns Metadata.accepted_loss_epoch.
func (t *Table) GetAcceptedLossEpoch() uint64 { return t.metadata.AcceptedLossEpoch }

// IsLossUnreleased reports whether no hold has been released from epochID on. It is false for epochID 0.
func (t *Table) IsLossUnreleased(epochID uint64) bool {
	return epochID != 0 && !t.HasRelease(func(releasedEpoch uint64, _ string) bool { return releasedEpoch >= epochID })
}

// HasAdmittedCommands reports whether the current epoch has had an AdmitCommands.
func (t *Table) HasAdmittedCommands() bool { return t.metadata.AdmittedEpoch == t.lineage.GetEpoch() }

// AdmitCommands opens the command gate until the partition's next cold start.
func (t *Table) AdmitCommands(epochID uint64) state.Result {
	switch {
	case !version.CommandGate.AppliesAt(t.metadata.Version):
		return state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "the operation has no matching step")
	case epochID != t.lineage.GetEpoch():
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the hold of epoch %d has ended", epochID)
	}
	t.metadata.AdmittedEpoch = epochID
	return state.Result{}
}
