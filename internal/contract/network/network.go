// Package network is the contract between protocol code and the transport.
package network

import "github.com/nivara-health/quorate/internal/contract/group"

// Kind selects the component that receives a message.
type Kind uint8

// The values are part of the wire format.
const (
	// KindReplica is Raft, recovery and snapshot traffic within a group.
	KindReplica Kind = 1
	// KindPartition is channel traffic and root reports, addressed to a partition.
	KindPartition Kind = 2
	// KindRequest and KindResponse carry forwarded requests. The transport never duplicates them.
	KindRequest  Kind = 3
	KindResponse Kind = 4
	// KindGossip carries clock readings, known leaders and the catalog.
	KindGossip Kind = 5
	// KindGatewayBudget shares a gateway's rate and concurrency limits among nodes.
	KindGatewayBudget Kind = 6
	// 7 is reserved. A node of an earlier release sends it to find a follower that makes its gateway calls, and
	// makes them itself if none answers.

	// KindTimeConfirmation asks, or confirms, that a node's clock has reached the time of a strong read.
	KindTimeConfirmation Kind = 8
)

// Lane is an independent queue to a peer, so that small urgent messages never wait behind bulk data.
type Lane uint8

// The values are part of the wire format.
const (
	LaneUrgent Lane = 0
	LaneNormal Lane = 1
	LaneBulk   Lane = 2
	LaneCount       = 3
)

// MaxPayloadBytes bounds Message.Payload.
const MaxPayloadBytes = 32 << 20

// Message is a datagram between nodes. Nobody modifies Payload after Send.
type Message struct {
	Kind    Kind
	Group   group.ID
	Payload []byte
}

// Network delivers messages at best effort: they may be lost, delayed or
// reordered. A node may send to itself.
type Network interface {
	// Send never blocks and is safe for concurrent use. It returns false only
	// if message will certainly not be delivered: no connection, or a full queue.
	Send(to group.NodeID, lane Lane, message Message) bool
}

// Receiver is the node's side of the transport. Its methods never block and
// are safe for concurrent use.
type Receiver interface {
	Receive(from group.NodeID, message Message)
	// NotifyDisconnect is a hint that peer's process has closed its connections.
	NotifyDisconnect(peer group.NodeID)
}
