// Package group names nodes and Raft groups, and is the contract between a
// replica and the application that it replicates.
package group

import (
	"errors"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// NodeID identifies a machine across restarts and disk replacement. 0 is no node.
type NodeID uint16

// String returns the node's public name, such as "n1".
func (id NodeID) String() string { return "n" + strconv.Itoa(int(id)) }

// ID identifies a Raft group: a partition number, or ControlID.
type ID uint16

// ControlID is the ID of the control group.
const ControlID ID = 0xFFFF

// EpochShift is the left shift that converts the ID of an epoch to its first Raft term.
const EpochShift = 11

// The bits of an epoch's first Raft term from RoundShift up are a round, which follows the wall clock's seconds since RoundOriginSeconds.
const (
	RoundShift = 32
	// RoundOriginSeconds is 2020-01-01 UTC.
	RoundOriginSeconds = 1_577_836_800
)

// GetEpochUnixSeconds returns the proposer's time at the beginning of the epoch with id, or a later one.
func GetEpochUnixSeconds(id uint64) int64 {
	return int64(id>>(RoundShift-EpochShift)) + RoundOriginSeconds
}

// Epoch is one period of a group's history. Each cold start begins a new one.
type Epoch struct {
	// ID is unique, and greater than the ID of every ancestor.
	ID uint64
	// FirstIndex is the log index of the entry that began the epoch.
	FirstIndex uint64
	// UnixNanos is the latest wall clock among the nodes that began it.
	UnixNanos int64
	// Genesis marks the epoch of a newly created group, before which nothing can have been lost.
	Genesis bool
	// Forced is true if an operator lowered the quorum, and so accepted a loss of data.
	Forced bool
}

// Entry is one log entry.
type Entry struct {
	Index uint64
	Term  uint64
	// Data is what was proposed; nil for the replica's own entries. It is never modified.
	Data []byte
	// Epoch is set on the entry that begins an epoch.
	Epoch *Epoch
	// IsTrailing is true if no client waits for this replica to apply the entry. It is not replicated, so no result may depend on it.
	IsTrailing bool
}

// Status is a replica's role.
type Status struct {
	// Leader is the node that leads, or 0 if none is known.
	Leader NodeID
	Term   uint64
	// Leading is true if this replica leads and has applied an entry of Term.
	Leading bool
	// CaughtUp is true once this replica has rejoined and applied everything
	// that was committed before it did. Until then it must not answer.
	CaughtUp bool
	// HandingOver is true while a leader waits to transfer leadership; it should propose no new work.
	HandingOver bool
	// Voters are the machines that hold a vote, in ascending order.
	Voters []NodeID
	// ReplacingVoter is true while the machine that Voters no longer lists still counts toward a quorum.
	ReplacingVoter bool
	// CurrentNodes are the voters whose replica is running and current. Only the leader knows them.
	CurrentNodes []NodeID
	// CurrentNonVoter is the machine that replicates without a vote, if it is running and current, or else 0. Only the leader knows it.
	CurrentNonVoter NodeID
}

// ErrEntryFailed marks an error of Apply or Execute that follows from the entry and the state, and not from the host.
// Every replica of the group would meet it, again at each start, so it halts the replica and spares the node's others.
var ErrEntryFailed = errors.New("a log entry cannot be applied")

// Application is a replicated state machine with the code that serves it.
// Its methods run on the group's apply loop.
type Application interface {
	// Restore discards all memory of the state and reads it from the store,
	// which holds the entries up to appliedIndex. It precedes the first Apply,
	// and follows each installation of a snapshot.
	Restore(appliedIndex uint64) error
	// Apply is called for every entry, in order. When it returns, the store
	// must hold the entry's whole effect. An error other than ErrEntryFailed is a fault of the host.
	Apply(entry Entry) error
	// UpdateStatus reports each change of Status, in order with Apply.
	UpdateStatus(status Status)
}

// Speculator is an Application that executes entries when they are appended, so that
// one round both commits an entry and compares its results. Its store is a storage.Overlay.
type Speculator interface {
	// Execute is Apply for an entry that may not commit, and returns the output digest after it.
	// CommitExecuted or RollBack follows, and Apply is not called while an entry waits for those.
	Execute(entry Entry) (digest uint64, err error)
	// CommitExecuted reports the commit of the oldest executed entry.
	CommitExecuted()
	// RollBack reports that the store is back at committedIndex. The discarded entries may
	// still commit, and are then applied again. Leadership, if any, has ended.
	RollBack(committedIndex uint64) error
	// ReceiveDigests passes on what followers have executed of the log of this leader in term.
	ReceiveDigests(term uint64, digests []FollowerDigest)
}

// FollowerDigest is a result of Speculator.Execute on Node.
type FollowerDigest struct {
	Node          NodeID
	Index, Digest uint64
}

// VoterGate is an Application that must prepare for each replacement of a machine.
type VoterGate interface {
	// MayChangeVoters reports whether the leader may make nextVoters, in ascending
	// order, the voters. It is safe for concurrent use, and is asked until it agrees.
	MayChangeVoters(nextVoters []NodeID) bool
}

// Starter is an Application that cannot serve for a while after a cold start, whichever replica leads.
type Starter interface {
	// IsStarting is safe for concurrent use.
	IsStarting() bool
}

// DivergenceHandler is an Application that takes over the response to a failed comparison of its state.
type DivergenceHandler interface {
	// HandleDivergence must call Replica.Rebuild: agreeingNodes, a majority, had
	// another state at index than this replica. It runs on the apply loop.
	HandleDivergence(index uint64, agreeingNodes []NodeID)
}

// Replica is what an Application may ask of its replica, from the apply loop.
type Replica interface {
	// Propose appends data to the log if this replica still leads in term.
	// Proposals are applied in order and none is skipped, unless UpdateStatus
	// reports that leadership of term has ended; their fate is then unknown.
	Propose(term uint64, data []byte)
	// SelectFollowers lets the leader of term send entries to the followers that nodes
	// does not list in batches, up to a heartbeat after their commit. nil selects all, as each term begins.
	SelectFollowers(term uint64, nodes []NodeID)
	// AnnounceCommit makes a leader send its commit index now, instead of with its next entry.
	AnnounceCommit()
	// ConfirmRead calls done(true) once the application has applied every
	// entry that was committed before this call, or done(false) if this replica
	// cannot confirm that it leads. Concurrent calls share one round trip.
	ConfirmRead(done func(confirmed bool))
	// Rebuild discards this replica's state and log, and fetches them from the leader.
	Rebuild(reason string)
}

// EpochLeaver is a Replica that can give up its vote.
type EpochLeaver interface {
	// LeaveEpoch acts like a restart if the replica is a member of an epoch whose ID is below
	// lostEpoch. Once a majority has left, a cold start follows, with an ID above it.
	LeaveEpoch(lostEpoch uint64)
}

// Service answers the requests of one group.
type Service interface {
	// Handle is safe for concurrent use and never blocks. It calls respond
	// exactly once, from any goroutine, unless the process stops; respond must
	// not block. A replica that cannot answer responds with CODE_NOT_LEADER.
	Handle(request *wire.Request, respond func(*wire.Response))
}
