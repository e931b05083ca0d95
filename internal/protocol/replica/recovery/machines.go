package recovery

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

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var (
	stepLearnMachines = probe.NewStep("replica.learn_machines_from_peer")
	stepRetire        = probe.NewStep("replica.retire")
)

// SetTarget names the machines on which the group should run.
func (r *Recovery) SetTarget(target []group.NodeID) {
	r.target = target
	r.updateNodes()
}

// GetTarget returns the last argument of SetTarget. Do not modify it.
func (r *Recovery) GetTarget() []group.NodeID { return r.target }

// GetNodes returns the machines that vote in the known configuration, sorted by SortByTarget. Do not modify it.
func (r *Recovery) GetNodes() []group.NodeID { return r.nodes }

// GetKnownConfiguration returns Metadata.Configuration.
func (r *Recovery) GetKnownConfiguration() *replicapb.Configuration { return r.metadata.Configuration }

// SortByTarget puts the machines of the target first, in its order.
func (r *Recovery) SortByTarget(nodes []group.NodeID) []group.NodeID {
	// The conversion makes -1 the greatest rank.
	getRank := func(node group.NodeID) uint { return uint(slices.Index(r.target, node)) }
	slices.SortStableFunc(nodes, func(a, b group.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return nodes
}

// updateNodes also ends the poll and the proposal, whose slices follow r.nodes.
func (r *Recovery) updateNodes() {
	known := r.metadata.Configuration
	nodes := r.SortByTarget(membership.ListMachines(known.GetVoters(), known.GetOutgoingVoters()))
	isChanged := !slices.Equal(nodes, r.nodes)
	p := r.proposal
	if p != nil && p.begin == nil && (isChanged || !membership.HasSameMachines(p.configuration, known)) {
		r.abortProposal(p)
	}
	if isChanged {
		r.nodes = nodes
		r.resetPoll()
	}
}

// recordConfiguration makes c the known configuration, durably before any later log write.
func (r *Recovery) recordConfiguration(c *replicapb.Configuration) {
	r.metadata.Configuration = c
	r.host.WriteLog(storage.Update{Metadata: r.EncodeMetadata()}, nil)
	r.updateNodes()
}

// LearnConfiguration records c if it is later than the known configuration.
func (r *Recovery) LearnConfiguration(c *replicapb.Configuration) {
	if membership.IsLater(c, r.metadata.Configuration) {
		r.recordConfiguration(c)
	}
}

// learnFromPeer must get c from a message that names this replica's Raft ID, poll or ballot. Any other
// may predate a rollback of every disk, and name machines that no longer have the group's data.
//
// It ignores c while the replica has a leader, whose log is the better
// source, and while Metadata in memory is ahead of the state on disk.
func (r *Recovery) learnFromPeer(c *replicapb.Configuration) {
	if status := r.host.GetStatus(); status.HasLeader || status.IsReplacingState {
		return
	}
	previous := r.metadata.Configuration
	if r.LearnConfiguration(c); previous != r.metadata.Configuration && !membership.HasSameMachines(previous, c) {
		stepLearnMachines.Record()
	}
}

// isAssigned reports whether this machine is or should become a member of the group.
func (r *Recovery) isAssigned() bool {
	return membership.HasMachine(r.metadata.Configuration, r.config.NodeID) ||
		slices.Contains(r.target, r.config.NodeID)
}

// IsRetired reports whether the replica has no data and nothing to do but answer polls.
func (r *Recovery) IsRetired() bool {
	return r.isRecovering() && r.host.GetStatus().DispatchedIndex == 0 && !r.isAssigned()
}

// IsRequired is false if the replica is known to hold no vote.
func (r *Recovery) IsRequired() bool {
	known := r.metadata.Configuration
	return membership.HasVote(known, r.config.NodeID) || known.GetTerm() == 0 && r.isAssigned()
}

// retireIfReplaced deletes the data once reply shows a leader that runs the group without this
// machine. Metadata stays, so that the replica can refer an outdated peer to the later machines.
func (r *Recovery) retireIfReplaced(reply *replicapb.PollReply) {
	status := r.host.GetStatus()
	if !r.isRecovering() || status.IsReplacingState || status.DispatchedIndex == 0 || r.isAssigned() ||
		!reply.HasLeader || membership.HasMachine(reply.Configuration, r.config.NodeID) ||
		!r.acceptGenesis(reply.Inventory.GenesisBallot) {
		return
	}
	stepRetire.Record()
	r.config.Logger.Info("deleting a replica that another node has replaced", "nodes", fmt.Sprint(r.nodes))
	r.clearNew()
	r.MarkWiped()
	r.host.DeleteData()
}

// listPollTargets returns every machine that may know the group's leader or a later configuration.
func (r *Recovery) listPollTargets() []group.NodeID {
	nodes := slices.Clone(r.nodes)
	for _, node := range append([]group.NodeID{r.contact}, r.target...) {
		if node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// LearnFromEntries must precede the write of entries.
func (r *Recovery) LearnFromEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		change, record, err := membership.DecodeEntry(entry)
		if err != nil {
			return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
		}
		if isLeavingJoint := len(change.Changes) == 0 && record.Epoch == nil; !isLeavingJoint {
			r.LearnConfiguration(record.Configuration)
		}
	}
	return nil
}

// InviteMachine tells a machine of the target whom to ask for admission.
func (r *Recovery) InviteMachine(node group.NodeID) {
	r.host.Send(node, &replicapb.Envelope{Poll: &replicapb.Poll{Known: r.metadata.Configuration}})
}
