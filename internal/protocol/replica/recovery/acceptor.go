package recovery

// This file answers polls, and is the acceptor of a cold start.

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// freezeTicks is the silence of a proposer after which a frozen replica aborts the cold start.
const freezeTicks = 10

var (
	stepFreeze     = probe.NewStep("replica.freeze")
	stepBeginEpoch = probe.NewStep("replica.begin_epoch")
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

func (r *Recovery) isFrozenUnder(ballot uint64) bool {
	return r.promise != nil && r.promise.ballot == ballot
}

func (r *Recovery) getHighestBallot() uint64 {
	ballot := max(r.metadata.PromisedBallot, r.config.Log.GetLastPosition().Term, r.metadata.Configuration.GetTerm())
	return max(ballot, r.host.GetStatus().Term)
}

func (r *Recovery) buildInventory() *replicapb.Inventory {
	inventory := &replicapb.Inventory{IsComplete: r.IsComplete(), IsNew: r.isNew, GenesisBallot: r.metadata.GenesisBallot}
	if r.host.GetStatus().DispatchedIndex > 0 && !r.metadata.DiscardPending {
		last := r.config.Log.GetLastPosition()
		inventory.LastIndex, inventory.LastTerm = last.Index, last.Term
	}
	if unixNanos, trusted := r.config.ReadTrustedClock(); trusted {
		inventory.UnixNanos = unixNanos
	}
	return inventory
}

func (r *Recovery) buildPollReply(nonce uint64) *replicapb.PollReply {
	reply := &replicapb.PollReply{
		Nonce:         nonce,
		HasLeader:     r.host.GetStatus().HasLeader,
		IsFrozen:      r.IsFrozen(),
		Inventory:     r.buildInventory(),
		HighestBallot: r.getHighestBallot(),
		Known:         r.metadata.Configuration,
	}
	if status := r.host.GetStatus(); status.IsMember {
		reply.Configuration, reply.CanCampaign = status.Configuration, status.CanCampaign
		reply.LeaderlessTicks, reply.HasPendingWrite = uint32(r.leaderlessTicks), status.HasPendingWrite
	}
	return reply
}

// canPromise is false for a stopping replica, because a promise would erase the record from which it can resume.
func (r *Recovery) canPromise() bool {
	status := r.host.GetStatus()
	return !status.IsReplacingState && !status.IsStopping
}

// handlePrepare freezes the replica and reports its log once the promise is durable.
func (r *Recovery) handlePrepare(envelope *replicapb.Envelope) {
	ballot := envelope.Prepare.Ballot
	if p := r.promise; r.isFrozenUnder(ballot) && p.polledID == envelope.To {
		p.silentTicks = 0
		r.sendReport(p)
		return
	}
	if envelope.To == r.raftID {
		r.learnFromPeer(envelope.Prepare.Known)
	}
	if envelope.To != r.raftID || r.host.GetStatus().HasLeader || !r.canPromise() ||
		getRound(ballot) <= getRound(r.getHighestBallot()) ||
		!membership.HasSameMachines(envelope.Prepare.Known, r.metadata.Configuration) {
		refusal := &replicapb.Report{Ballot: ballot, Known: r.metadata.Configuration}
		r.send(envelope.From, &replicapb.Envelope{Report: refusal})
		return
	}
	stepFreeze.Record()
	r.discardIdentity()
	p := &promise{ballot: ballot, polledID: envelope.To, proposerID: envelope.From}
	r.promise = p
	r.metadata.PromisedBallot = ballot
	r.host.WriteLog(storage.Update{Metadata: r.EncodeMetadata()}, func() {
		p.isDurable = true
		r.sendReport(p)
	})
}

func (r *Recovery) sendReport(p *promise) {
	if r.promise == p && p.isDurable {
		report := &replicapb.Report{Ballot: p.ballot, Inventory: r.buildInventory()}
		r.send(p.proposerID, &replicapb.Envelope{Report: report})
	}
}

func (r *Recovery) broadcastBegin(begin *replicapb.Begin) {
	for _, voter := range membership.ListVoters(begin.Configuration) {
		r.send(voter, &replicapb.Envelope{Begin: begin})
	}
}

// handleBegin enters the new epoch. The winner appends its first entry and
// campaigns; ordinary replication then installs the winner's log on the others.
func (r *Recovery) handleBegin(begin *replicapb.Begin) {
	if begin.Configuration == nil || begin.Epoch == nil || !membership.HoldsVote(begin.Configuration, r.raftID) {
		r.Restart()
		return
	}
	if !r.acceptGenesis(begin.GenesisBallot) {
		return
	}
	r.metadata.GenesisBallot = begin.GenesisBallot
	r.clock.observeTrustedTime(begin.Epoch.UnixNanos)
	if begin.Winner != r.raftID {
		r.becomeMember(begin.Epoch.Id, begin.Ballot, begin.Configuration)
		return
	}
	stepBeginEpoch.Record()
	r.config.Logger.Info("beginning epoch",
		"epoch", begin.Epoch.Id, "index", begin.Configuration.Index, "genesis", begin.Epoch.Genesis)
	r.clearNew()
	r.LearnConfiguration(begin.Configuration)
	r.metadata.Incomplete = false
	r.host.WriteLog(storage.Update{Entries: []*raftpb.Entry{buildEpochEntry(begin)}, Metadata: r.EncodeMetadata()}, nil)
	r.becomeMember(begin.Epoch.Id, begin.Ballot, begin.Configuration)
	// This copy shares a lane with the campaign, so it arrives first.
	r.broadcastBegin(begin)
	r.host.CampaignAsWinner()
}

func buildEpochEntry(begin *replicapb.Begin) *raftpb.Entry {
	c := begin.Configuration
	record := &replicapb.ConfigurationRecord{
		Version: membership.FormatVersion, Epoch: begin.Epoch,
		Configuration: &replicapb.Configuration{Term: begin.Ballot, Voters: c.Voters, OutgoingVoters: c.OutgoingVoters},
	}
	data, err := proto.Marshal(&raftpb.ConfChangeV2{Context: replicapb.Encode(record)})
	if err != nil {
		panic(err) // The message has one field, of bytes.
	}
	return &raftpb.Entry{
		Index: new(c.Index), Term: new(begin.Ballot), Type: raftpb.EntryConfChangeV2.Enum(), Data: data,
	}
}
