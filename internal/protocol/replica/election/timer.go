// Package election times a follower's campaigns. Raft's own election timer draws from
// crypto/rand, so it would make simulations unrepeatable: only a leader's RawNode is ticked.
package election

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// campaignStagger separates the campaigns of consecutive machines.
	campaignStagger = 25 * time.Millisecond
	// MessageDelay allows for the messages in flight: those of a dead process arrive before its disconnect is used.
	MessageDelay = campaignStagger / 5
	// silenceCampaignDelay follows health.FastTimeout. A leader that was only stalled may still return in it.
	silenceCampaignDelay = campaignStagger

	// jointSilenceMargin separates the last messages of two leaders that have fallen silent together.
	jointSilenceMargin = health.TickPeriod
	// suspicionTicks after a disconnect, the lease is only health.ResponsiveTicks.
	suspicionTicks = health.LeaseTicks - 1
	// candidateTicks is how long another candidate is given to win.
	candidateTicks = health.ResponsiveTicks + 1
	// startingLeaseTicks replaces both timeouts while Host.IsStarting. No client gains by an election then, and each adds to the load that has caused it.
	startingLeaseTicks = 4 * health.LeaseTicks
	// MaxDelayTicks bounds the interval between campaigns, and postpones that of a replica that declines leadership.
	MaxDelayTicks = 2 * health.LeaseTicks
)

var (
	stepSuspectLeader = probe.NewStep("replica.suspect_leader")
	stepFastTimeout   = probe.NewStep("replica.fast_timeout")
)

// Host is the member that owns a Timer.
type Host interface {
	// GetLeader returns 0 if the member has none.
	GetLeader() group.NodeID
	// GetVoters returns the machines in the order in which they campaign.
	GetVoters() []group.NodeID
	// IsWillingToLead is false if the member should lead only when no other can.
	IsWillingToLead() bool
	// ForgetLeader makes the member grant votes.
	ForgetLeader()
	// IsApplyBehind is true if the member would have to apply older entries before it could serve.
	IsApplyBehind() bool
	// IsStarting is true while no leader could serve.
	IsStarting() bool
	GetLastPosition() storage.Position
	// Campaign returns false if the member may not lead.
	Campaign() bool
	PostAfter(delay time.Duration, task func())
}

// Timer belongs to one member on the raft loop.
type Timer struct {
	nodeID     group.NodeID
	loop       loop.Loop
	monitor    *health.Monitor
	roundTrips *roundtrip.Table
	host       Host
	// generation changes with each event that cancels a scheduled campaign.
	generation uint64
	counters
}

type counters struct {
	silentTicks    int
	suspectedTicks int
	// retryTicks counts down to the next permitted campaign.
	retryTicks    int
	campaignCount int
	// delayEndTick ends MaxDelayTicks early. It is 0 until a pre-vote has a shorter log than this replica.
	delayEndTick int
	// lastLeader is left out when campaigns are staggered.
	lastLeader group.NodeID
	// Until hintEndTime, a message of lastLeader may precede the hint of its end.
	hintEndTime time.Duration
	// isFastTimeoutOver is true after a silence of health.FastTimeout, even one that was not conclusive.
	isFastTimeoutOver bool

	// held has at most one request of each candidate, in order of arrival.
	held          []heldPreVote
	isCampaigning bool
	campaignTime  time.Duration
	// A candidate has until yieldEndTime to win its pre-vote, and until voteEndTick to win its vote.
	yieldEndTime time.Duration
	voteEndTick  int
}

// NewTimer returns the Timer of a member that has just heard a leader.
func NewTimer(nodeID group.NodeID, raftLoop loop.Loop, monitor *health.Monitor, roundTrips *roundtrip.Table, host Host) *Timer {
	return &Timer{nodeID: nodeID, loop: raftLoop, monitor: monitor, roundTrips: roundTrips, host: host}
}

// Reset cancels the scheduled campaigns, and restarts the lease.
func (t *Timer) Reset() {
	t.counters = counters{}
	t.generation++
}

// ResetBackoff discards the delay that failed campaigns have added to the next one.
func (t *Timer) ResetBackoff() { t.campaignCount, t.retryTicks = 0, min(t.retryTicks, candidateTicks) }

// SkipLease campaigns without waiting for a leader's silence.
func (t *Timer) SkipLease() {
	if t.silentTicks = health.LeaseTicks; t.host.IsWillingToLead() {
		t.scheduleCampaign()
	}
}

// CampaignNow campaigns without a lease or a stagger.
func (t *Timer) CampaignNow() {
	t.silentTicks, t.retryTicks = health.LeaseTicks, health.ResponsiveTicks
	t.startCampaign()
}

// ObserveLeaderContact notes a message from the leader of the current term.
func (t *Timer) ObserveLeaderContact(leader group.NodeID) {
	t.silentTicks, t.retryTicks, t.campaignCount, t.delayEndTick = 0, 0, 0, 0
	t.generation++
	t.isFastTimeoutOver, t.isCampaigning, t.voteEndTick = false, false, 0
	now := t.loop.GetElapsed()
	t.monitor.ObserveLeaderContact(now)
	t.roundTrips.RecordLeaderContact(leader, now)
	if now < t.hintEndTime {
		t.postUnlessCanceled(MessageDelay, func() {
			if t.host.GetLeader() == t.lastLeader {
				t.abandonLeader(0)
			}
		})
	}
}

// ObserveCandidate gives the candidate of a new term, which may be this member, time to win.
func (t *Timer) ObserveCandidate() {
	tickCount := candidateTicks + t.countRoundTripTicks()
	t.retryTicks, t.voteEndTick = max(t.retryTicks, tickCount), t.monitor.GetTickCount()+tickCount
	t.hintEndTime = 0
	t.generation++
}

