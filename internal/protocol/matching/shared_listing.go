package matching

// Gateways of one bank may list each other's payments, and a listing does not say which one has made a payment. A key is unique
// in the cluster, so of its records at several gateways only one may reach a handler, and only if its body fits no other.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// duplicateDetailPrefix begins the detail of a record that the record of another gateway has closed.
const duplicateDetailPrefix = "the same payment is recorded for gateway "

// sharesListing reports whether the gateway with that name has the list_url of the pass's own.
func (p *pass) sharesListing(name string) bool {
	return slices.ContainsFunc(p.ClusterConfig.Gateways, func(gateway config.Gateway) bool {
		return gateway.Name == name && gateway.ListURL != "" && gateway.ListURL == p.gateway.ListURL
	})
}

func (p *pass) readOtherRecords(done func(error)) {
	gateways, hasOpenRecord := p.ClusterConfig.Gateways, len(p.records) > 0
	p.otherRecords = map[string]map[string]*wire.LostPayment{}
	p.runForEach(len(gateways), func(index int, done func(error)) {
		if name := gateways[index].Name; hasOpenRecord && name != p.gateway.Name {
			p.otherRecords[name] = map[string]*wire.LostPayment{}
			p.scanRecords(name, p.otherRecords[name], func(record *wire.LostPayment) bool { return p.records[record.Key] != nil }, done)
		} else {
			done(nil)
		}
	}, done)
}

// isComparing reports whether the records of gateway may be incomplete, or be opened again.
func (p *pass) isComparing(gateway string) bool {
	return slices.ContainsFunc(p.outboxes, func(outboxes []*wire.OutboxState) bool {
		return slices.ContainsFunc(outboxes, func(outbox *wire.OutboxState) bool {
			return outbox.Gateway == gateway && outbox.Hold != nil && outbox.Hold.Stage == wire.ManualHoldStage_MANUAL_HOLD_STAGE_COMPARING
		})
	})
}

// findSharedState returns the next state and detail of record, or an empty detail if no other gateway has a claim to its payment.
func (p *pass) findSharedState(record *wire.LostPayment, hasReceiver bool) (state wire.LostPaymentState, detail string) {
	for index := range p.ClusterConfig.Gateways {
		name := p.ClusterConfig.Gateways[index].Name
		other := p.otherRecords[name][record.Key]
		if name == p.gateway.Name || strings.HasPrefix(other.GetDetail(), duplicateDetailPrefix) {
			continue
		}
		isComparing := p.isComparing(name)
		if other == nil && !isComparing {
			continue
		}
		_, _, effectCount := findEffects(p.Cluster.GetCatalog(), name, record.Body)
		switch {
		case isComparing && (other != nil || effectCount > 0):
			return state, fmt.Sprintf("it may be a payment of gateway %s, whose listing has not been compared yet; do not book it before that", name)
		case other == nil:
		case !isOpen(other) && p.sharesListing(name) && areBodiesEqual(record.Body, other.Body):
			return other.State, duplicateDetailPrefix + name
		case !isOpen(other):
			return state, fmt.Sprintf("its key is already booked for gateway %s; book it again only if both have paid it", name)
		case effectCount > 0 && hasReceiver:
			return state, fmt.Sprintf("gateway %s lists it too, and effects of both have the fields of its body; book it once", name)
		case !hasReceiver:
			detail = fmt.Sprintf("gateway %s lists it too, and no handler of this one can take it; book it once, unless a handler of that one does", name)
		}
	}
	return state, detail
}
