package transport

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// SetAddresses replaces Config.Addresses. It closes the connections of each peer
// that is no longer listed, and refuses new ones. Calls must not overlap.
func (t *Transport) SetAddresses(addresses map[group.NodeID]string) {
	previous, next := t.getPeers(), map[group.NodeID]*peer{}
	for id, address := range addresses {
		if existing := previous[id]; existing != nil && existing.address == address {
			next[id] = existing
		} else if id != t.config.NodeID {
			next[id] = t.newPeer(id, address)
		}
	}
	t.peers.Store(&next)
	for id, existing := range previous {
		if next[id] != existing {
			existing.cancel()
		}
	}
}

// getPeers returns a map that nobody modifies.
func (t *Transport) getPeers() map[group.NodeID]*peer {
	if peers := t.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (t *Transport) newPeer(id group.NodeID, address string) *peer {
	created := &peer{id: id, address: address}
	created.ctx, created.cancel = context.WithCancel(t.ctx)
	for lane := range network.Lane(network.LaneCount) {
		created.senders[lane] = newSender(t, created, lane)
	}
	return created
}
