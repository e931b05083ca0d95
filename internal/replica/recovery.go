package replica

// This file holds what every replica does during recovery: it asks to rejoin,
// answers polls, and acts as an acceptor of cold starts.

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
	"github.com/nivara-health/quorate/internal/storage"
)

// freezeTicks is the silence of a proposer after which a frozen replica aborts the cold start.
const freezeTicks = 10

var (
	stepFreeze        = probe.NewStep("replica.freeze")
	stepBeginEpoch    = probe.NewStep("replica.begin_epoch")
	stepLeaveObsolete = probe.NewStep("replica.leave_obsolete_epoch")
)

// promise is the state of a frozen replica.
type promise struct {
	ballot uint64
	// polledID is the Raft ID that the proposer addressed. With the ballot, it identifies a repeated Prepare.
	polledID    uint64
	proposerID  uint64
	isDurable   bool
	silentTicks int
}

// discardIdentity ends the current Raft ID for good, with every promise made under it.
func (r *Replica) discardIdentity() {
	if m := r.member; m != nil {
		r.suspendNode()
		r.abortDownload(m)
	}
	r.cancelResumption()
	r.phase, r.member, r.promise = PhaseRecovering, nil, nil
	r.raftID = r.generateRaftID()
	r.resetPoll()
	r.publishStatus()
}

func (r *Replica) restartRecovery() {
	r.discardIdentity()
	r.requestRejoin()
}

// leaveObsoleteEpoch handles the discovery that the group continues without this Raft ID.
func (r *Replica) leaveObsoleteEpoch() {
	stepLeaveObsolete.Record()
	r.restartRecovery()
}

func (r *Replica) tickRecovery() {
	r.leaderlessTicks++
	if r.hasLeader() {
		if r.leaderlessTicks > 1 {
			r.resetPoll()
		}
		r.leaderlessTicks = 0
	}
	r.tickProposal()
	r.tickRestartRecord()
	switch {
	case r.resumable != nil:
		r.tickResumption()
	case r.isReplacingState || r.phase == PhaseFailed || r.isRetired() && r.contact == 0:
	case r.phase == PhaseFrozen:
		if r.promise.silentTicks++; r.promise.silentTicks > freezeTicks {
			r.restartRecovery()
		}
	case r.phase == PhaseRecovering:
		r.requestRejoin()
		r.tickPoll()
	case r.leaderlessTicks >= memberPollTicks:
		r.tickPoll()
	}
}

func (r *Replica) hasLeader() bool { return r.member != nil && r.member.leaderID != 0 }

func (r *Replica) requestRejoin() {
	if !r.isAssigned() {
		return
	}
	for _, node := range r.listPollTargets() {
		if node != r.config.NodeID {
			r.sendToNode(node, network.LaneUrgent, &replicapb.Envelope{JoinRequest: &replicapb.JoinRequest{}})
		}
	}
}

func (r *Replica) handleRecoveryMessage(envelope *replicapb.Envelope) {
	switch {
	case envelope.DigestReport != nil:
		r.handleDigestReport(envelope.From, envelope.DigestReport)
	case r.resumable != nil:
		r.handleMessageBeforeResumption(envelope)
	case envelope.JoinRequest != nil:
		r.handleJoinRequest(envelope.From)
	case envelope.JoinAnswer != nil && envelope.To == r.raftID:
		r.handleJoinAnswer(envelope.Epoch, envelope.JoinAnswer)
	case envelope.Poll != nil && !r.isReplacingState:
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
		r.send(envelope.From, network.LaneUrgent, &replicapb.Envelope{Confirmation: &replicapb.Confirmation{Ballot: r.promise.ballot}})
	case envelope.Begin != nil && r.isFrozenUnder(envelope.Begin.Ballot):
		r.handleBegin(envelope.Begin)
	case envelope.Abort != nil && r.isFrozenUnder(envelope.Abort.Ballot):
		r.restartRecovery()
	}
}

func (r *Replica) isFrozenUnder(ballot uint64) bool {
	return r.promise != nil && r.promise.ballot == ballot
}

func (r *Replica) getHighestBallot() uint64 {
	ballot := max(r.metadata.PromisedBallot, r.config.Log.GetLastPosition().Term, r.metadata.Configuration.GetTerm())
	if r.member != nil {
		ballot = max(ballot, r.member.term)
	}
	return ballot
}

func (r *Replica) buildInventory() *replicapb.Inventory {
	inventory := &replicapb.Inventory{IsComplete: r.isComplete(), IsNew: r.isNew}
	if r.dispatched.Index > 0 && !r.metadata.DiscardPending {
		last := r.config.Log.GetLastPosition()
		inventory.LastIndex, inventory.LastTerm = last.Index, last.Term
	}
	if unixNanos, trusted := r.config.ReadTrustedClock(); trusted {
		inventory.UnixNanos = unixNanos
	}
	return inventory
}

func (r *Replica) buildPollReply(nonce uint64) *replicapb.PollReply {
	reply := &replicapb.PollReply{
		Nonce:         nonce,
		HasLeader:     r.hasLeader(),
		IsFrozen:      r.phase == PhaseFrozen,
		Inventory:     r.buildInventory(),
		HighestBallot: r.getHighestBallot(),
		Known:         r.metadata.Configuration,
	}
	if m := r.member; m != nil {
		reply.Configuration, reply.CanCampaign = m.configuration, r.canCampaign(m)
		reply.LeaderlessTicks = uint32(r.leaderlessTicks)
	}
	return reply
}

