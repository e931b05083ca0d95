package executor

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// Results are proposed after resultDelay, but once in each resultInterval at most, unless there
	// are maxResultBatch. Replicas apply a batch with warm caches; a larger one would delay the entry's commands.
	resultDelay    = 5 * time.Millisecond
	resultInterval = 50 * time.Millisecond
	maxResultBatch = wire.MaxBatchResultCount
)

// resultQueue holds an executor's results until it proposes them.
type resultQueue struct {
	results []*wire.EffectResult
	// nextFlushTime is an elapsed time. As a multiple of resultInterval it is the same for all partitions, and a tick of the node.
	nextFlushTime time.Duration
}

// flushResults proposes the results in the order in which replicas read their intents together.
func (q *resultQueue) flushResults(outbox Outbox, now time.Duration) {
	results := q.results
	if len(results) == 0 {
		return
	}
	slices.SortFunc(results, func(a, b *wire.EffectResult) int {
		return cmp.Or(cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.Sequence, b.Sequence))
	})
	q.results, q.nextFlushTime = make([]*wire.EffectResult, 0, len(results)), now-now%resultInterval+resultInterval
	outbox.ProposeResults(results)
}

func (e *Executor) addResult(result *wire.EffectResult) {
	e.queue.results = append(e.queue.results, result)
	if len(e.queue.results) >= maxResultBatch {
		e.queue.flushResults(e.outbox, e.now.elapsed)
	} else if !e.isFlushScheduled.Swap(true) {
		e.loop.PostAfter(max(resultDelay, e.queue.nextFlushTime-e.now.elapsed), e.runFlush)
	}
}

// runFlush first handles the completions that have relied on it. Later ones post a run of their own.
func (e *Executor) runFlush() {
	e.runWindows()
	e.isFlushScheduled.Store(false)
	if e.stopped {
		return
	}
	e.queue.flushResults(e.outbox, e.now.elapsed)
	if e.completions.hasUnposted() {
		e.scheduleRun()
	}
}
