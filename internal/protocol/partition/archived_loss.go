package partition

// Old copies of all disks can lose a change of key scope. The archive shows such a loss if it
// holds entries that the history after the cold start lacks, and it has the scopes of that period.

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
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
	scopeCheckByGateway           map[string]scopeCheck
}

// scopeCheck is the last call of logLostScopes.
type scopeCheck struct {
	term uint64
	// hasOneScope is true once the archive has shown that there is no change to log.
	hasOneScope bool
}

// mayHaveLostScopes reports whether an epoch after the last release of gateway lacks entries that the archive holds.
// It is true until the archive has answered. After a restore, the config lists the lost scopes instead.
func (l *leader) mayHaveLostScopes(gateway string) bool {
	archived := &l.paymentHolds.archivedLoss
	loss, found := l.machine.GetOutboxes().FindPossibleLoss(gateway)
	if !found || loss.IsOfPeer || l.config.Archive == nil || l.isHoldOfRestore(loss) {
		return false
	}
	return archived.checkedEpoch != l.machine.GetLineage().GetEpoch() ||
		archived.discardingEpoch > loss.ReleasedEpoch && !archived.scopeCheckByGateway[gateway].hasOneScope
}

// isLossKnown reports whether a restore or the archive's entries account for a lost payment of gateway.
func (l *leader) isLossKnown(gateway string) bool {
	loss, _ := l.machine.GetOutboxes().FindPossibleLoss(gateway)
	return l.isHoldOfRestore(loss) || l.paymentHolds.archivedLoss.discardingEpoch > loss.ReleasedEpoch
}

func (p *Partition) isHoldOfRestore(loss core.PossibleLoss) bool {
	return p.config.Cluster.IsRestored && loss.ReleasedClusterID != p.config.Cluster.ID
}

// checkLostScopes begins the next step of the check for each held gateway.
func (l *leader) checkLostScopes() {
	archived := &l.paymentHolds.archivedLoss
	for _, hold := range l.paymentHolds.list {
		switch {
		case archived.isChecking || !l.mayHaveLostScopes(hold.Gateway):
		case archived.checkedEpoch != l.machine.GetLineage().GetEpoch():
			l.checkArchivedLoss()
		default:
			l.logLostScopes(hold.Gateway, hold.SinceUnixNanos)
		}
	}
}

// markUncheckedScopes keeps matching from trusting a listing until the committed outboxes show any lost change
// of scope, and the hold covers any longer request timeout and the time of the lost entries.
func (l *leader) markUncheckedScopes(outboxes []*wire.OutboxState) {
	l.checkLostScopes()
	for _, outbox := range outboxes {
		if hold := outbox.Hold; hold != nil {
			hold.IsScopeUnchecked = !l.extendForLostTimeout(hold) || !hold.IsForPeer && l.awaitsLostTime() ||
				outbox.ScopeChangedUnixNanos < hold.SinceUnixNanos && l.mayHaveLostScopes(hold.Gateway)
			hold.IsLossKnown = l.isLossKnown(hold.Gateway)
		}
	}
}

func (p *Partition) checkArchivedLoss() {
	loss, epochs := &p.paymentHolds.archivedLoss, p.machine.GetLineage().ListEpochs()
	loss.isChecking = true
	finishCheck := func() {
		if loss.isChecking = false; p.leader != nil {
			p.leader.checkLostScopes()
		}
	}
	p.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		epochID, err := p.config.Archive.Client.FindDiscardingEpoch(ctx, p.config.ID, epochs, p.config.Cluster)
		p.loop.Post(func() {
			if err != nil && !loss.isFailing {
				p.config.Logger.Error("cannot compare the cold start with the archive", "partition", p.config.ID, "error", err)
			}
			if loss.isFailing = err != nil; loss.isFailing {
				p.loop.PostAfter(lossCheckRetryDelay, finishCheck)
				return
			}
			loss.scopeCheckByGateway = map[string]scopeCheck{}
			loss.checkedEpoch, loss.discardingEpoch = epochs[len(epochs)-1].Id, epochID
			finishCheck()
		})
	})
}

// logLostScopes logs again, once in a term, a change of key scope that the archive records since the loss began.
// Old disks may have brought the old configs back, so that neither the state nor the node shows it.
func (l *leader) logLostScopes(gateway string, sinceUnixNanos int64) {
	checks := l.paymentHolds.archivedLoss.scopeCheckByGateway
	if checks[gateway].term == l.term || !l.machine.GetOutboxes().HasKeyScopes() {
		return
	}
	checks[gateway] = scopeCheck{term: l.term}
	l.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		scopes, err := l.config.Archive.Client.ListGatewayScopes(ctx, gateway, sinceUnixNanos)
		l.loop.Post(func() {
			switch {
			case err != nil:
				l.loop.PostAfter(lossCheckRetryDelay, func() { delete(checks, gateway) })
			case len(scopes) <= 1:
				checks[gateway] = scopeCheck{term: l.term, hasOneScope: true}
			case !l.isStopped() && l.paymentHolds.isHeld(gateway):
				for _, scope := range scopes[:2] {
					l.ProposeScopeChange(&wire.ScopeChange{Gateway: gateway, KeyScope: scope})
				}
			}
		})
	})
}
