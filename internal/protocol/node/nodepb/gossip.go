// Package nodepb holds the messages that nodes exchange outside any group.
package nodepb

import (
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// EncodeGossip returns the network message that carries gossip.
func EncodeGossip(gossip *Gossip) network.Message {
	return network.Message{Kind: network.KindGossip, Payload: wire.Marshal(gossip)}
}

// IsLater reports whether position a follows b. A nil position precedes all others.
func IsLater(a, b *CatalogPosition) bool {
	return a != nil && (b == nil || a.Epoch > b.Epoch || a.Epoch == b.Epoch && a.LogIndex > b.LogIndex)
}
