package gossip

// Two nodes must not each count the other as a spare voter. A node therefore first marks itself as restarting, and
// then counts only the peers that afterwards reply that they are not. Of two nodes, at least one sees the other's mark.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

const restartPollTimeout = time.Second

// restartPoll runs on the gossiper's loop.
type restartPoll struct {
	startUptime                time.Duration
	awaitedNodes, stayingNodes []group.NodeID
	done                       func(stayingNodes []group.NodeID)
}

// AnnounceRestart marks this node as restarting until WithdrawRestart. It calls done, which must
// not block, with the other replicas of its groups that are certain to see the mark before they restart.
func (g *Gossiper) AnnounceRestart(done func(stayingNodes []group.NodeID)) {
	g.Loop.Post(func() {
		g.restartCount++
		poll := &restartPoll{startUptime: g.GetUptime(), done: done}
		for _, entry := range g.Directory.GetGroups() {
			if entry.IsPlacedOn(g.NodeID) {
				poll.awaitedNodes = append(poll.awaitedNodes, entry.GetReplicas()...)
			}
		}
		poll.awaitedNodes = slices.DeleteFunc(poll.awaitedNodes, func(id group.NodeID) bool { return g.GetHeartbeat(id) == nil })
		g.restartPolls = append(g.restartPolls, poll)
		g.Loop.PostAfter(time.Millisecond, g.triggerBroadcast)
		g.Loop.PostAfter(restartPollTimeout, func() { g.endRestartPoll(poll) })
	})
}

// WithdrawRestart undoes one AnnounceRestart.
func (g *Gossiper) WithdrawRestart() { g.Loop.Post(func() { g.restartCount-- }) }

func (g *Gossiper) recordRestartReply(from group.NodeID, reply *nodepb.ClockReply) {
	for _, poll := range slices.Clone(g.restartPolls) {
		if time.Duration(reply.UptimeNanos) <= poll.startUptime || !slices.Contains(poll.awaitedNodes, from) {
			continue
		}
		if !reply.IsRestarting {
			poll.stayingNodes = append(poll.stayingNodes, from)
			poll.awaitedNodes = slices.DeleteFunc(poll.awaitedNodes, func(id group.NodeID) bool { return id == from })
		}
		// Of two nodes that poll at once, the one with the lower ID waits for the other to withdraw.
		if len(poll.awaitedNodes) == 0 || reply.IsRestarting && from < g.NodeID {
			g.endRestartPoll(poll)
		}
	}
}

func (g *Gossiper) endRestartPoll(poll *restartPoll) {
	if index := slices.Index(g.restartPolls, poll); index >= 0 {
		g.restartPolls = slices.Delete(g.restartPolls, index, index+1)
		poll.done(poll.stayingNodes)
	}
}
