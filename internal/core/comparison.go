package core

// A cold start may have discarded this partition's half of a transaction, and
// also every record of the peer that holds the other half. The partition
// therefore serves nothing until it has compared its channel with every peer.
//
// A peer's batch settles the comparison only if the peer has already logged
// the new epoch: until then, its log can still accept a message of the lost history.

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
)

var stepChannelCompared = probe.NewStep("core.channel_compared")

// NeedsComparison reports whether the channel with peer has not been compared since the last cold start.
func (m *Machine) NeedsComparison(peer group.ID) bool {
	return len(m.epochs) > 0 && !m.epochs[len(m.epochs)-1].Genesis &&
		peer != m.config.Partition && m.channels[peer].GetComparedEpoch() != m.GetEpoch()
}

// SettlesComparison reports whether batch ends the comparison with its sender, unless it is a mismatch.
func (m *Machine) SettlesComparison(batch *corepb.ChannelBatch) bool {
	return batch.LoggedReceiverEpoch == m.GetEpoch() && m.NeedsComparison(group.ID(batch.Sender))
}

// ListUncomparedPeers returns the peers for which NeedsComparison holds, in ascending order.
// While there is one, the leader must propose no command, query or channel message, and no replica may answer a query.
func (m *Machine) ListUncomparedPeers() []group.ID { return m.uncomparedPeers }

func (m *Machine) updateUncomparedPeers() {
	m.uncomparedPeers = nil
	for peer := range group.ID(m.config.Placement.PartitionCount) {
		if m.NeedsComparison(peer) {
			m.uncomparedPeers = append(m.uncomparedPeers, peer)
		}
	}
}

// recordComparison requires that batch is no mismatch.
func (m *Machine) recordComparison(channel *corepb.Channel, batch *corepb.ChannelBatch) {
	if m.SettlesComparison(batch) {
		stepChannelCompared.Record()
		channel.ComparedEpoch = m.GetEpoch()
		m.updateUncomparedPeers()
	}
}
