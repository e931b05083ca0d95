package network

import "github.com/nivara-health/quorate/internal/contract/group"

// StandbyOpener is a Network whose first message to a peer would wait for a handshake.
type StandbyOpener interface {
	// OpenStandby connects LaneNormal to and from peer, unless it is connected.
	// It never blocks and is safe for concurrent use.
	OpenStandby(peer group.NodeID)
}
