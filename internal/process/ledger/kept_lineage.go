package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// ReadKeptLineage returns the lineage from which to read the history that a restore has kept, if the restored cluster
// has archived nothing of partition. selected is the current lineage, and has precedence if it contains that history:
// an epoch archives its ancestors' last entries, which their own lineages then lack.
func (a *Archive) ReadKeptLineage(ctx context.Context, partition group.ID, selected *Lineage, keptEpochs []KeptEpoch) (*Lineage, error) {
	if len(keptEpochs) > 0 && selected.ContainsEpoch(keptEpochs[len(keptEpochs)-1]) {
		return selected, nil
	}
	for _, kept := range slices.Backward(keptEpochs) {
		if kept.Epoch == selected.GetEpochID() {
			break
		}
		if lineage, err := a.ReadLineage(ctx, partition, kept.Epoch); err == nil {
			lineage.SkippedEpochIDs, lineage.GreatestEpochID = selected.SkippedEpochIDs, selected.GreatestEpochID
			return lineage, nil
		} else if !errors.Is(err, blobstore.ErrNotFound) {
			return nil, err
		}
	}
	return selected, nil
}

// ContainsEpoch reports whether the history of l has kept.Epoch up to kept.LastLogIndex.
func (l *Lineage) ContainsEpoch(kept KeptEpoch) bool {
	index := slices.IndexFunc(l.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == kept.Epoch })
	return index >= 0 && (index+1 == len(l.Epochs) || kept.LastLogIndex < l.Epochs[index+1].FirstIndex)
}
