package partition

// A leader derives the causes of a manual hold from its config, its state and the archive. Each
// outlasts a second restore or cold start, until package matching has logged it on every partition.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	lossCheckTimeout    = time.Minute
	lossCheckRetryDelay = time.Second
)

// archivedLoss is what the archive says about the history that ends with checkedEpoch.
type archivedLoss struct {
	// discardingEpoch is the last epoch that has continued behind the archive, or 0.
	checkedEpoch, discardingEpoch uint64
	isChecking, isFailing         bool
}

// listHoldCauses returns none if the hold for loss may end without an operator. A cause ends with the
// first release on the partition, so that it does not apply to a gateway that is added later.
func (p *Partition) listHoldCauses(loss core.PossibleLoss) []string {
	outboxes, cluster := p.machine.GetOutboxes(), p.config.Cluster
	causes := slices.Clone(loss.ManualHold.GetCauses())
	addCause := func(cause config.HoldCause, applies bool) {
		if applies && !slices.Contains(causes, string(cause)) {
			causes = append(causes, string(cause))
		}
	}
	isFirstHold := !outboxes.HasRelease(func(epoch uint64, clusterID string) bool { return epoch != 0 && clusterID == cluster.ID })
	for _, cause := range cluster.HoldCauses {
		addCause(cause, isFirstHold)
	}
	isRestoreOfEarlierRelease := len(cluster.HoldCauses) == 0 && cluster.HasLostScopes(loss.SinceUnixNanos)
	addCause(config.HoldCauseEarlierProtocol, outboxes.HasEarlierProtocolLoss() || isFirstHold && isRestoreOfEarlierRelease)
	discardingEpoch := p.paymentHolds.archivedLoss.discardingEpoch
	addCause(config.HoldCauseAcceptedLoss, discardingEpoch != 0 && !slices.Contains(causes, string(config.HoldCauseNewArchive)) &&
		!outboxes.HasRelease(func(epoch uint64, _ string) bool { return epoch >= discardingEpoch }))
	return causes
}

// checkArchivedLoss reports whether archivedLoss describes the current epoch. If not, it begins to read the archive.
func (p *Partition) checkArchivedLoss() bool {
	loss, epochs := &p.paymentHolds.archivedLoss, p.machine.GetLineage().ListEpochs()
	if p.config.Archive == nil || loss.checkedEpoch == p.machine.GetLineage().GetEpoch() {
		return true
	}
	if loss.isChecking || !p.mayArchiveEpoch() {
		return false
	}
	loss.isChecking = true
	p.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		epochID, err := p.config.Archive.Client.FindDiscardingEpoch(ctx, p.config.ID, epochs, p.config.Cluster)
		p.loop.Post(func() {
			if err != nil && !loss.isFailing {
				p.config.Logger.Error("cannot compare the cold start with the archive", "partition", p.config.ID, "error", err)
			}
			if loss.isFailing = err != nil; loss.isFailing {
				p.loop.PostAfter(lossCheckRetryDelay, func() { loss.isChecking = false })
				return
			}
			loss.isChecking, loss.checkedEpoch, loss.discardingEpoch = false, epochs[len(epochs)-1].Id, epochID
		})
	})
	return false
}
