package recovery

// This file is the proposer of a cold start: an election with one vote for each
// machine and a larger quorum.
//
// Phase 2 proves that the whole quorum was frozen at one moment, when the last
// report arrived. At that moment every older epoch had lost its Raft quorum for
// good, so it can commit nothing that the reports do not show. Without phase 2, a
// replica could report, time out, rejoin the old epoch and acknowledge more entries.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

// A ballot is also the first Raft term of its epoch. From the top, it holds a
// round of 32 bits, a zero bit, 20 random bits, and 11 bits that count elections
// and may carry. The round follows the wall clock, so that ballots differ even after
// every disk has been rolled back. The epoch's ID omits the last field, and so fits
// in the 53 bits of a JSON number.
const (
	roundShift = group.RoundShift
	epochShift = group.EpochShift
	randomBits = 20
	// maxClockRound keeps a wrong clock from using up the rounds.
	maxClockRound = 1 << 31
)

const (
	// proposalTicks bounds both phases of one attempt.
	proposalTicks = 50
	// beginResendTicks is how long the decision is repeated.
	beginResendTicks = 5
	// maxProposalBackoffTicks bounds the random wait after a failed attempt.
	maxProposalBackoffTicks = 6
)

var stepAbortColdStart = probe.NewStep("replica.abort_cold_start")

func getRound(ballot uint64) uint64 { return ballot >> roundShift }

// IsInLaterRound reports whether a cold start separates term from the earlier otherTerm.
func IsInLaterRound(term, otherTerm uint64) bool { return getRound(term) > getRound(otherTerm) }

// GetFirstTerm returns the first Raft term of an epoch.
func GetFirstTerm(epochID uint64) uint64 { return epochID << epochShift }

// GetEpochID returns the epoch of a ballot or of a Raft term.
func GetEpochID(ballot uint64) uint64 { return ballot >> epochShift }

// proposal is one attempt at a cold start. Its slices follow the order of Recovery.nodes.
type proposal struct {
	ballot uint64
	// configuration names the machines. One that knows a later configuration with other machines refuses.
	configuration *replicapb.Configuration
	// raftIDs holds each polled ID, replaced by the fresh one when it reports; 0 if the machine takes no part.
	raftIDs     []uint64
	polledIDs   []uint64
	inventories []*replicapb.Inventory
	// isConfirmed is nil during phase 1.
	isConfirmed []bool
	// begin is the decision.
	begin *replicapb.Begin
	ticks int
}

// BeginProposal attempts a cold start with the machines that have answered the poll. It is safe at any time.
func (r *Recovery) BeginProposal() {
	count := len(r.nodes)
	p := &proposal{
		configuration: r.metadata.Configuration,
		polledIDs:     make([]uint64, count),
		inventories:   make([]*replicapb.Inventory, count),
	}
	clockRound := r.config.Loop.GetUnixNanos()/1e9 - group.RoundOriginSeconds
	round := uint64(min(max(clockRound, 1), maxClockRound))
	for index, reply := range r.poll.replies {
		p.polledIDs[index] = reply.GetFrom()
		round = max(round, getRound(reply.GetPollReply().GetHighestBallot())+1)
	}
	p.raftIDs = slices.Clone(p.polledIDs)
	p.ballot = round<<roundShift | r.config.Loop.GetRandom().Uint64N(1<<randomBits)<<epochShift
	r.proposal = p
	r.sendProposal(p)
}

// sendProposal sends the current phase's message. Repeating it also keeps the acceptors frozen.
func (r *Recovery) sendProposal(p *proposal) {
	if p.begin != nil {
		r.broadcastBegin(p.begin)
		return
	}
	for index, raftID := range p.raftIDs {
		switch {
		case raftID == 0:
		case p.isConfirmed == nil:
			prepare := &replicapb.Prepare{Ballot: p.ballot, Known: p.configuration}
			r.send(p.polledIDs[index], &replicapb.Envelope{Prepare: prepare})
		default:
			r.send(raftID, &replicapb.Envelope{Confirm: &replicapb.Confirm{Ballot: p.ballot}})
		}
	}
}

func (r *Recovery) tickProposal() {
	p := r.proposal
	if p == nil {
		return
	}
	p.ticks++
	switch {
	case p.begin != nil && p.ticks > beginResendTicks:
		r.proposal = nil
	case p.ticks > proposalTicks || p.isConfirmed != nil && p.ticks > 2*freezeTicks:
		r.abortProposal(p)
	default:
		r.sendProposal(p)
		r.finishPhaseOne(p)
	}
}

