package partition

// Commands and internal items wait for the node's tick, at which all its leaders propose
// together. Only work that fills an entry, and requests that need no entry, wake the apply loop earlier.

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// onceTask is a task of the apply loop that is queued at most once at a time.
type onceTask struct {
	isQueued atomic.Bool
	run      func()
}

func (t *onceTask) bind(task func()) {
	t.run = func() {
		t.isQueued.Store(false)
		task()
	}
}

// markQueued reports whether the caller must queue run. It is safe for concurrent use.
func (t *onceTask) markQueued() bool { return !t.isQueued.Load() && !t.isQueued.Swap(true) }

// scheduleDispatch follows the admission of message, which is one of arrivedCount that wait for the apply loop.
func (p *Partition) scheduleDispatch(message *wire.Request, arrivedCount int) {
	if message.GetCommand() != nil && arrivedCount < flow.MaxEntryItems {
		p.requestNodeTick()
	} else if p.dispatchTask.markQueued() {
		p.loop.Post(p.dispatchTask.run)
	}
}

// requestNodeTick is safe for concurrent use.
func (p *Partition) requestNodeTick() {
	if p.nodeTickTask.markQueued() {
		p.config.Ticker.PostAtTick(p.loop, p.nodeTickTask.run)
	}
}

func (p *Partition) runNodeTick() {
	if p.dispatchArrived(); p.leader != nil {
		p.leader.proposeEntries(true)
	}
}
