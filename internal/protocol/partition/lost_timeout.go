package partition

// A listing must follow the Not-After of every call of the lost history, whose configs
// may have had a longer request timeout than this node's. The archive or a restore has recorded it.

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// timeoutCheck is one reading of a gateway's request timeouts from the archive.
type timeoutCheck struct {
	epoch          uint64
	isDone         bool
	longestTimeout time.Duration
}

// extendForLostTimeout changes hold, which is a copy for a status. It reports false until the archive has answered.
func (p *Partition) extendForLostTimeout(hold *wire.PaymentHold) bool {
	if p.config.Archive == nil || hold.IsForPeer {
		return true
	}
	check := p.paymentHolds.timeoutCheckByGateway[hold.Gateway]
	if check == nil || check.epoch != p.machine.GetLineage().GetEpoch() {
		p.startTimeoutCheck(hold.Gateway, hold.StatementSinceUnixNanos)
		return false
	}
	for _, gateway := range p.config.Cluster.Gateways {
		if gateway.Name == hold.Gateway {
			lostTimeout := max(check.longestTimeout, time.Duration(gateway.LostScopes.GetRequestTimeout(hold.SinceUnixNanos)))
			hold.StatementUntilUnixNanos += int64(max(lostTimeout-time.Duration(gateway.RequestTimeout), 0))
		}
	}
	return check.isDone
}

func (p *Partition) startTimeoutCheck(gateway string, sinceUnixNanos int64) {
	if p.paymentHolds.timeoutCheckByGateway == nil {
		p.paymentHolds.timeoutCheckByGateway = map[string]*timeoutCheck{}
	}
	checks, check := p.paymentHolds.timeoutCheckByGateway, &timeoutCheck{epoch: p.machine.GetLineage().GetEpoch()}
	checks[gateway] = check
	p.config.Archive.RunTask(lossCheckTimeout, func(ctx context.Context) {
		timeouts, err := p.config.Archive.Client.ListRequestTimeouts(ctx, p.config.Cluster, sinceUnixNanos)
		p.loop.Post(func() {
			if check.isDone, check.longestTimeout = err == nil, timeouts[gateway]; err != nil {
				p.loop.PostAfter(lossCheckRetryDelay, func() { delete(checks, gateway) })
			}
		})
	})
}