func (r *Recovery) abortProposal(p *proposal) {
	stepAbortColdStart.Record()
	r.proposal = nil
	r.poll.backoffUntilTick = r.host.GetStatus().TickCount + 1 + r.config.Loop.GetRandom().IntN(maxProposalBackoffTicks)
	for _, raftID := range p.polledIDs {
		if raftID != 0 {
			r.send(raftID, &replicapb.Envelope{Abort: &replicapb.Abort{Ballot: p.ballot}})
		}
	}
}

func (r *Recovery) handleReport(from uint64, report *replicapb.Report) {
	if r.proposal != nil && r.proposal.ballot == report.Ballot {
		r.learnFromPeer(report.Known)
	}
	p, index := r.proposal, slices.Index(r.nodes, membership.GetNodeID(from))
	if p == nil || p.ballot != report.Ballot || p.isConfirmed != nil || index < 0 {
		return
	}
	p.raftIDs[index], p.inventories[index] = from, report.Inventory
	if report.Inventory == nil {
		p.raftIDs[index] = 0
	}
	r.finishPhaseOne(p)
}

// finishPhaseOne begins phase 2 once a quorum has reported and the others have refused or are late.
func (r *Recovery) finishPhaseOne(p *proposal) {
	if p.isConfirmed != nil {
		return
	}
	isWaiting := false
	for index, raftID := range p.raftIDs {
		isWaiting = isWaiting || raftID != 0 && p.inventories[index] == nil
	}
	hasQuorum := r.hasQuorum(p.inventories) && hasClock(p.inventories)
	switch {
	case !hasQuorum && !isWaiting:
		r.abortProposal(p)
	case hasQuorum && (!isWaiting || p.ticks >= stragglerTicks):
		p.isConfirmed, p.ticks = make([]bool, len(p.raftIDs)), 0
		for index, inventory := range p.inventories {
			if inventory == nil {
				p.raftIDs[index], p.isConfirmed[index] = 0, true
			}
		}
		r.sendProposal(p)
	}
}

func (r *Recovery) handleConfirmation(from, ballot uint64) {
	p := r.proposal
	if p == nil || p.ballot != ballot || p.isConfirmed == nil || p.begin != nil || !slices.Contains(p.raftIDs, from) {
		return
	}
	p.isConfirmed[slices.Index(p.raftIDs, from)] = true
	if !slices.Contains(p.isConfirmed, false) {
		p.begin, p.ticks = p.decideEpoch(r.nodes), 0
		p.begin.Epoch.Forced = r.IsForced()
		r.poll.forcedUntilTick = 0
		r.sendProposal(p)
	}
}

// decideEpoch chooses the most advanced log; among equals, the first of nodes. A replacement in progress continues.
func (p *proposal) decideEpoch(nodes []group.NodeID) *replicapb.Begin {
	best := slices.MaxFunc(p.inventories, func(a, b *replicapb.Inventory) int {
		return cmp.Or(cmp.Compare(a.GetLastTerm(), b.GetLastTerm()), cmp.Compare(a.GetLastIndex(), b.GetLastIndex()))
	})
	voters := slices.Clone(p.raftIDs)
	for index, node := range nodes {
		if voters[index] == 0 {
			voters[index] = membership.GetPlaceholderID(node)
		}
	}
	incoming, outgoing := membership.ListHalves(p.configuration)
	configuration := &replicapb.Configuration{
		Term: p.ballot, Index: best.LastIndex + 1, Voters: selectMachines(voters, nodes, incoming),
	}
	if !slices.Equal(incoming, outgoing) {
		configuration.OutgoingVoters = selectMachines(voters, nodes, outgoing)
	}
	genesisBallot := best.GenesisBallot
	if isGenesis(p.inventories) {
		genesisBallot = p.ballot
	}
	return &replicapb.Begin{
		GenesisBallot: genesisBallot,
		Ballot:        p.ballot,
		Winner:        p.raftIDs[slices.Index(p.inventories, best)],
		Configuration: configuration,
		Epoch: &replicapb.EpochRecord{
			Id: GetEpochID(p.ballot), UnixNanos: getLatestClock(p.inventories), Genesis: isGenesis(p.inventories),
		},
	}
}
