package partition

// Old copies of all disks look like a power loss to the replicas. The archive can tell
// them apart: it holds entries that the history after the cold start lacks.

import (
	"context"
	"slices"
	"time"
)

const (
	lossCheckTimeout    = time.Minute
	lossCheckRetryDelay = time.Second
)

// archivedLoss is what the archive says about the history that ends with checkedEpoch.
type archivedLoss struct {
	// discardingEpoch is the last epoch that has lost archived entries, or 0.
	checkedEpoch, discardingEpoch uint64
	isChecking, isFailing         bool
}

// mayHaveLostArchivedEntries reports whether an epoch after releasedEpoch lacks entries that
// the archive holds. It is true until the archive has answered, and begins to ask it.
func (p *Partition) mayHaveLostArchivedEntries(releasedEpoch uint64) bool {
	loss := &p.paymentHolds.archivedLoss
	switch {
	case p.config.Archive == nil:
		return false
	case loss.checkedEpoch == p.machine.GetLineage().GetEpoch():
		return loss.discardingEpoch > releasedEpoch
	case !loss.isChecking:
		p.checkArchivedLoss()
	}
	return true
}

func (p *Partition) checkArchivedLoss() {
	loss, epochs := &p.paymentHolds.archivedLoss, p.machine.GetLineage().ListEpochs()
	loss.isChecking = true
	finishCheck := func() {
		if loss.isChecking = false; p.leader != nil {
			p.leader.refreshPaymentHolds()
		}
	}
	p.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		epochID, err := p.config.Archive.Client.FindDiscardingEpoch(ctx, p.config.ID, epochs, p.config.Cluster)
		p.loop.Post(func() {
			if err != nil && !loss.isFailing {
				p.config.Logger.Error("cannot compare the cold start with the archive; payments without a list_url are held",
					"partition", p.config.ID, "error", err)
			}
			if loss.isFailing = err != nil; loss.isFailing {
				p.loop.PostAfter(lossCheckRetryDelay, finishCheck)
				return
			}
			loss.checkedEpoch, loss.discardingEpoch = epochs[len(epochs)-1].Id, epochID
			finishCheck()
		})
	})
}

// refreshPaymentHolds derives the holds of the last executed entry again. They take effect with its release.
func (l *leader) refreshPaymentHolds() {
	holds := l.listCurrentHolds()
	if unreleased := slices.Concat(l.outputs.unconfirmed, l.outputs.uncommitted); len(unreleased) > 0 {
		unreleased[len(unreleased)-1].paymentHolds = holds
	} else if l.released.Position.Index == l.outputs.getExecutedIndex() {
		if l.updatePaymentHolds(holds); l.executor != nil {
			l.executor.Notify()
		}
	}
}
