package partition

// This file decides when a leader does work that no client waits for. See journal/background-pacing.md.

import (
	"time"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/backgroundstep"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

const (
	// An item waits for a request's entry for deferralPerReplica times the node's replicas, among which
	// the requests are divided, from minDeferral to maxDeferral. That is checked at each busy tick.
	deferralPerReplica = 25 * time.Millisecond
	minDeferral        = 200 * time.Millisecond
	maxDeferral        = 2 * time.Second
	// The next request is worth waiting for if the last ones were at most the deferral apart, or minRequestGap.
	minRequestGap = 500 * time.Millisecond
	// scrubStepsPerTick bounds the scrub steps of all the partitions of a node in each IdleTickInterval.
	scrubStepsPerTick = 8
)

// itemDeferral counts the internal items that wait for an entry that something else causes:
// an entry of their own costs each replica more than applying them. Its times are monotonic.
type itemDeferral struct {
	itemCount int
	// deadline is that of the oldest of them.
	deadline time.Duration
	// requestTimes are those of the last two proposals with a request, the newest first.
	requestTimes [2]time.Duration
}

// recordEntry follows each proposal, which takes the oldest items.
func (d *itemDeferral) recordEntry(hasRequests bool, now time.Duration) {
	if d.itemCount = 0; hasRequests {
		d.requestTimes = [2]time.Duration{now, d.requestTimes[0]}
	}
}

// deferItems counts itemCount new items as deferred, if requests are arriving and the items fit into one entry.
func (d *itemDeferral) deferItems(itemCount, replicaCount int, now time.Duration) {
	deferral := min(max(time.Duration(replicaCount)*deferralPerReplica, minDeferral), maxDeferral)
	last, previous := d.requestTimes[0], d.requestTimes[1]
	if previous == 0 || max(now-last, last-previous) > max(deferral, minRequestGap) || d.itemCount+itemCount > flow.MaxEntryItems {
		return
	}
	if d.itemCount == 0 {
		d.deadline = now + deferral
	}
	d.itemCount += itemCount
}

func (d *itemDeferral) expireItems(now time.Duration) {
	if now >= d.deadline {
		d.itemCount = 0
	}
}

// backgroundPacing belongs to one term of leadership.
type backgroundPacing struct {
	// scrubCredit grows by scrubStepsPerTick at each idle tick, and a step costs the number of hosted replicas.
	scrubCredit int
	// scrubbedTreeSize is the tree size at the last scrub step.
	scrubbedTreeSize uint64
}

// takeScrubStep runs at each idle tick, and reports whether a step is due. An idle partition is not scrubbed.
func (b *backgroundPacing) takeScrubStep(treeSize uint64, replicaCount int) bool {
	b.scrubCredit = min(b.scrubCredit, replicaCount) + scrubStepsPerTick
	if b.scrubCredit < replicaCount || treeSize <= b.scrubbedTreeSize {
		return false
	}
	b.scrubCredit, b.scrubbedTreeSize = b.scrubCredit-replicaCount, treeSize
	return true
}

// newStepProposer leaves FindStep and CountSteps to its caller. hasWork spares an ordinary partition the other checks.
func (l *leader) newStepProposer(hasWork func() bool) backgroundstep.Proposer {
	return backgroundstep.Proposer{
		Loop: l.loop, ReadTrustedClock: l.config.ReadTrustedClock, CountReplicas: l.config.CountReplicas, Propose: l.addDeferrableItem,
		MayPropose: func() bool {
			return !l.isStopped() && hasWork() && !l.status.HandingOver && l.readiness.GetUnavailableReason() == "" && !l.view.IsArchiveBacklogFull()
		},
	}
}

// createStepProposers deletes no row during a payment hold, in which the history may lack what has been paid.
// Nor does it below version.AtomicExpiry, whose steps can leave a dependent without its owner.
func (l *leader) createStepProposers() {
	floors, indexes := l.machine.GetExpiryFloors(), l.machine.GetIndexes()
	l.expirySteps = l.newStepProposer(func() bool {
		return floors.HasFloors() && l.view.HasRule(version.AtomicExpiry) && len(l.paymentHolds.ListPaymentHolds()) == 0
	})
	l.expirySteps.CountSteps = floors.CountSteps
	l.expirySteps.CountReplicas = func() int { return l.config.ExpiryActivity.CountReplicas(l.loop.GetElapsed()) }
	l.expirySteps.FindStep = func(unixNanos int64) *corepb.Item { return floors.FindDueStep(unixNanos, l.config.FindDeployedVersion) }
	l.expirySteps.MustWait = l.machine.GetHolds().IsExpiryContended
	l.indexSteps = l.newStepProposer(indexes.HasIndexes)
	l.indexSteps.CountSteps, l.indexSteps.FindStep = indexes.CountSteps, indexes.FindDueStep
}
