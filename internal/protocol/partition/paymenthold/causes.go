package paymenthold

// A leader derives the causes of a manual hold from its config, its state and the archive. Each
// outlasts a second restore or cold start, until package matching has logged it on every partition.

import (
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/core/losthistory"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// archivedLoss is what the archive says about the history that ends with checkedEpoch.
type archivedLoss struct {
	// discardingEpoch is the last epoch that has continued behind the archive, or 0.
	checkedEpoch, discardingEpoch uint64
	isChecking, isFailing         bool
}

// listHoldCauses returns none if the hold for loss may end without an operator. A cause ends with the
// first release on the partition, so that it does not apply to a gateway that is added later.
func (h *Holds) listHoldCauses(loss losthistory.PossibleLoss) []string {
	losses, cluster := h.GetMachine().GetLostHistory(), h.Cluster
	causes := slices.Clone(loss.ManualHold.GetCauses())
	addCause := func(cause config.HoldCause, applies bool) {
		if applies && !slices.Contains(causes, string(cause)) {
			causes = append(causes, string(cause))
		}
	}
	isFirstHold := h.isFirstHold()
	for _, cause := range cluster.HoldCauses {
		addCause(cause, isFirstHold)
	}
	isRestoreOfEarlierRelease := len(cluster.HoldCauses) == 0 && cluster.HasLostScopes(loss.SinceUnixNanos)
	addCause(config.HoldCauseEarlierProtocol, losses.HasEarlierProtocolLoss() || isFirstHold && isRestoreOfEarlierRelease)
	addCause(config.HoldCauseAcceptedLoss, !slices.Contains(causes, string(config.HoldCauseNewArchive)) &&
		losses.IsLossUnreleased(max(h.archivedLoss.discardingEpoch, h.ColdStart.GetAcceptedLossEpoch())))
	addCause(config.HoldCauseUnreadableHistory, h.Clock.IsLostTimeUnreadable() &&
		!losses.HasRelease(func(epoch uint64, _ string) bool { return epoch == h.GetMachine().GetLineage().GetEpoch() }))
	return causes
}

// isFirstHold is true until the partition has had a release in this cluster.
func (h *Holds) isFirstHold() bool {
	return !h.GetMachine().GetLostHistory().HasRelease(func(epoch uint64, clusterID string) bool { return epoch != 0 && clusterID == h.Cluster.ID })
}

// hasPlaceholderCause reports whether a cluster without a gateway has a hold. It has no payment that a cold start could repeat.
func (h *Holds) hasPlaceholderCause() bool {
	machine := h.GetMachine()
	return h.Cluster.DoesRestoreHoldPlaceholder() && h.isFirstHold() || machine.GetLostHistory().IsLossUnreleased(h.ColdStart.GetAcceptedLossEpoch()) ||
		machine.GetOutboxes().FindOutbox(config.PlaceholderGateway).GetMatching().GetManualHold() != nil
}

// checkArchivedLoss reports whether archivedLoss describes the current epoch. If not, it begins to read the archive.
func (h *Holds) checkArchivedLoss() bool {
	loss, epochs := &h.archivedLoss, h.GetMachine().GetLineage().ListEpochs()
	if h.Archive == nil || loss.checkedEpoch == h.GetMachine().GetLineage().GetEpoch() {
		return true
	}
	if loss.isChecking || !h.ColdStart.MayArchiveEpoch() {
		return false
	}
	loss.isChecking = true
	h.Archive.RunTask(view.LossCheckTimeout, func(ctx context.Context) {
		epochID, err := h.Archive.Client.FindDiscardingEpoch(ctx, h.ID, epochs, h.Cluster)
		h.Loop.Post(func() {
			if err != nil && !loss.isFailing {
				h.Logger.Error("cannot compare the cold start with the archive", "partition", h.ID, "error", err)
			}
			if loss.isFailing = err != nil; loss.isFailing {
				h.Loop.PostAfter(view.LossCheckRetryDelay, func() { loss.isChecking = false })
				return
			}
			loss.isChecking, loss.checkedEpoch, loss.discardingEpoch = false, epochs[len(epochs)-1].Id, epochID
		})
	})
	return false
}
