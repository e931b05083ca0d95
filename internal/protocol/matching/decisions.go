package matching

// The archive may still have the entries that a restore or a cold start has discarded. Their operators' decisions are
// not applied again, since the history may have been cut to undo one. They are recorded for the operator of the manual hold.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// archiveReadTimeout bounds the reading of one partition's discarded entries.
const archiveReadTimeout = time.Hour

// lostDecisions is what the archive has beyond the history of epochs, from sinceUnixNanos on.
type lostDecisions struct {
	epochs         []uint64
	sinceUnixNanos int64
	byPartition    [][]ledger.LostDecision
}

func (p *pass) readLostDecisions(done func(error)) {
	read := &lostDecisions{p.epochs, p.getLossStart() - int64(clockSkewMargin), make([][]ledger.LostDecision, len(p.epochs))}
	if p.Archive == nil || p.decisions != nil && slices.Equal(p.decisions.epochs, p.epochs) && p.decisions.sinceUnixNanos <= read.sinceUnixNanos {
		done(nil)
		return
	}
	p.runForEach(len(p.epochs), func(partition int, done func(error)) {
		p.Archive.RunTask(archiveReadTimeout, func(ctx context.Context) {
			decisions, err := p.Archive.Client.ListLostDecisions(ctx, group.ID(partition), read.epochs[partition], read.sinceUnixNanos)
			p.Loop.Post(func() {
				read.byPartition[partition] = decisions
				done(err)
			})
		})
	}, func(err error) {
		if err != nil {
			done(fmt.Errorf("read the discarded entries from the archive: %w", err))
			return
		}
		p.decisions = read
		done(nil)
	})
}

// listDecisions returns none if d is nil.
func (d *lostDecisions) listDecisions(partition int) []ledger.LostDecision {
	if d == nil {
		return nil
	}
	return d.byPartition[partition]
}

func (p *pass) summarizeLostSettings() (hasOtherScope bool, requestTimeoutNanos int64) {
	for partition := range p.epochs {
		for _, decision := range p.decisions.listDecisions(partition) {
			if settings := decision.Settings; settings.GetGateway() == p.gateway.Name {
				hasOtherScope = hasOtherScope || settings.KeyScope != p.scope
				requestTimeoutNanos = max(requestTimeoutNanos, settings.RequestTimeoutNanos)
			}
		}
	}
	return hasOtherScope, requestTimeoutNanos
}

// isRecorderOf gives a decision without a configured gateway to the first one.
func (p *pass) isRecorderOf(decision *ledger.LostDecision) bool {
	gateways := p.ClusterConfig.Gateways
	index := slices.IndexFunc(gateways, func(gateway config.Gateway) bool { return gateway.Name == decision.Gateway })
	return gateways[max(index, 0)].Name == p.gateway.Name
}

// areSettingsCurrent is true for the first record of a gateway's settings, which is no operator's change.
func (p *pass) areSettingsCurrent(settings *wire.ScopeChange) bool {
	return settings.GetGateway() == p.gateway.Name && settings.KeyScope == p.scope &&
		slices.Contains([]int64{0, int64(p.gateway.KeyRetention)}, settings.KeyRetentionNanos) &&
		slices.Contains([]int64{0, int64(p.gateway.RequestTimeout)}, settings.RequestTimeoutNanos)
}

// recordDecisions records the last one of each action and target, since most are logged on every partition.
func (p *pass) recordDecisions(done func(error)) {
	var names []string
	lastByName := map[string]ledger.LostDecision{}
	for partition := range p.epochs {
		for _, decision := range p.decisions.listDecisions(partition) {
			name := decision.Action + ":" + decision.Target
			if last, found := lastByName[name]; p.isRecorderOf(&decision) && !p.areSettingsCurrent(decision.Settings) && decision.Time.After(last.Time) {
				if lastByName[name] = decision; !found {
					names = append(names, name)
				}
			}
		}
	}
	var added []*wire.LostPayment
	for _, name := range names {
		if key := name + "@" + formatTime(lastByName[name].Time.UnixNano()); p.records[key] == nil {
			body, _ := json.Marshal(lastByName[name]) // It has only strings and a log time.
			added = append(added, &wire.LostPayment{Key: key, Body: body, State: wire.LostPaymentState_LOST_PAYMENT_STATE_DECISION})
		}
	}
	p.writeRecords(added, done)
}
