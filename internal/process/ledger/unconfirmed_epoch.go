package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// inferUnconfirmedEpoch completes a lineage of an older release if it has lost entries of earlier, which may be nil.
func (a *Archive) inferUnconfirmedEpoch(ctx context.Context, partition group.ID, lineage, earlier *Lineage) error {
	if lineage.clusterID != "" || earlier == nil || earlier.FoundingMembership != lineage.FoundingMembership ||
		!earlier.IsDiscardedBy(lineage.Epochs) {
		return nil
	}
	index := slices.IndexFunc(lineage.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id > earlier.GetEpochID() })
	if index < 0 || lineage.Epochs[index].Genesis || lineage.Placement.GetPartitionCount() == 1 {
		return nil
	}
	isUnconfirmed, err := a.checkUnconfirmed(ctx, partition, lineage, lineage.Epochs[index])
	if isUnconfirmed {
		lineage.firstUnconfirmedEpochID = lineage.Epochs[index].Id
	}
	return err
}

// checkUnconfirmed reports whether the archived entries of lineage show that it has served nothing from epoch on.
func (a *Archive) checkUnconfirmed(ctx context.Context, partition group.ID, lineage *Lineage, epoch *corepb.Epoch) (bool, error) {
	isConfirmed, err := a.findConfirmation(ctx, partition, lineage, epoch)
	if errors.Is(err, ErrGap) {
		return false, nil // The entries in an accepted gap may have been served.
	}
	return err == nil && !isConfirmed, err
}

func isWorkItem(item *corepb.Item) bool {
	return item.GetCommand() != nil || item.GetEffectResult() != nil || item.GetEffectResults() != nil ||
		item.GetEffectOperation() != nil || item.GetPaymentReport() != nil ||
		item.GetActivateModule() != nil || len(item.GetChannelBatch().GetMessages()) > 0
}

// findConfirmation reports whether the archived entries of lineage show that every peer confirmed epoch or a
// later one. Work must follow, because only the state shows whether the last of those batches was a mismatch.
func (a *Archive) findConfirmation(
	ctx context.Context, partition group.ID, lineage *Lineage, epoch *corepb.Epoch,
) (bool, error) {
	confirmedPeers, start := map[uint32]bool{}, Position{epoch.ArchivedIndex, epoch.ArchivedTreeSize}
	for entry, err := range a.ReadEntries(ctx, partition, lineage.GetEpochID(), start) {
		decoded := &corepb.Entry{}
		if err == nil {
			err = decoded.UnmarshalVTUnsafe(entry.Data)
		}
		if err != nil {
			return false, err
		}
		if len(confirmedPeers) == lineage.Placement.GetPartitionCount()-1 && slices.ContainsFunc(decoded.Items, isWorkItem) {
			return true, nil
		}
		for _, item := range decoded.Items {
			if batch := item.GetChannelBatch(); batch.GetAllChannelsAgree() && batch.LoggedReceiverEpoch >= epoch.Id {
				confirmedPeers[batch.Sender] = true
			}
		}
	}
	return false, nil
}
