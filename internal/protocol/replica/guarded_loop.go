package replica

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// guardedLoop is the raft loop of one replica. It runs no task after a failure.
type guardedLoop struct {
	loop loop.Loop
	// onLogFault must set hasFailed.
	onLogFault func(error)
	hasFailed  bool
	// processReady follows each task that has called queueReady.
	processReady            func()
	isInTask, isReadyQueued bool
}

// logFault is the panic value that carries a log read error through the Raft library.
type logFault struct{ err error }

// runGuarded runs task unless the replica has failed, and turns a logFault into a failure.
func (g *guardedLoop) runGuarded(task func()) {
	if g.hasFailed {
		return
	}
	wasInTask := g.isInTask
	g.isInTask = true
	defer func() {
		g.isInTask = wasInTask
		switch value := recover().(type) {
		case nil:
		case logFault:
			g.onLogFault(fmt.Errorf("read log: %w", value.err))
		default:
			panic(value)
		}
	}()
	task()
	for !wasInTask && g.isReadyQueued && !g.hasFailed {
		g.isReadyQueued = false
		g.processReady()
	}
}

// queueReady asks for processReady after the current task of the raft loop.
func (g *guardedLoop) queueReady() {
	if !g.isReadyQueued && !g.isInTask {
		g.post(func() {})
	}
	g.isReadyQueued = true
}

func (g *guardedLoop) post(task func()) {
	g.loop.Post(func() { g.runGuarded(task) })
}

func (g *guardedLoop) postAfter(delay time.Duration, task func()) {
	g.loop.PostAfter(delay, func() { g.runGuarded(task) })
}
