package election

// Without a spare voter, as after the loss of a zone, an election needs every survivor, and only the longest log
// can win. Raft alone would leave each failed round to a retry, several ticks later. These rules make the first
// round succeed (journal/failover.md). They only delay or drop pre-votes and start campaigns, so they affect no safety.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// PreVote is a peer's request for a pre-vote in a later term than this member's.
type PreVote struct {
	Candidate group.NodeID
	// LastPosition is the end of the candidate's log.
	LastPosition storage.Position
	// Deliver passes the request to Raft.
	Deliver func()
}

type heldPreVote struct {
	PreVote
	arrivalTick int
}

// ReceivePreVote holds request while the member has a leader, because Raft would drop it.
func (t *Timer) ReceivePreVote(request PreVote) {
	if t.host.GetLeader() == 0 {
		t.answerPreVote(request)
		return
	}
	t.held = slices.DeleteFunc(t.held, func(held heldPreVote) bool { return held.Candidate == request.Candidate })
	t.held = append(t.held, heldPreVote{request, t.monitor.GetTickCount()})
	t.expireLeaseIfDecisive()
}

// expireLeaseIfDecisive accepts an inconclusive silence if a majority that suspects the leader lacks only this member.
func (t *Timer) expireLeaseIfDecisive() {
	if t.dropExpiredPreVotes(); t.isFastTimeoutOver && len(t.held) >= len(t.host.GetVoters())/2 {
		t.expireLease()
	}
}

func (t *Timer) dropExpiredPreVotes() {
	t.held = slices.DeleteFunc(t.held, func(held heldPreVote) bool {
		return t.monitor.GetTickCount()-held.arrivalTick > candidateTicks
	})
}

func (t *Timer) answerHeldPreVotes() {
	t.dropExpiredPreVotes()
	for _, held := range t.held {
		t.answerPreVote(held.PreVote)
	}
	t.held = nil
}

// answerPreVote leaves one campaign running, since two would split the votes.
func (t *Timer) answerPreVote(request PreVote) {
	own, voters := t.host.GetLastPosition(), t.host.GetVoters()
	order := cmp.Or(cmp.Compare(request.LastPosition.Term, own.Term), cmp.Compare(request.LastPosition.Index, own.Index))
	// The candidate has yet to receive this member's request, if the two have crossed.
	mayHaveCrossed := t.isCampaigning && t.loop.GetElapsed()-t.campaignTime < campaignStagger+t.roundTrips.GetRoundTrip(request.Candidate)/2
	// Distant voters may still grant this member's request. If both candidates yielded, neither would win.
	mayStillWin := mayHaveCrossed || t.isCampaigning && t.loop.GetElapsed()-t.campaignTime < 3*t.getRoundTrip()
	switch {
	case order < 0:
		if t.delayEndTick == 0 {
			t.delayEndTick = t.monitor.GetTickCount() + candidateTicks
		}
		if t.host.IsWillingToLead() && !mayHaveCrossed && t.monitor.GetTickCount() >= t.voteEndTick {
			t.scheduleCampaignAfter(t.getRankDelay(MessageDelay))
		}
	case order == 0 && mayStillWin && slices.Index(voters, t.nodeID) < slices.Index(voters, request.Candidate):
		return
	default:
		t.isCampaigning, t.yieldEndTime = false, t.loop.GetElapsed()+campaignStagger+t.getRoundTrip()
	}
	request.Deliver()
}

// IsCampaigning is false once the member has yielded to another candidate. It must then ignore granted pre-votes.
func (t *Timer) IsCampaigning() bool { return t.isCampaigning }
