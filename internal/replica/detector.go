package replica

// A follower normally suspects its leader after leaderLeaseTicks, which tolerates
// the stalls of a busy machine. While neither the leader's messages nor this
// replica's ticks have been late for a while, a shorter silence is evidence
// enough. An election needs a majority that has come to the same conclusion.

import (
	"time"

	"github.com/nivara-health/quorate/internal/probe"
)

const (
	// fastTimeout is the silence after which a follower suspects a leader that has been punctual.
	fastTimeout = 250 * time.Millisecond
	// maxPunctualDelay is how late a heartbeat, a tick or the timeout itself may be on a machine that counts as punctual.
	maxPunctualDelay = 75 * time.Millisecond
	// punctualPeriod is how long after the last such delay, and after the start, fastTimeout is not used.
	punctualPeriod = 5 * time.Second
	// leaseExpiryDelay lets the other followers reach fastTimeout before the first campaign.
	leaseExpiryDelay = 15 * time.Millisecond
)

var stepFastTimeout = probe.NewStep("replica.fast_timeout")

// detector holds times on the raft loop's monotonic clock.
type detector struct {
	lastContactTime time.Duration
	lastDelayTime   time.Duration
}

// recordInterval notes an event that should occur at least once a tick.
func (d *detector) recordInterval(previousTime, now time.Duration) {
	if now-previousTime > tickPeriod+maxPunctualDelay {
		d.lastDelayTime = now
	}
}

// recordLeaderContact notes a message from a leader, which counts only if its term is current.
func (r *Replica) recordLeaderContact(m *member, isCurrent bool) {
	m.election.recordContact(isCurrent)
	if isCurrent {
		now := r.config.RaftLoop.GetElapsed()
		r.detector.recordInterval(r.detector.lastContactTime, now)
		r.detector.lastContactTime = now
	}
}

// armFastTimeout runs at each tick of a follower, and sets a timer at the last one before fastTimeout.
func (r *Replica) armFastTimeout(m *member) {
	d, now := &r.detector, r.config.RaftLoop.GetElapsed()
	deadline := d.lastContactTime + fastTimeout
	if m.leaderID == 0 || deadline <= now || deadline > now+tickPeriod {
		return
	}
	node, generation := m.node, m.election.generation
	isSilent := func() bool { return m.node == node && m.election.generation == generation }
	r.postAfter(deadline-now, func() {
		now := r.config.RaftLoop.GetElapsed()
		if !isSilent() || now-deadline > maxPunctualDelay || now-d.lastDelayTime < punctualPeriod {
			return
		}
		stepFastTimeout.Record()
		r.expireLease(m)
		r.postAfter(leaseExpiryDelay, func() {
			if isSilent() && r.isFitToLead() && m.election.retryTicks <= 0 {
				r.scheduleCampaign(m)
			}
		})
	})
}
