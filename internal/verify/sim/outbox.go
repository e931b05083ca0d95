package sim

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

// observedOutbox checks that an executor sees only committed state. It also proposes effect results
// twice during a fault. A correct executor never does, so nothing else shows that apply discards the second.
type observedOutbox struct {
	executor.Outbox
	machine *machine
	// partition is known from the first intent on.
	partition *group.ID
	// These are the greatest values that have been checked.
	lastSequence, reservedSequence uint64
}

func (m *machine) wrapOutbox(outbox executor.Outbox) executor.Outbox {
	return &observedOutbox{Outbox: simgateway.AllowEarlierProtocols(outbox, func() uint32 { return m.simulation.minProtocolVersion }), machine: m}
}

func (o *observedOutbox) verifySequences(lastSequence, reservedSequence uint64) {
	if o.partition != nil && (lastSequence > o.lastSequence || reservedSequence > o.reservedSequence) {
		o.lastSequence, o.reservedSequence = max(o.lastSequence, lastSequence), max(o.reservedSequence, reservedSequence)
		o.machine.verifyReleasedOutbox(*o.partition, o.lastSequence, o.reservedSequence)
	}
}

// ScanPendingIntents implements executor.Outbox.
func (o *observedOutbox) ScanPendingIntents(gateway string, firstSequence uint64, visit func(*wire.Intent) bool) {
	var lastSequence uint64
	o.Outbox.ScanPendingIntents(gateway, firstSequence, func(intent *wire.Intent) bool {
		if lastSequence = intent.Sequence; o.partition == nil {
			o.partition = new(o.machine.simulation.cluster.Placement.GetPartition(intent.Entity))
		}
		return visit(intent)
	})
	o.verifySequences(lastSequence, 0)
}

// GetReservedSequence implements executor.Outbox.
func (o *observedOutbox) GetReservedSequence(gateway string) uint64 {
	reservedSequence := o.Outbox.GetReservedSequence(gateway)
	o.verifySequences(0, reservedSequence)
	return reservedSequence
}

// ProposeReservation implements executor.Outbox.
func (o *observedOutbox) ProposeReservation(gateway string, sequence uint64) {
	if o.partition != nil {
		o.machine.simulation.release.reservationCounts[*o.partition]++
	}
	o.Outbox.ProposeReservation(gateway, sequence)
}

// ProposeResults implements executor.Outbox.
func (o *observedOutbox) ProposeResults(results []*wire.EffectResult) {
	o.Outbox.ProposeResults(results)
	if o.machine.simulation.nemesis.repeatsEffectResults {
		o.Outbox.ProposeResults(results)
	}
}

func (n *nemesis) repeatEffectResults(*machine) bool {
	return n.toggleFault(func(isActive bool) { n.repeatsEffectResults = isActive })
}