// handlePrepare freezes the replica and reports its log once the promise is durable.
func (r *Replica) handlePrepare(envelope *replicapb.Envelope) {
	ballot := envelope.Prepare.Ballot
	if p := r.promise; r.isFrozenUnder(ballot) && p.polledID == envelope.To {
		p.silentTicks = 0
		r.sendReport(p)
		return
	}
	if envelope.To == r.raftID {
		r.learnFromPeer(envelope.Prepare.Known)
	}
	if envelope.To != r.raftID || r.hasLeader() || r.isReplacingState ||
		getRound(ballot) <= getRound(r.getHighestBallot()) || !hasSameMachines(envelope.Prepare.Known, r.metadata.Configuration) {
		r.send(envelope.From, network.LaneUrgent, &replicapb.Envelope{Report: &replicapb.Report{Ballot: ballot, Known: r.metadata.Configuration}})
		return
	}
	stepFreeze.Record()
	r.discardIdentity()
	p := &promise{ballot: ballot, polledID: envelope.To, proposerID: envelope.From}
	r.phase, r.promise = PhaseFrozen, p
	r.metadata.PromisedBallot = ballot
	r.writeLog(storage.Update{Metadata: r.encodeMetadata()}, func() {
		p.isDurable = true
		r.sendReport(p)
	})
}

func (r *Replica) sendReport(p *promise) {
	if r.promise == p && p.isDurable {
		r.send(p.proposerID, network.LaneUrgent, &replicapb.Envelope{Report: &replicapb.Report{Ballot: p.ballot, Inventory: r.buildInventory()}})
	}
}

// handleBegin enters the new epoch. The winner appends its first entry and
// campaigns; ordinary replication then installs the winner's log on the others.
func (r *Replica) handleBegin(begin *replicapb.Begin) {
	if begin.Configuration == nil || begin.Epoch == nil || !holdsVote(begin.Configuration, r.raftID) {
		r.restartRecovery()
		return
	}
	if begin.Winner != r.raftID {
		r.becomeMember(begin.Epoch.Id, begin.Ballot, begin.Configuration)
		return
	}
	record := &replicapb.ConfigurationRecord{
		Version: formatVersion, Epoch: begin.Epoch,
		Configuration: &replicapb.Configuration{Term: begin.Ballot, Voters: begin.Configuration.Voters, OutgoingVoters: begin.Configuration.OutgoingVoters},
	}
	data, err := proto.Marshal(&raftpb.ConfChangeV2{Context: encodeMessage(record)})
	if err != nil {
		r.fail(fmt.Errorf("encode epoch entry: %w", err))
		return
	}
	stepBeginEpoch.Record()
	r.logger.Info("beginning epoch", "epoch", begin.Epoch.Id, "index", begin.Configuration.Index, "genesis", begin.Epoch.Genesis)
	entry := &raftpb.Entry{Index: new(begin.Configuration.Index), Term: new(begin.Ballot), Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
	r.learnConfiguration(begin.Configuration)
	r.metadata.Incomplete = false
	r.writeLog(storage.Update{Entries: []*raftpb.Entry{entry}, Metadata: r.encodeMetadata()}, nil)
	r.becomeMember(begin.Epoch.Id, begin.Ballot, begin.Configuration)
	// This copy shares a lane with the campaign, so it arrives first.
	r.broadcastBegin(begin)
	if m := r.member; m != nil {
		m.isPrefixVerified = true
		m.election.silentTicks, m.election.retryTicks = leaderLeaseTicks, campaignRetryTicks
		r.campaign(m)
	}
}

func (r *Replica) broadcastBegin(begin *replicapb.Begin) {
	for _, voter := range listVoters(begin.Configuration) {
		r.send(voter, network.LaneUrgent, &replicapb.Envelope{Begin: begin})
	}
}

// verifyPrefix checks the applied entries against the position (index, term) of
// a leader's log. It returns false if they have diverged and are being discarded.
//
// Raft assumes that committed entries match. They may not if every disk was rolled
// back while this one was away. No (index, term) pair is ever used twice, so one
// match at or after the applied index proves the whole prefix. A leader whose log
// holds that prefix never probes below it.
func (r *Replica) verifyPrefix(m *member, index, term uint64) bool {
	if m.isPrefixVerified {
		return true
	}
	m.isPrefixVerified = index >= r.dispatched.Index && r.hasEntry(index, term)
	if !m.isPrefixVerified && index <= r.dispatched.Index {
		r.discardDivergedData()
		return false
	}
	return true
}

func (r *Replica) hasEntry(index, term uint64) bool {
	storedTerm, err := r.config.Log.Term(index)
	return err == nil && storedTerm == term
}

func (r *Replica) discardDivergedData() {
	r.logger.Error("applied entries are not in the group's history; rebuilding",
		"applied_index", r.dispatched.Index, "applied_term", r.dispatched.Term, "epoch", r.member.epoch)
	r.wipeData()
}
