package snapshot

// If a quorum needs the receiver of a snapshot, nothing commits until the snapshot is
// confirmed. A running replica may in turn need a commit before it can confirm anything.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// deadlockTicks is how long a leader fails to commit before it looks for such a replica.
	deadlockTicks = 30
	// admissionStallTicks is how long it fails to commit before it sends entries to one that is not admitted.
	admissionStallTicks = 3
)

// commitStall counts the consecutive ticks at which a leader had uncommitted entries and the commit index index.
type commitStall struct {
	index     uint64
	tickCount int
}

// Remedy is what a leader must do so that a snapshot can be confirmed. At most one field is set.
type Remedy struct {
	// Successor has applied entries that the leader does not know to be committed.
	// As leader it announces a later position.
	Successor group.NodeID
	// RestartedNode has an admission that cannot commit. The leader leaves the epoch.
	// A cold start, which follows once a majority has left, gives that node a vote.
	RestartedNode group.NodeID
}

// CheckDeadlock runs at each tick, and returns the zero Remedy unless there is a deadlock.
func (s *Sender) CheckDeadlock() Remedy {
	status, stall := s.leader.GetLeaderStatus(), &s.commitStall
	if stall.tickCount++; status.CommitIndex != stall.index || status.CommitIndex == status.LastIndex {
		*stall = commitStall{index: status.CommitIndex}
	}
	if stall.tickCount < deadlockTicks || status.IsHandingOver {
		return Remedy{}
	}
	for _, receiver := range s.peers {
		if !awaitsComparison(receiver.upload, status.Configuration) {
			continue
		}
		if remedy := s.findRemedy(status.Configuration, receiver.upload.comparison); remedy != (Remedy{}) {
			*stall = commitStall{}
			return remedy
		}
	}
	return Remedy{}
}

// awaitsComparison reports whether u, which may be nil, is the unconfirmed snapshot of a voter.
func awaitsComparison(u *upload, configuration *replicapb.Configuration) bool {
	return u != nil && u.comparison.isOwned() && membership.HoldsVote(configuration, u.raftID) && !u.isForced
}

// GetAwaitedPosition returns the position of a voter's unconfirmed snapshot if nothing commits, and otherwise zero.
func (s *Sender) GetAwaitedPosition() (position storage.Position) {
	status := s.leader.GetLeaderStatus()
	for _, receiver := range s.peers {
		if u := receiver.upload; s.commitStall.tickCount >= admissionStallTicks && awaitsComparison(u, status.Configuration) &&
			u.comparison.position.Index > position.Index {
			position = u.comparison.position
		}
	}
	return position
}

// ObserveJoinRequest takes the inventory, which may be nil, of a node that waits for its admission.
func (s *Sender) ObserveJoinRequest(node group.NodeID, inventory *replicapb.Inventory) {
	firstIndex, _ := s.config.Log.FirstIndex() // Never fails.
	if inventory != nil && inventory.LastIndex+1 < firstIndex {
		s.shortLogTicks[node] = s.config.Host.GetTickCount()
	} else {
		delete(s.shortLogTicks, node)
	}
}

// selectNonWitnesses returns whether a node needs a snapshot to reach c.position, now or
// after its admission. A digest that a node has reported before it lost its data still counts.
func (s *Sender) selectNonWitnesses(c *comparison) func(group.NodeID) bool {
	return func(node group.NodeID) bool {
		tick, hasShortLog := s.shortLogTicks[node]
		return s.NeedsSnapshot(node) ||
			hasShortLog && s.config.Host.GetTickCount()-tick <= reportTicks && c.reports[node].status != statusHashed
	}
}

// findRemedy looks for a replica that c needs and that cannot reach c.position.
func (s *Sender) findRemedy(configuration *replicapb.Configuration, c *comparison) Remedy {
	var aheadNode, restartedNode group.NodeID
	witnessCount, isNonWitness := 0, s.selectNonWitnesses(c)
	for _, node := range s.config.Host.GetVoters() {
		switch report, isRecent := s.comparer.getReport(c, node); {
		case !isRecent || isNonWitness(node):
		case report.differsFrom(c.own) && report.laterRaftID != 0 && report.laterRaftID != report.raftID &&
			!membership.HasRaftID(configuration, report.laterRaftID):
			// It has left the group since its dissent, as an outvoted replica does, and is rebuilt only after its admission.
			restartedNode = node
		case node == s.config.NodeID, report.status == statusHashed, report.needsNoAdmission,
			report.status == statusPending && membership.HasRaftID(configuration, report.raftID):
			witnessCount++
		case membership.IsVoter(configuration, report.raftID):
			aheadNode = node
		default:
			restartedNode = node
		}
	}
	switch {
	case witnessCount >= s.config.Host.GetMajority():
		return Remedy{}
	case aheadNode != 0:
		return Remedy{Successor: aheadNode}
	}
	return Remedy{RestartedNode: restartedNode}
}
