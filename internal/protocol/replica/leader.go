package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
)

// currentTicks is how long a peer counts as current after it last was.
const currentTicks = health.LeaseTicks

var stepBecomeLeader = probe.NewStep("replica.become_leader")

// leadership is the state of a leader in one term.
type leadership struct {
	// proposals have been accepted from the application, but not yet by Raft.
	proposals []*raftpb.Entry
	reads     readQueue
	// peers has one element for each other machine, sorted by Recovery.SortByTarget.
	peers        []*peer
	currentNodes []group.NodeID
	nonVoter     nonVoterProgress
	// configurationChangeIndex must be applied before the next change is proposed.
	configurationChangeIndex uint64
	sender                   *snapshot.Sender
	handover                 *handover
	commits                  commitWatch
	appends                  appendScheduler
	// hasCaughtUp is that of the member, bound once.
	hasCaughtUp func(learner uint64) bool
	// digests have not been posted to the application.
	digests []group.FollowerDigest
}

// peer is what a leader knows about another machine.
type peer struct {
	node group.NodeID
	// raftID is the ID that last responded.
	raftID            uint64
	acceptsLeadership bool
	hasOverdueCommit  bool
	silentTicks       int
	// laggingTicks counts the ticks since it was last a current voter.
	laggingTicks int
	// readyTicks counts the consecutive ticks at which it could have taken over.
	readyTicks int
	// joiningID has asked to be added as a learner.
	joiningID uint64
	appends   appendQueue
	// postedDigestIndex is the index of its last digest that the application has been posted.
	postedDigestIndex uint64
}

func (r *Replica) beginLeadership(m *member) {
	stepBecomeLeader.Record()
	r.logger.Debug("became leader", "term", m.term)
	m.leadership = &leadership{
		currentNodes: []group.NodeID{r.config.NodeID},
		sender:       snapshot.NewSender(r.comparer, transferHost{r, m}),
		reads:        readQueue{finish: r.finishReads},
		hasCaughtUp:  m.hasCaughtUp,
		appends: appendScheduler{
			member: m, tasks: &r.tasks,
			send: func(message *raftpb.Message, isTrailing bool) {
				r.sendRaftMessage(m, network.LaneNormal, message, isTrailing)
			},
		},
	}
	m.election.Reset()
	m.receiver.Abort()
	r.updatePeers(m)
}

func (r *Replica) endLeadership() {
	l := r.member.leadership
	if l == nil {
		return
	}
	r.member.leadership = nil
	l.reads.refuseReads()
	r.member.transfers.retireSender(l.sender)
}

// getPeer returns nil for the leader's own machine.
func (l *leadership) getPeer(node group.NodeID) *peer {
	for _, peer := range l.peers {
		if peer.node == node {
			return peer
		}
	}
	return nil
}

func (l *leadership) recordResponse(from uint64, acceptsLeadership bool) {
	if peer := l.getPeer(membership.GetNodeID(from)); peer != nil {
		peer.raftID, peer.acceptsLeadership, peer.silentTicks = from, acceptsLeadership, 0
	}
}

func (l *leadership) markSilent(node group.NodeID) {
	if peer := l.getPeer(node); peer != nil {
		peer.silentTicks, peer.laggingTicks, peer.readyTicks = currentTicks, currentTicks, 0
	}
}

// getMatchIndex returns the last index that raftID is known to hold.
func getMatchIndex(node *raft.RawNode, raftID uint64) (matchIndex uint64) {
	node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}

// isCurrent reports whether peer is a running voter that holds what was committed at the last tick, or a round trip before it.
func (m *member) isCurrent(peer *peer) bool {
	return peer.silentTicks <= health.ResponsiveTicks && membership.IsVoter(m.configuration, peer.raftID) &&
		getMatchIndex(m.node, peer.raftID) >= m.getExpectedIndex(peer.node)
}

func (r *Replica) tickLeader(m *member) {
	l := m.leadership
	var buffer [8]group.NodeID
	currentNodes := append(buffer[:0], r.config.NodeID)
	for _, peer := range l.peers {
		l.appends.tickPeer(peer)
		peer.silentTicks++
		peer.laggingTicks++
		peer.readyTicks++
		isCurrent := m.isCurrent(peer)
		if isCurrent {
			peer.laggingTicks = 0
		}
		// A retransmission to a distant peer outlasts a tick, so a leader behind a lossy link would find none ready for long enough.
		isDelayed := peer.laggingTicks < currentTicks && m.roundTrips.GetRoundTrip(peer.node) > 0
		if !isCurrent && !isDelayed || !peer.acceptsLeadership {
			peer.readyTicks = 0
		}
		if peer.laggingTicks < currentTicks {
			currentNodes = append(currentNodes, peer.node)
		}
		if !membership.HasMachine(m.configuration, peer.node) {
			r.recovery.InviteMachine(peer.node)
		}
	}
	if slices.Sort(currentNodes); !slices.Equal(currentNodes, l.currentNodes) {
		l.currentNodes = append([]group.NodeID(nil), currentNodes...)
	}
	l.commits.tick(r, m)
	l.nonVoter.tick(m, r.voteRules.NonVoter)
	l.sender.Tick(len(currentNodes))
	r.postDigests(m, true)
	m.node.Tick()
}

// announceResignation spares the followers their timeout when a leader that can
// still send has stepped down because it receives nothing.
func (r *Replica) announceResignation(m *member) {
	for _, voter := range membership.ListVoters(m.configuration) {
		r.send(voter, network.LaneUrgent, &replicapb.Envelope{Resignation: &replicapb.Resignation{Term: m.term}})
	}
}

// updatePeers gives the leader a peer for each other machine of its configuration and of the target.
func (r *Replica) updatePeers(m *member) {
	l, c := m.leadership, m.configuration
	targetIDs := membership.NewGenesisConfiguration(r.recovery.GetTarget()).Voters
	nodes := membership.ListMachines(c.Voters, c.OutgoingVoters, c.Learners, targetIDs)
	nodes = slices.DeleteFunc(r.recovery.SortByTarget(nodes), func(n group.NodeID) bool { return n == r.config.NodeID })
	peers := make([]*peer, len(nodes))
	for index, node := range nodes {
		peers[index] = cmp.Or(l.getPeer(node), &peer{
			node: node, silentTicks: currentTicks, laggingTicks: currentTicks,
			appends: appendQueue{send: l.appends.send},
		})
	}
	l.peers = peers
	l.sender.SetPeers(nodes)
}
