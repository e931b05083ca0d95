// Package snapshot transfers a replica's state to another replica, and compares the replicas' states.
// A replica has one Comparer, each of its members a Receiver, and each of its leaderships a Sender.
// They belong to the raft loop. docs/internals/divergence.md describes the comparison.
package snapshot

import (
	"log/slog"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// DefaultChunkBytes is the usual value of Config.ChunkBytes.
const DefaultChunkBytes = 256 << 10

// Config holds what the components of one replica share.
type Config struct {
	NodeID group.NodeID
	// SnapshotLoop reads and writes chunks, and DigestLoop hashes states.
	RaftLoop, ApplyLoop, SnapshotLoop, DigestLoop loop.Loop
	State                                         *storage.State
	Log                                           *storage.Log
	Logger                                        *slog.Logger
	ChunkBytes                                    int
	// MaxRetainedBytes, plus the bytes that its receiver has, bound the Log.GetRetainedBytes of a snapshot.
	MaxRetainedBytes uint64
	// UploadLimit is shared by the replicas of a node; nil is no limit.
	UploadLimit        *UploadLimit
	GetProtocolVersion func() uint32
	Host               Host
	Applier            Applier
}

// Host is the replica on its raft loop.
type Host interface {
	GetTickCount() int
	// GetVoters returns the machines that vote in either half of the known configuration. Do not modify it.
	GetVoters() []group.NodeID
	GetMajority() int
	// GetLeader returns 0 if there is none. isSelf is true if this replica leads.
	GetLeader() (node group.NodeID, isSelf bool)
	// IsCommitting reports whether the group has committed an entry within a lease.
	IsCommitting() bool
	// GetCommitPosition is called only on a leader.
	GetCommitPosition() storage.Position
	// ApplyWithoutMembership lets a replica that waits for its admission apply the next entries
	// up to committed. It returns false for any other replica, or if the log lacks that position and is not receiving it.
	ApplyWithoutMembership(committed storage.Position) (isReachable bool)
	Send(node group.NodeID, lane network.Lane, envelope *replicapb.Envelope)
	// ScheduleChunk posts read to readLoop when the next chunk of the state at logIndex is due.
	// It is safe for concurrent use.
	ScheduleChunk(readLoop loop.Loop, logIndex uint64, read func())
	// Post runs task on the raft loop, unless the replica has failed. It is safe for concurrent use.
	Post(task func())
	Fail(err error)
}

// Applier is the replica on its apply loop.
type Applier interface {
	// IsStateUsable is false after a fault, and while the state awaits its rebuild.
	IsStateUsable() bool
	// OpenSnapshot returns nil after a fault.
	OpenSnapshot(marks storage.Marks) *storage.Snapshot
	// HandleDivergence rebuilds the replica, whose state at index differs from that of agreeingNodes, a majority.
	HandleDivergence(index uint64, agreeingNodes []group.NodeID)
}

func (c *Config) sendToRaftID(to uint64, lane network.Lane, envelope *replicapb.Envelope) {
	envelope.To = to
	c.Host.Send(membership.GetNodeID(to), lane, envelope)
}
