// Package recovery gives a replica its Raft ID and its epoch: by resumption, by a rejoin or by a cold start.
// docs/internals/recovery.md describes the protocol. It owns the log's Metadata, and all of it runs on the raft loop.
package recovery

import (
	"log/slog"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

var (
	stepRejoin        = probe.NewStep("replica.rejoin")
	stepLeaveObsolete = probe.NewStep("replica.leave_obsolete_epoch")
)

// Status is the part of the replica's state on which recovery depends.
type Status struct {
	TickCount int
	// DispatchedIndex is the last entry that the state holds or has been given; 0 if there is no state.
	DispatchedIndex uint64
	// IsReplacingState is true while the state is being created, installed or wiped.
	IsReplacingState bool
	// IsStopping is true once the process has begun to shut down.
	IsStopping bool
	// IsMember is true between the beginning and the end of a membership. Otherwise the fields below are zero.
	IsMember               bool
	HasLeader, CanCampaign bool
	HasPendingWrite        bool
	Epoch, Term            uint64
	Configuration          *replicapb.Configuration
}

// Host is the replica. Its methods may call back into Recovery.
type Host interface {
	GetStatus() Status
	// Send sends envelope to node on the urgent lane.
	Send(node group.NodeID, envelope *replicapb.Envelope)
	// WriteLog calls done, which may be nil, once update and every earlier write are durable.
	WriteLog(update storage.Update, done func())
	// DeleteData wipes the state and the log of a replica that is not a member.
	DeleteData()
	// BeginMembership starts Raft under the current Raft ID.
	BeginMembership(epoch, term uint64, configuration *replicapb.Configuration)
	// ResumeMembership starts Raft as the member that record describes.
	ResumeMembership(record *replicapb.RestartRecord, catchUp *CatchUp)
	// CampaignAsWinner follows BeginMembership on the replica whose log a cold start has chosen.
	CampaignAsWinner()
	// ResetCampaignBackoff makes a member campaign again within a few ticks.
	ResetCampaignBackoff()
	// EndMembership stops Raft, if it runs.
	EndMembership()
	// Fail stops the replica for good.
	Fail(err error)
}

// Config holds the identity and the dependencies of a Recovery.
type Config struct {
	NodeID group.NodeID
	// Founders are the machines with which the group was created. Target is the initial argument of SetTarget.
	Founders, Target []group.NodeID
	Loop             loop.Loop
	// Log is written only through Host.WriteLog, except for its restart record.
	Log              *storage.Log
	Logger           *slog.Logger
	ReadTrustedClock func() (unixNanos int64, trusted bool)
}

// Recovery is one replica's side of the protocol.
type Recovery struct {
	config Config
	host   Host

	raftID   uint64
	metadata *replicapb.Metadata
	target   []group.NodeID
	// nodes are the machines that vote in metadata.Configuration, sorted by SortByTarget.
	nodes []group.NodeID
	// contact has addressed this machine as a member since the last poll, or is 0.
	contact group.NodeID
	// isNew is true from the replica's creation until it enters an epoch, or loses its restart marker.
	isNew           bool
	isStopped       bool
	leaderlessTicks int

	// promise is set while the replica is frozen, and then it is no member.
	promise *promise
	// resumable is the previous process's record, until the replica has resumed or erased it.
	resumable *replicapb.RestartRecord
	clock     recordClock
	poll      poll
	proposal  *proposal
}

// New returns a Recovery that has no Raft ID until Open.
func New(config Config, host Host) *Recovery {
	return &Recovery{
		config: config, host: host, metadata: &replicapb.Metadata{}, target: config.Target,
		clock: recordClock{loop: config.Loop, readTrustedClock: config.ReadTrustedClock},
	}
}

// Stop ends the protocol after a fault.
func (r *Recovery) Stop() {
	r.discardIdentity()
	r.isStopped, r.proposal = true, nil
}

// GetRaftID returns the current Raft ID, which changes whenever a membership ends.
func (r *Recovery) GetRaftID() uint64 { return r.raftID }

// IsFrozen reports whether the replica has promised a ballot and keeps its log unchanged.
func (r *Recovery) IsFrozen() bool { return r.promise != nil }

func (r *Recovery) isRecovering() bool {
	return !r.isStopped && r.promise == nil && !r.host.GetStatus().IsMember
}

// IsAwaitingAdmission reports whether the replica is no member, is not frozen, and will not resume.
func (r *Recovery) IsAwaitingAdmission() bool { return r.isRecovering() && r.resumable == nil }

// discardIdentity ends the current Raft ID for good, with every promise made under it.
func (r *Recovery) discardIdentity() {
	r.host.EndMembership()
	r.cancelResumption()
	r.promise, r.raftID = nil, membership.GenerateRaftID(r.config.NodeID, r.config.Loop.GetRandom())
	r.resetPoll()
}

// LeaveEpochBefore makes a member of an epoch before lostEpoch seek one after it.
func (r *Recovery) LeaveEpochBefore(lostEpoch uint64) {
	if status := r.host.GetStatus(); status.IsMember && status.Epoch < lostEpoch {
		r.metadata.PromisedBallot = max(r.metadata.PromisedBallot, GetFirstTerm(lostEpoch))
		r.Restart()
	}
}

// Restart ends the membership or the promise, and asks to rejoin under a new Raft ID.
func (r *Recovery) Restart() {
	r.discardIdentity()
	r.requestRejoin()
}

// LeaveObsoleteEpoch handles the discovery that the group continues without this Raft ID.
func (r *Recovery) LeaveObsoleteEpoch() {
	stepLeaveObsolete.Record()
	r.Restart()
}

// Tick repeats the requests and counts down the timeouts.
func (r *Recovery) Tick() {
	r.leaderlessTicks++
	if r.host.GetStatus().HasLeader {
		if r.leaderlessTicks > 1 {
			r.resetPoll()
		}
		r.leaderlessTicks = 0
	}
	r.tickProposal()
	switch {
	case r.resumable != nil:
		r.tickResumption()
	case r.host.GetStatus().IsReplacingState || r.isStopped || r.IsRetired() && r.contact == 0:
	case r.IsFrozen():
		if r.promise.silentTicks++; r.promise.silentTicks > freezeTicks {
			r.Restart()
		}
	case r.isRecovering():
		r.requestRejoin()
		r.tickPoll()
	case r.leaderlessTicks >= memberPollTicks:
		r.tickPoll()
	}
}

func (r *Recovery) requestRejoin() {
	if !r.isAssigned() {
		return
	}
	request := &replicapb.JoinRequest{Inventory: r.buildInventory(), DispatchedIndex: r.host.GetStatus().DispatchedIndex}
	for _, node := range r.listPollTargets() {
		if node != r.config.NodeID {
			r.host.Send(node, &replicapb.Envelope{JoinRequest: request})
		}
	}
}

// handleJoinAnswer trusts any answer for the current ID. Its learner entry was
// committed after the log last changed, so the answer's term is not stale.
func (r *Recovery) handleJoinAnswer(epoch uint64, answer *replicapb.JoinAnswer) {
	if r.isRecovering() && !r.host.GetStatus().IsReplacingState &&
		slices.Contains(answer.Configuration.GetLearners(), r.raftID) && r.acceptGenesis(answer.GenesisBallot) {
		r.metadata.GenesisBallot = answer.GenesisBallot
		stepRejoin.Record()
		r.clock.observeTrustedTime(answer.UnixNanos)
		r.config.Logger.Debug("rejoining", "epoch", epoch, "index", answer.Configuration.Index)
		r.becomeMember(epoch, answer.Term, answer.Configuration)
	}
}

func (r *Recovery) becomeMember(epoch, term uint64, configuration *replicapb.Configuration) {
	r.promise, r.leaderlessTicks = nil, 0
	r.clearNew()
	// This supersedes even a later configuration, which can only be from a history that was rolled back.
	r.recordConfiguration(configuration)
	r.resetPoll()
	r.host.BeginMembership(epoch, term, configuration)
}

// HandleMessage takes each message that is not for the member. It ignores those of other protocols.
func (r *Recovery) HandleMessage(envelope *replicapb.Envelope) {
	switch {
	case envelope.Raft != nil:
		if !r.host.GetStatus().IsMember {
			r.contact = membership.GetNodeID(envelope.From)
		}
	case r.resumable != nil:
		r.handleMessageBeforeResumption(envelope)
	case envelope.JoinAnswer != nil && envelope.To == r.raftID:
		r.handleJoinAnswer(envelope.Epoch, envelope.JoinAnswer)
	case envelope.Poll != nil && r.canPromise():
		r.handlePoll(envelope.From, envelope.Poll)
	case envelope.PollReply != nil:
		r.handlePollReply(envelope)
	case envelope.Prepare != nil:
		r.handlePrepare(envelope)
	case envelope.Report != nil:
		r.handleReport(envelope.From, envelope.Report)
	case envelope.Confirmation != nil:
		r.handleConfirmation(envelope.From, envelope.Confirmation.Ballot)
	case envelope.Confirm != nil && r.isFrozenUnder(envelope.Confirm.Ballot) && envelope.To == r.raftID:
		r.promise.silentTicks = 0
		r.send(envelope.From, &replicapb.Envelope{Confirmation: &replicapb.Confirmation{Ballot: r.promise.ballot}})
	case envelope.Begin != nil && r.isFrozenUnder(envelope.Begin.Ballot):
		r.handleBegin(envelope.Begin)
	case envelope.Abort != nil && r.isFrozenUnder(envelope.Abort.Ballot):
		r.Restart()
	}
}

// send sends envelope to the Raft ID to.
func (r *Recovery) send(to uint64, envelope *replicapb.Envelope) {
	envelope.To = to
	r.host.Send(membership.GetNodeID(to), envelope)
}
