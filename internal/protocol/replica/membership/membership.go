// Package membership interprets Raft IDs and configurations. A machine has a new Raft ID after each rejoin.
package membership

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

const (
	// FormatVersion is the version of Metadata and ConfigurationRecord.
	FormatVersion = 1
	// nodeIDShift is the position of the machine's ID within a Raft ID.
	nodeIDShift = 48
)

// GenerateRaftID returns a new ID on node. The cleared bit keeps it from Raft's reserved IDs.
func GenerateRaftID(node group.NodeID, random *rand.Rand) uint64 {
	return GetPlaceholderID(node) + 1 + random.Uint64N(1<<(nodeIDShift-1))
}

// GetNodeID returns the machine of raftID.
func GetNodeID(raftID uint64) group.NodeID { return group.NodeID(raftID >> nodeIDShift) }

// GetPlaceholderID returns a Raft ID on node that no replica ever uses.
func GetPlaceholderID(node group.NodeID) uint64 { return uint64(node) << nodeIDShift }

// IsVoter reports whether raftID votes in the incoming half of c.
func IsVoter(c *replicapb.Configuration, raftID uint64) bool {
	return slices.Contains(c.Voters, raftID)
}

// HoldsVote also accepts the ID of a machine that is being replaced, whose log a joint quorum may need.
func HoldsVote(c *replicapb.Configuration, raftID uint64) bool {
	return IsVoter(c, raftID) ||
		slices.Contains(c.OutgoingVoters, raftID) && FindMachine(c.Voters, GetNodeID(raftID)) < 0
}

// ListVoters returns the IDs for which HoldsVote is true.
func ListVoters(c *replicapb.Configuration) []uint64 {
	outgoing := slices.DeleteFunc(slices.Clone(c.OutgoingVoters), func(raftID uint64) bool {
		return FindMachine(c.Voters, GetNodeID(raftID)) >= 0
	})
	return slices.Concat(c.Voters, outgoing)
}

// HasRaftID reports whether raftID is a voter or a learner of c.
func HasRaftID(c *replicapb.Configuration, raftID uint64) bool {
	return IsVoter(c, raftID) || slices.Contains(c.OutgoingVoters, raftID) || slices.Contains(c.Learners, raftID)
}

// FindMachine returns the index of node's first ID in raftIDs, or -1.
func FindMachine(raftIDs []uint64, node group.NodeID) int {
	return slices.IndexFunc(raftIDs, func(raftID uint64) bool { return GetNodeID(raftID) == node })
}

// ListMachines returns the machines of the Raft IDs, in ascending order and without repeats.
func ListMachines(raftIDLists ...[]uint64) []group.NodeID {
	var nodes []group.NodeID
	for _, raftID := range slices.Concat(raftIDLists...) {
		nodes = append(nodes, GetNodeID(raftID))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// ListHalves returns the machines of each half. They are equal unless a machine is being replaced.
func ListHalves(c *replicapb.Configuration) (incoming, outgoing []group.NodeID) {
	incoming = ListMachines(c.GetVoters())
	if len(c.GetOutgoingVoters()) == 0 {
		return incoming, incoming
	}
	return incoming, ListMachines(c.OutgoingVoters)
}

// HasSameMachines reports whether a and b have the same machines in each half.
func HasSameMachines(a, b *replicapb.Configuration) bool {
	incomingA, outgoingA := ListHalves(a)
	incomingB, outgoingB := ListHalves(b)
	return slices.Equal(incomingA, incomingB) && slices.Equal(outgoingA, outgoingB)
}

// HasVote reports whether node votes in either half of c.
func HasVote(c *replicapb.Configuration, node group.NodeID) bool {
	return FindMachine(c.GetVoters(), node) >= 0 || FindMachine(c.GetOutgoingVoters(), node) >= 0
}

// HasMachine reports whether node has a voter or a learner in c.
func HasMachine(c *replicapb.Configuration, node group.NodeID) bool {
	return HasVote(c, node) || FindMachine(c.GetLearners(), node) >= 0
}

// NewGenesisConfiguration precedes every configuration in a log.
func NewGenesisConfiguration(nodes []group.NodeID) *replicapb.Configuration {
	c := &replicapb.Configuration{}
	for _, node := range nodes {
		c.Voters = append(c.Voters, GetPlaceholderID(node))
	}
	return c
}

// IsLater orders configurations by term, then by index.
func IsLater(a, b *replicapb.Configuration) bool {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) > 0
}

// DecodeEntry decodes a configuration entry, and sets the index of its configuration.
func DecodeEntry(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *replicapb.ConfigurationRecord, error) {
	change, record := &raftpb.ConfChangeV2{}, &replicapb.ConfigurationRecord{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, nil, fmt.Errorf("decode configuration change: %w", err)
	}
	if err := record.UnmarshalVT(change.Context); err != nil {
		return nil, nil, fmt.Errorf("decode configuration record: %w", err)
	}
	if record.Version != FormatVersion || record.Configuration == nil {
		return nil, nil, fmt.Errorf("configuration record has version %d or no membership, expected version %d",
			record.Version, FormatVersion)
	}
	record.Configuration.Index = entry.GetIndex()
	return change, record, nil
}
