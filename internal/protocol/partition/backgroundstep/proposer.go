// Package backgroundstep proposes the steps of a long pass over a partition's rows, such as an expiry or the build of an index.
package backgroundstep

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// nodeStepInterval is the least mean time between two steps of one kind, of all the replicas of a node. A node thus offers at most
// 12,800 rows a second to their expiry handlers. That bounds a pass over a large backlog to a small share of one core.
const nodeStepInterval = 5 * time.Millisecond

// Proposer belongs to one term of leadership. It has at most one step in flight.
type Proposer struct {
	Loop             loop.Loop
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	// CountReplicas returns how many replicas divide the node's steps.
	CountReplicas func() int
	// MayPropose is false once the term has ended, and while the partition does not serve.
	MayPropose func() bool
	// FindStep returns the step that is due at unixNanos, or nil. CountSteps rises with each that is applied.
	FindStep   func(unixNanos int64) *corepb.Item
	CountSteps func() uint64
	Propose    func(*corepb.Item)
	// MustWait may be nil. It delays a due step, for as long as it is true.
	MustWait func(unixNanos int64) bool

	isRunning bool
	// awaitedStepCount is the result of CountSteps once the last proposal has been applied.
	awaitedStepCount uint64
}

// ResumeSteps runs at each idle tick. The steps then continue until none is due.
func (p *Proposer) ResumeSteps() {
	if !p.isRunning {
		p.proposeStep()
	}
}

func (p *Proposer) proposeStep() {
	if p.isRunning = false; !p.MayPropose() {
		return
	}
	unixNanos, isTrusted := p.ReadTrustedClock()
	step := p.FindStep(unixNanos)
	if step == nil || !isTrusted {
		return
	}
	if stepCount := p.CountSteps(); stepCount >= p.awaitedStepCount && (p.MustWait == nil || !p.MustWait(unixNanos)) {
		p.awaitedStepCount = stepCount + 1
		p.Propose(step)
	}
	p.isRunning = true
	p.Loop.PostAfter(nodeStepInterval*time.Duration(max(p.CountReplicas(), 1)), p.proposeStep)
}
