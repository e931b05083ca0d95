// Package election times a follower's campaigns. Raft's own election timer draws from
// crypto/rand, so it would make simulations unrepeatable: only a leader's RawNode is ticked.
package election

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/health"
	"github.com/nivara-health/quorate/internal/storage"
)

const (
	// campaignStagger separates the campaigns of consecutive machines.
	campaignStagger = 25 * time.Millisecond
	// MessageDelay allows for the messages in flight: those of a dead process arrive before its disconnect is used.
	MessageDelay = campaignStagger / 5
	// leaseExpiryDelay lets the other followers reach health.FastTimeout before the first campaign.
	leaseExpiryDelay = 15 * time.Millisecond

	// suspicionTicks after a disconnect, the lease is only health.ResponsiveTicks.
	suspicionTicks = health.LeaseTicks - 1
	// candidateTicks is how long another candidate is given to win.
	candidateTicks = health.ResponsiveTicks + 1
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
	// Campaign does nothing if the member may not lead.
	Campaign()
	PostAfter(delay time.Duration, task func())
}

// Timer belongs to one member on the raft loop.
type Timer struct {
	nodeID  group.NodeID
	loop    loop.Loop
	monitor *health.Monitor
	host    Host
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
}

// NewTimer returns the Timer of a member that has just heard a leader.
func NewTimer(nodeID group.NodeID, raftLoop loop.Loop, monitor *health.Monitor, host Host) *Timer {
	return &Timer{nodeID: nodeID, loop: raftLoop, monitor: monitor, host: host}
}

// Reset cancels the scheduled campaigns, and restarts the lease.
func (t *Timer) Reset() {
	t.counters = counters{}
	t.generation++
}

// SkipLease makes the next tick end the lease.
func (t *Timer) SkipLease() { t.silentTicks = health.LeaseTicks - 1 }

// CampaignNow campaigns without a lease or a stagger.
func (t *Timer) CampaignNow() {
	t.silentTicks, t.retryTicks = health.LeaseTicks, health.ResponsiveTicks
	t.host.Campaign()
}

// ObserveLeaderContact notes a message from the leader of the current term.
func (t *Timer) ObserveLeaderContact() {
	t.silentTicks, t.retryTicks, t.campaignCount, t.delayEndTick = 0, 0, 0, 0
	t.generation++
	t.monitor.ObserveLeaderContact(t.loop.GetElapsed())
}

// ObserveCandidate gives the candidate of a new term time to win.
func (t *Timer) ObserveCandidate() {
	t.retryTicks = max(t.retryTicks, candidateTicks)
	t.generation++
}

// ObservePreVote takes the ends of a candidate's log and of this member's.
// Without a spare voter, only the longest log can win.
func (t *Timer) ObservePreVote(candidate, own storage.Position) {
	isShorter := cmp.Or(cmp.Compare(candidate.Term, own.Term), cmp.Compare(candidate.Index, own.Index)) < 0
	if isShorter && t.delayEndTick == 0 && t.host.GetLeader() == 0 {
		t.delayEndTick = t.monitor.GetTickCount() + candidateTicks
	}
}

// SuspectLeader acts on a hint that the leader has ended. A wrong hint is
// harmless: the other followers refuse the pre-vote while they hear the leader.
func (t *Timer) SuspectLeader() {
	stepSuspectLeader.Record()
	t.expireLease()
	if t.host.IsWillingToLead() {
		t.scheduleCampaign()
	}
}

// Tick runs at each tick of a follower. It grants votes when the lease ends, and campaigns one tick later.
func (t *Timer) Tick() {
	t.armFastTimeout()
	t.silentTicks++
	t.retryTicks--
	leaseTicks := health.LeaseTicks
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
		if !t.monitor.IsSilenceConclusive(deadline, t.loop.GetElapsed()) {
			return
		}
		stepFastTimeout.Record()
		t.expireLease()
		t.postUnlessCanceled(leaseExpiryDelay, func() {
			if t.host.IsWillingToLead() && t.retryTicks <= 0 {
				t.scheduleCampaign()
			}
		})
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
	}
}

// scheduleCampaign delays a first campaign by the machine's rank, and each later one at random.
func (t *Timer) scheduleCampaign() {
	voters := t.host.GetVoters()
	rank := max(slices.Index(voters, t.nodeID), 0)
	if slices.Contains(voters[:rank], t.lastLeader) {
		rank--
	}
	delay := MessageDelay + time.Duration(rank)*campaignStagger + t.getRandomDelay(MessageDelay)
	if t.campaignCount > 0 {
		delay = t.getRandomDelay(health.TickPeriod * 3 / 2)
	}
	t.retryTicks = min(health.ResponsiveTicks+t.campaignCount, MaxDelayTicks)
	t.campaignCount++
	t.postUnlessCanceled(delay, t.host.Campaign)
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
