package matching

// Lost history may have paid where no configured gateway's listing shows it: through a gateway that only its configs
// had, or in any way if the archive has no record of it. Each such source becomes an open record without a payment.
// Unlike a check of this node's config, it keeps every leader's hold until an operator acknowledges it.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const (
	lostGatewayDetail = operatorDetailPrefix + "lost history may have paid through gateway %q, which the config lacks; " +
		"unless it paid nothing, add it to every node's config and restart them, so that it is matched too; then acknowledge this"
	unrecordedPeriodDetail = operatorDetailPrefix + "the archive has no record of the lost period; configure any gateway that was added in it, " +
		"repeat any 'quorate effects pause' that must stay in force, " +
		"add any payment by other means or under another URL or credential to a statement for 'quorate effects match', and then acknowledge this"
)

func (p *pass) readGateways(done func(error)) {
	readArchiveRecords(p, "gateways", &p.recordedGateways, done, func(ctx context.Context, sinceUnixNanos int64) (map[string]time.Duration, error) {
		return p.Archive.Client.ListRequestTimeouts(ctx, p.ClusterConfig, sinceUnixNanos)
	})
}

// listLostGateways may return a name twice.
func (p *pass) listLostGateways() []string {
	names := slices.Collect(maps.Keys(p.recordedGateways))
	for _, resolution := range p.resolutions {
		if resolution.AppliedBody != "" {
			names = append(names, resolution.Gateway)
		}
	}
	for name, scopes := range p.ClusterConfig.LostGateways {
		isLostInHold := func(hold *wire.PaymentHold) bool {
			return hold != nil && scopes.HasOtherScope(wire.ScopeUnused, hold.SinceUnixNanos)
		}
		if slices.ContainsFunc(p.holds, isLostInHold) {
			names = append(names, name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(p.ClusterConfig.Gateways, func(gateway config.Gateway) bool { return gateway.Name == name })
	})
}

// addUnlistedSources puts the newest epoch in each key, so that an acknowledgement does not cover a later loss.
func (r *listingReader) addUnlistedSources() {
	addSource := func(name, detail string) {
		r.kept[fmt.Sprintf("%s@%d", name, slices.Max(r.epochs))] = &candidate{body: []byte("{}"), operatorDetail: detail}
	}
	for _, target := range r.lostDiscardTargets {
		addSource("discard:"+target, lostDiscardDetail)
	}
	for _, name := range r.listLostGateways() {
		addSource("gateway:"+name, fmt.Sprintf(lostGatewayDetail, name))
	}
	if slices.ContainsFunc(r.resolutions, func(resolution ledger.Resolution) bool { return resolution.Key == "" }) {
		addSource("unrecorded-period", unrecordedPeriodDetail)
	}
}
