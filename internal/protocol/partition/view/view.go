// Package view is what the components of a partition's replica know of it. A component reads the replica through a
// Replica, and changes it only through the functions of its own Config. A pointer to the Partition would let each
// component depend on all the others.
package view

import (
	"errors"
	"log/slog"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
)

const (
	// ArchiveFetchTimeout exceeds the timeout of a request, so that its retries can read from a slow archive.
	ArchiveFetchTimeout = 10 * time.Second
	// LateResultLifetime is how long the result of a fetch that has outlasted its request waits for a retry.
	LateResultLifetime = time.Minute
	// LossCheckTimeout bounds one search of the archive for lost history.
	LossCheckTimeout = time.Minute
	// LossCheckRetryDelay follows the failure of such a search.
	LossCheckRetryDelay = time.Second
	// BusyTickInterval is the period of timeouts, resends and digest polls while any is due.
	BusyTickInterval = 20 * time.Millisecond
	// NodeTickInterval is the period of Raft's and gossip's heartbeats.
	NodeTickInterval = 100 * time.Millisecond
	// IdleTickInterval is the period of background work.
	IdleTickInterval = 500 * time.Millisecond
)

// ErrStopped is the error of a replica that has no machine.
var ErrStopped = errors.New("the partition has stopped after a fault")

// Replica is used on Loop only.
type Replica struct {
	ID         group.ID
	NodeID     group.NodeID
	Cluster    *config.Cluster
	Loop       loop.Loop
	Group      group.Replica
	Network    network.Network
	Logger     *slog.Logger
	RoundTrips *roundtrip.Table
	// Archive is nil only in tests.
	Archive  *checkpoint.Archive
	Requests *request.Table
	// ReadTrustedClock returns the wall clock, and whether entries may be stamped with it.
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	// GetProtocolVersion returns the cluster's version, as far as this node knows.
	GetProtocolVersion func() uint32

	// ConfirmedRoundTrip is 0, or that of the majority that has confirmed the leader's last entry. Nearer voters may be catching up.
	ConfirmedRoundTrip time.Duration

	// Status and Committed are for reading. Committed describes the last committed entry.
	Status    *group.Status
	Committed *core.Summary
	// GetMachine returns the state after the last executed entry, which may never commit. It is nil after a fault.
	GetMachine       func() *core.Machine
	GetExecutedIndex func() uint64
	// GetReleased describes the last released entry. It is nil unless the replica leads, and another pointer in each term.
	GetReleased func() *core.Summary
	// CheckRead is CheckMachine after a read that returned readErr.
	CheckRead func(readErr error) bool
}

// IsLeading reports whether the replica leads, and has a machine.
func (v *Replica) IsLeading() bool { return v.GetReleased() != nil }

// CheckMachine reports whether what the machine has returned outside an entry may be used. If not, the machine is dropped.
func (v *Replica) CheckMachine() bool { return v.CheckRead(nil) }

// HasRule reports whether rule applies to the next entry. It counts the state's
// version too: this node may not have heard of an upgrade that is in the log.
func (v *Replica) HasRule(rule version.Rule) bool {
	return rule.AppliesAt(max(v.GetProtocolVersion(), v.GetMachine().GetProtocolVersion()))
}

// IsArchiveBacklogFull reports whether the ledger that waits for the archive has reached its limit.
func (v *Replica) IsArchiveBacklogFull() bool {
	state := v.GetMachine().GetLedger().GetArchiveState()
	return v.Archive != nil && state.HasBacklog() && state.BacklogBytes >= v.Archive.MaxBacklogBytes
}

// RunWhenCurrent calls read once this replica has applied everything that was acknowledged before r arrived.
func (v *Replica) RunWhenCurrent(r *request.Request, read func()) {
	if !v.IsLeading() {
		v.Requests.Redirect(r)
		return
	}
	v.Group.ConfirmRead(func(isConfirmed bool) {
		if !isConfirmed {
			v.Requests.Redirect(r)
		} else if !r.IsAnswered() {
			read()
		}
	})
}

// AnnounceCommit keeps a leader from delaying the commit index, for which the followers' replies may wait.
func (v *Replica) AnnounceCommit() {
	if v.IsLeading() {
		v.Group.AnnounceCommit()
	}
}

// SendPeerMessage reports whether the network has accepted message for the replica of partition on node.
func (v *Replica) SendPeerMessage(node group.NodeID, partition group.ID, message *corepb.PeerMessage) bool {
	return v.Network.Send(node, network.LaneNormal, network.Message{Kind: network.KindPartition, Group: partition, Payload: wire.Marshal(message)})
}

// SendReplicaMessage sends to another replica of this partition, on the lane of Raft's heartbeats.
func (v *Replica) SendReplicaMessage(node group.NodeID, message *corepb.PeerMessage) {
	v.Network.Send(node, network.LaneUrgent, network.Message{Kind: network.KindPartition, Group: v.ID, Payload: wire.Marshal(message)})
}

// GetQuorumRoundTrip returns what distance adds to the time of an entry; 0 within one data centre.
func (v *Replica) GetQuorumRoundTrip() time.Duration {
	return max(v.RoundTrips.GetQuorumRoundTrip(v.Status.Voters), v.ConfirmedRoundTrip)
}

// GetFarthestRoundTrip returns the round trip to the farthest running voter, which stands for that to any partition's leader.
func (v *Replica) GetFarthestRoundTrip() time.Duration {
	return min(v.RoundTrips.GetFarthestRoundTrip(v.Status.Voters), state.MaxRoundTripNanos)
}

// GetAttemptDelay returns what distance adds at most to the time of an attempt over two partitions.
func (v *Replica) GetAttemptDelay() time.Duration {
	return state.RoundTripsPerAttempt * v.GetFarthestRoundTrip()
}
