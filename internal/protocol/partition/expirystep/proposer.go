// Package expirystep proposes the steps in which a partition deletes its expired rows.
package expirystep

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/expiry"
)

// nodeStepInterval is the least mean time between two steps of all the replicas of a node, which thus offers
// at most 12,800 rows a second to their handlers. That bounds a pass over a large backlog to a small share of one core.
const nodeStepInterval = 5 * time.Millisecond

// Proposer belongs to one term of leadership. It has at most one step in flight.
type Proposer struct {
	Loop             loop.Loop
	Floors           *expiry.Floors
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	CountReplicas    func() int
	// MayExpire is false once the term has ended, and while the partition does not serve or holds its payments.
	MayExpire func() bool
	Propose   func(*corepb.Item)

	isRunning bool
	// awaitedStepCount is the result of Floors.CountSteps once the last proposal has been applied.
	awaitedStepCount uint64
}

// ResumeSteps runs at each idle tick. The steps then continue until no pass is due.
func (p *Proposer) ResumeSteps() {
	if !p.isRunning {
		p.proposeStep()
	}
}

func (p *Proposer) proposeStep() {
	if p.isRunning = false; !p.MayExpire() {
		return
	}
	unixNanos, isTrusted := p.ReadTrustedClock()
	due := p.Floors.FindDueStep(unixNanos)
	if due == nil || !isTrusted {
		return
	}
	if stepCount := p.Floors.CountSteps(); stepCount >= p.awaitedStepCount {
		p.awaitedStepCount = stepCount + 1
		p.Propose(&corepb.Item{Operation: &corepb.Item_ExpiryStep{ExpiryStep: &corepb.ExpiryStep{Module: due.Module}}})
	}
	p.isRunning = true
	p.Loop.PostAfter(nodeStepInterval*time.Duration(max(p.CountReplicas(), 1)), p.proposeStep)
}
