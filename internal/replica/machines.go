package replica

// A group's machines change, so a replica must find out which machines a cold
// start has to ask. Metadata.Configuration is the latest configuration, by term
// and index, that the replica has appended, applied or heard of.
//
// A leader proposes a configuration only after it has applied an entry of its own
// term, so a later configuration reflects every earlier one that can still commit.
// Every committed entry is therefore on a majority of one of its halves, until a
// majority of those machines knows a later configuration. The one exception is
// the entry that leaves a joint configuration, which counts only once it has committed.

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/storage"
)

var (
	stepLearnMachines = probe.NewStep("replica.learn_machines_from_peer")
	stepRetire        = probe.NewStep("replica.retire")
)

// SetTarget names the machines on which the group should run; the first is the
// preferred leader. A leader replaces its other voters with them, one at a time.
// Safety does not depend on target, which may be out of date. It is safe for concurrent use.
func (r *Replica) SetTarget(target []group.NodeID) {
	r.post(func() {
		r.target = target
		r.updateNodes()
		if m := r.member; m != nil && m.leadership != nil {
			r.updatePeers(m)
			r.queueReady()
		}
	})
}

// listMachines returns the machines of the Raft IDs, in ascending order and without repeats.
func listMachines(raftIDLists ...[]uint64) []group.NodeID {
	var nodes []group.NodeID
	for _, raftID := range slices.Concat(raftIDLists...) {
		nodes = append(nodes, getNodeID(raftID))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// listHalves returns the machines of each half. They are equal unless a machine is being replaced.
func listHalves(c *replicapb.Configuration) (incoming, outgoing []group.NodeID) {
	incoming = listMachines(c.GetVoters())
	if len(c.GetOutgoingVoters()) == 0 {
		return incoming, incoming
	}
	return incoming, listMachines(c.OutgoingVoters)
}

func hasSameMachines(a, b *replicapb.Configuration) bool {
	incomingA, outgoingA := listHalves(a)
	incomingB, outgoingB := listHalves(b)
	return slices.Equal(incomingA, incomingB) && slices.Equal(outgoingA, outgoingB)
}

func hasVote(c *replicapb.Configuration, node group.NodeID) bool {
	return findMachine(c.GetVoters(), node) >= 0 || findMachine(c.GetOutgoingVoters(), node) >= 0
}

func hasMachine(c *replicapb.Configuration, node group.NodeID) bool {
	return hasVote(c, node) || findMachine(c.GetLearners(), node) >= 0
}

// newGenesisConfiguration precedes every configuration in a log.
func newGenesisConfiguration(nodes []group.NodeID) *replicapb.Configuration {
	c := &replicapb.Configuration{}
	for _, node := range nodes {
		c.Voters = append(c.Voters, getPlaceholderID(node))
	}
	return c
}

// sortByTarget puts the machines of the target first, in its order.
func (r *Replica) sortByTarget(nodes []group.NodeID) []group.NodeID {
	// The conversion makes -1 the greatest rank.
	getRank := func(node group.NodeID) uint { return uint(slices.Index(r.target, node)) }
	slices.SortStableFunc(nodes, func(a, b group.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return nodes
}

// updateNodes also ends the poll and the proposal, whose slices follow r.nodes.
func (r *Replica) updateNodes() {
	known := r.metadata.Configuration
	nodes := r.sortByTarget(listMachines(known.GetVoters(), known.GetOutgoingVoters()))
	isChanged := !slices.Equal(nodes, r.nodes)
	if p := r.proposal; p != nil && p.begin == nil && (isChanged || !hasSameMachines(p.configuration, known)) {
		r.abortProposal(p)
	}
	if isChanged {
		r.nodes = nodes
		r.resetPoll()
	}
}

// recordConfiguration makes c the known configuration, durably before any later log write.
func (r *Replica) recordConfiguration(c *replicapb.Configuration) {
	r.metadata.Configuration = c
	r.writeLog(storage.Update{Metadata: r.encodeMetadata()}, nil)
	r.updateNodes()
}

func isLater(a, b *replicapb.Configuration) bool {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) > 0
}

// learnConfiguration records c if it is later than the known configuration.
func (r *Replica) learnConfiguration(c *replicapb.Configuration) {
	if isLater(c, r.metadata.Configuration) {
		r.recordConfiguration(c)
	}
}

// learnFromPeer must get c from a message that names this replica's Raft ID, poll or ballot. Any other
// may predate a rollback of every disk, and name machines that no longer have the group's data.
//
// It ignores c while the replica has a leader, whose log is the better
// source, and while Metadata in memory is ahead of the state on disk.
func (r *Replica) learnFromPeer(c *replicapb.Configuration) {
	if r.hasLeader() || r.isReplacingState {
		return
	}
	previous := r.metadata.Configuration
	if r.learnConfiguration(c); previous != r.metadata.Configuration && !hasSameMachines(previous, c) {
		stepLearnMachines.Record()
	}
}

// learnFromEntries must precede the write of entries.
func (r *Replica) learnFromEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		change, record, err := decodeConfigurationEntry(entry)
		if err != nil {
			panic(logFault{fmt.Errorf("entry %d: %w", entry.GetIndex(), err)})
		}
		if isLeavingJoint := len(change.Changes) == 0 && record.Epoch == nil; !isLeavingJoint {
			r.learnConfiguration(record.Configuration)
		}
	}
}

// isAssigned reports whether this machine is or should become a member of the group.
func (r *Replica) isAssigned() bool {
	return hasMachine(r.metadata.Configuration, r.config.NodeID) || slices.Contains(r.target, r.config.NodeID)
}

// isRetired reports whether the replica has no data and nothing to do but answer polls.
func (r *Replica) isRetired() bool {
	return r.phase == PhaseRecovering && r.dispatched.Index == 0 && !r.isAssigned()
}

// isRequired is false if the replica is known to hold no vote.
func (r *Replica) isRequired() bool {
	known := r.metadata.Configuration
	return hasVote(known, r.config.NodeID) || known.GetTerm() == 0 && r.isAssigned()
}

// retireIfReplaced deletes the data once reply shows a leader that runs the group without this
// machine. Metadata stays, so that the replica can refer an outdated peer to the later machines.
func (r *Replica) retireIfReplaced(reply *replicapb.PollReply) {
	if r.phase != PhaseRecovering || r.isReplacingState || r.dispatched.Index == 0 || r.isAssigned() ||
		!reply.HasLeader || hasMachine(reply.Configuration, r.config.NodeID) {
		return
	}
	stepRetire.Record()
	r.logger.Info("deleting a replica that another node has replaced", "nodes", fmt.Sprint(r.nodes))
	r.metadata.DiscardPending, r.metadata.Incomplete, r.isNew = false, true, false
	r.replaceState(storage.Position{}, r.config.State.Wipe, func() {})
}

// listPollTargets returns every machine that may know the group's leader or a later configuration.
func (r *Replica) listPollTargets() []group.NodeID {
	nodes := slices.Clone(r.nodes)
	for _, node := range append([]group.NodeID{r.contact}, r.target...) {
		if node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