// SuspectLeader acts on a hint that the leader has ended. A wrong hint is
// harmless: the other followers refuse the pre-vote while they hear the leader.
func (t *Timer) SuspectLeader() {
	stepSuspectLeader.Record()
	t.hintEndTime = t.loop.GetElapsed() + health.TickPeriod
	t.abandonLeader(0)
}

func (t *Timer) abandonLeader(campaignDelay time.Duration) {
	t.expireLease()
	t.postUnlessCanceled(campaignDelay, func() {
		if t.host.IsWillingToLead() && t.retryTicks <= 0 {
			t.scheduleCampaign()
		}
	})
}

// Tick runs at each tick of a follower. It grants votes when the lease ends, and campaigns one tick later.
func (t *Timer) Tick() {
	leaseTicks := health.LeaseTicks
	if t.host.IsStarting() && t.host.GetLeader() != 0 {
		leaseTicks = startingLeaseTicks
	} else {
		t.armFastTimeout()
	}
	t.silentTicks++
	t.retryTicks--
	if t.suspectedTicks > 0 {
		t.suspectedTicks--
		leaseTicks = health.ResponsiveTicks
	}
	if t.silentTicks >= leaseTicks {
		t.forgetLeader()
	}
	if !t.host.IsWillingToLead() && (t.delayEndTick == 0 || t.monitor.GetTickCount() < t.delayEndTick) {
		leaseTicks += MaxDelayTicks
	}
	if t.silentTicks > leaseTicks && t.retryTicks <= 0 {
		t.scheduleCampaign()
	}
}

// armFastTimeout sets a timer at the last tick before health.FastTimeout.
func (t *Timer) armFastTimeout() {
	deadline, now := t.monitor.GetFastDeadline(), t.loop.GetElapsed()
	if t.host.GetLeader() == 0 || deadline <= now || deadline > now+health.TickPeriod {
		return
	}
	t.postUnlessCanceled(deadline-now, func() {
		t.isFastTimeoutOver = health.IsTimerPunctual(deadline, t.loop.GetElapsed())
		// A busy machine stalls alone. Two distant nodes that fall silent together have lost their region.
		isRegionSilent := t.isFastTimeoutOver &&
			t.roundTrips.HasFallenSilentWithOther(t.host.GetLeader(), deadline-health.FastTimeout, jointSilenceMargin)
		if isRegionSilent || t.monitor.IsSilenceConclusive(deadline, t.loop.GetElapsed()) {
			stepFastTimeout.Record()
			// The leader may also return while the requests travel.
			t.abandonLeader(max(silenceCampaignDelay-t.roundTrips.GetQuorumRoundTrip(t.host.GetVoters())/2, 0))
		} else {
			t.expireLeaseIfDecisive()
		}
	})
}

// expireLease makes this follower grant votes before health.LeaseTicks have passed.
func (t *Timer) expireLease() {
	t.suspectedTicks, t.silentTicks = suspicionTicks, max(t.silentTicks, health.LeaseTicks)
	t.forgetLeader()
}

func (t *Timer) forgetLeader() {
	if leader := t.host.GetLeader(); leader != 0 {
		t.lastLeader = leader
		t.host.ForgetLeader()
		t.answerHeldPreVotes()
	}
}

// getRankDelay returns stagger for each machine that should campaign before this one, and the time in which its request arrives.
func (t *Timer) getRankDelay(stagger time.Duration) time.Duration {
	voters := t.host.GetVoters()
	earlier := slices.DeleteFunc(slices.Clone(voters[:max(slices.Index(voters, t.nodeID), 0)]), func(node group.NodeID) bool {
		return node == t.lastLeader || t.roundTrips.IsSilent(node)
	})
	if t.host.IsApplyBehind() {
		earlier = append(earlier, voters...)
	}
	return time.Duration(len(earlier))*stagger + t.roundTrips.GetFarthestRoundTrip(earlier)/2
}

func (t *Timer) getRoundTrip() time.Duration {
	return t.roundTrips.GetFarthestRoundTrip(t.host.GetVoters())
}

func (t *Timer) countRoundTripTicks() int {
	return int((t.getRoundTrip() + health.TickPeriod - 1) / health.TickPeriod)
}

// scheduleCampaign delays a first campaign by the machine's rank, and each later one at random.
func (t *Timer) scheduleCampaign() {
	delay := t.getRankDelay(campaignStagger)
	if t.campaignCount > 0 {
		delay = t.getRandomDelay(health.TickPeriod*3/2 + t.getRoundTrip())
	}
	t.scheduleCampaignAfter(delay)
	t.campaignCount++
}

// scheduleCampaignAfter replaces any scheduled campaign.
func (t *Timer) scheduleCampaignAfter(delay time.Duration) {
	t.retryTicks = min(health.ResponsiveTicks+t.campaignCount, MaxDelayTicks) + int(delay/health.TickPeriod) + t.countRoundTripTicks()
	t.generation++
	t.postUnlessCanceled(delay, func() {
		// One postponement is the limit, so that a candidate that cannot win blocks no other.
		t.postUnlessCanceled(max(t.yieldEndTime-t.loop.GetElapsed(), 0), t.startCampaign)
	})
}

func (t *Timer) startCampaign() {
	t.isCampaigning, t.campaignTime = t.host.Campaign(), t.loop.GetElapsed()
}

func (t *Timer) postUnlessCanceled(delay time.Duration, task func()) {
	generation := t.generation
	t.host.PostAfter(delay, func() {
		if t.generation == generation {
			task()
		}
	})
}

// getRandomDelay returns a duration in [0, limit).
func (t *Timer) getRandomDelay(limit time.Duration) time.Duration {
	return time.Duration(t.loop.GetRandom().Int64N(int64(limit)))
}
