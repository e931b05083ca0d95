package channel

// In a partial network partition, two leaders can both keep their quorums and
// yet not reach each other. A leader whose channel makes no progress therefore
// tries each of its followers as a relay, and the peer replies through that follower.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// pathTimeout without an acknowledgement makes a leader try the next path.
	pathTimeout = time.Second
	// RelayLifetime is how long a relay is used before the direct path is tried again.
	RelayLifetime = 30 * time.Second
)

var (
	stepRelayBatch  = probe.NewStep("partition.relay_channel_batch")
	stepReturnBatch = probe.NewStep("partition.return_channel_batch")
)

// channelPath is how batches reach a peer. Its zero value is the direct path.
type channelPath struct {
	// relayNode is the follower of this partition that passes batches on, or 0.
	relayNode group.NodeID
	// returnNode is the peer's follower that relayed the peer's last batch, or 0.
	returnNode group.NodeID

	// Since waitTime, the channel has waited for peerNode to acknowledge more than acknowledgedSequence.
	isWaiting            bool
	peerNode             group.NodeID
	waitTime             time.Duration
	acknowledgedSequence uint64

	// expiryTime belongs to relayNode.
	expiryTime time.Duration
}

// updatePath runs on each tick. isWaiting says whether the channel waits for its peer.
func (t *Table) updatePath(channel *peerChannel, isWaiting bool, now, timeout time.Duration) {
	path := &channel.path
	peerNode := cmp.Or(t.router.GetLeader(channel.peer), path.peerNode)
	switch {
	case peerNode != path.peerNode || path.relayNode != 0 && now > path.expiryTime:
		*path = channelPath{}
	case !isWaiting || !path.isWaiting || channel.getAcknowledgedSequence() != path.acknowledgedSequence:
	case now-path.waitTime < timeout, path.relayNode == 0 && t.isNodeAnswering(channel, peerNode, now-timeout):
		return
	default:
		*path = channelPath{relayNode: t.getNextRelay(path.relayNode), expiryTime: now + RelayLifetime}
	}
	path.isWaiting, path.waitTime, path.peerNode, path.acknowledgedSequence = isWaiting, now, peerNode, channel.getAcknowledgedSequence()
}

// recordDirectReply precedes the change of channel.awaitsReply for message.
func (t *Table) recordDirectReply(channel *peerChannel, from group.NodeID, message *corepb.PeerMessage) {
	if channel.awaitsReply && channel.released.Stage != channels.StageConfirmed && !message.ReplyRequested && message.Hop == corepb.Hop_HOP_UNSPECIFIED {
		t.replyTimes[from] = t.config.Loop.GetElapsed()
	}
}

// isNodeAnswering reports whether another partition on node has answered a comparison after oldest. The path
// then works, and the peer is only busy: after a cold start, a relay for each late reply would double the load.
func (t *Table) isNodeAnswering(channel *peerChannel, node group.NodeID, oldest time.Duration) bool {
	replyTime, hasReplied := t.replyTimes[node]
	return hasReplied && replyTime > oldest && channel.released.Stage != channels.StageConfirmed
}

// getNextRelay returns the current follower after previous, or 0 after the last.
func (t *Table) getNextRelay(previous group.NodeID) group.NodeID {
	nodes := t.router.GetStatus().CurrentNodes
	if index := slices.IndexFunc(nodes, func(node group.NodeID) bool { return node > previous && node != t.router.NodeID }); index >= 0 {
		return nodes[index]
	}
	return 0
}

// sendOnPath sends message to the peer's leader through node, which is the next hop of the channel's path.
func (t *Table) sendOnPath(channel *peerChannel, node group.NodeID, message *corepb.PeerMessage) bool {
	switch path := &channel.path; {
	case path.relayNode != 0:
		message.Hop, message.RelayPartition = corepb.Hop_HOP_TO_RELAY, uint32(channel.peer)
		return t.router.Send(node, t.router.ID, message)
	case path.returnNode != 0:
		message.Hop = corepb.Hop_HOP_RETURN_TO_RELAY
	}
	return t.router.Send(node, channel.peer, message)
}

// recordSender notes the path on which message has arrived.
func (c *peerChannel) recordSender(from group.NodeID, message *corepb.PeerMessage) {
	c.path.returnNode = 0
	switch message.Hop {
	case corepb.Hop_HOP_UNSPECIFIED:
		c.lastHeardNode = from
	case corepb.Hop_HOP_FROM_RELAY:
		// The peer has missed the replies. Only a channel that waits would ever find that its own relay loses them.
		if c.path.returnNode = from; message.ReplyRequested && !c.path.isWaiting {
			c.path.relayNode = 0
		}
	default:
	}
}

// Router is how a replica reaches other partitions.
type Router struct {
	ID     group.ID
	NodeID group.NodeID
	// GetStatus returns the replica's role.
	GetStatus func() *group.Status
	// GetLeader returns the node that leads a partition, or 0 if it is unknown.
	GetLeader func(group.ID) group.NodeID
	// Send returns false if message will certainly not be delivered.
	Send func(node group.NodeID, partition group.ID, message *corepb.PeerMessage) bool
}

// RelayMessage passes message on if this replica is its relay, and reports whether it is.
func (r *Router) RelayMessage(message *corepb.PeerMessage) bool {
	node, partition := r.GetStatus().Leader, r.ID
	switch message.Hop {
	case corepb.Hop_HOP_TO_RELAY:
		stepRelayBatch.Record()
		partition = group.ID(message.RelayPartition)
		node, message.Hop = r.GetLeader(partition), corepb.Hop_HOP_FROM_RELAY
	case corepb.Hop_HOP_RETURN_TO_RELAY:
		stepReturnBatch.Record()
		message.Hop = corepb.Hop_HOP_RETURN_FROM_RELAY
	default:
		return false
	}
	if node != 0 {
		r.Send(node, partition, message)
	}
	return true
}
