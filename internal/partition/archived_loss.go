package partition

// Old copies of all disks can lose a change of key scope. The archive shows such a loss if it
// holds entries that the history after the cold start lacks, and it has the scopes of that period.

import (
	"context"
	"time"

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

// checkLostScopes calls logLostScopes for each held gateway, if an epoch after its last release lacks
// entries that the archive holds. After a restore, the config lists the lost scopes instead.
func (l *leader) checkLostScopes() {
	archived, cluster := &l.paymentHolds.archivedLoss, l.config.Cluster
	for _, hold := range l.paymentHolds.list {
		loss, found := l.machine.GetOutboxes().FindPossibleLoss(hold.Gateway)
		switch {
		case !found || l.config.Archive == nil || archived.isChecking:
		case cluster.IsRestored && loss.ReleasedClusterID != cluster.ID:
		case archived.checkedEpoch != l.machine.GetLineage().GetEpoch():
			l.checkArchivedLoss()
		case archived.discardingEpoch > loss.ReleasedEpoch:
			l.logLostScopes(hold.Gateway, loss.SinceUnixNanos)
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
			loss.scopeTermByGateway = map[string]uint64{}
			loss.checkedEpoch, loss.discardingEpoch = epochs[len(epochs)-1].Id, epochID
			finishCheck()
		})
	})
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
