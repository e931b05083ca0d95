package partition

// Old copies of all disks look like a power loss to the replicas. The archive can tell
// them apart: it holds entries that the history after the cold start lacks.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/wire"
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
	// scopeTermByGateway is the last term in which this replica has called logLostScopes.
	scopeTermByGateway map[string]uint64
}

// mayHaveLostArchivedEntries reports whether an epoch after the last release lacks entries that
// the archive holds. It is true until the archive has answered, and begins to ask it.
func (p *Partition) mayHaveLostArchivedEntries(gateway string, possible core.PossibleLoss) bool {
	loss := &p.paymentHolds.archivedLoss
	switch {
	case p.config.Archive == nil:
		return false
	case loss.checkedEpoch == p.machine.GetLineage().GetEpoch():
		hasLost := loss.discardingEpoch > possible.ReleasedEpoch
		if hasLost && p.leader != nil {
			p.leader.logLostScopes(gateway, possible.SinceUnixNanos)
		}
		return hasLost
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
			loss.scopeTermByGateway = map[string]uint64{}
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

// logLostScopes logs again, once in a term, a change of key scope that the archive records since the loss began.
// Old disks may have brought the old configs back, so that neither the state nor the node shows it.
func (l *leader) logLostScopes(gateway string, sinceUnixNanos int64) {
	terms := l.paymentHolds.archivedLoss.scopeTermByGateway
	if terms[gateway] == l.term || !l.machine.GetOutboxes().HasKeyScopes() {
		return
	}
	terms[gateway] = l.term
	l.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		scopes, err := l.config.Archive.Client.ListGatewayScopes(ctx, gateway, sinceUnixNanos)
		l.loop.Post(func() {
			if err != nil {
				l.loop.PostAfter(lossCheckRetryDelay, func() { delete(terms, gateway) })
			} else if len(scopes) > 1 && !l.isStopped() && l.paymentHolds.isHeld(gateway) {
				for _, scope := range scopes[:2] {
					l.ProposeScopeChange(&wire.ScopeChange{Gateway: gateway, KeyScope: scope})
				}
			}
		})
	})
}
