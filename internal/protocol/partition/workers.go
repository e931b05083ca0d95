package partition

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// minCommandsPerWorker keeps the cost of waking a worker below a tenth of its work.
	minCommandsPerWorker = 8
	// maxWorkerCount is where the serial part of a command, about half, leaves little to gain.
	maxWorkerCount = 4
	// minUtilization is the share of time in Apply from which one core begins to delay entries.
	minUtilization = 0.5
)

// parallelWorkers implements core.Workers with goroutines. Speculation costs CPU time, so only
// a partition with a busy apply loop gets workers, and only its share of the node's processors. One processor
// is left to clients, the log and checkpoints, which need as much time as the apply loop.
type parallelWorkers struct {
	processorCount int
	getElapsed     func() time.Duration
	mode           executionModeSelector
	// itemCount and nodeItemCount are the items that this replica and its node have applied lately.
	itemCount, nodeItemCount float64
	lastNodeTotal            uint64
	// busySeconds of the last elapsedSeconds were spent in Apply.
	busySeconds, elapsedSeconds float64
	lastEndTime                 time.Duration
	work                        workMeter
}

// recordItems follows each entry of this replica, which was applied from startTime to endTime. nodeTotal counts the items of all its node's replicas.
func (w *parallelWorkers) recordItems(itemCount int, nodeTotal uint64, startTime, endTime time.Duration) {
	const decay = 0.98
	busyTime := endTime - startTime
	w.work.addItems(itemCount, busyTime)
	w.mode.finishEntry(endTime)
	w.busySeconds = decay*w.busySeconds + busyTime.Seconds()
	// A long idle period must not hide the burst after it.
	w.elapsedSeconds, w.lastEndTime = decay*w.elapsedSeconds+(busyTime+min(startTime-w.lastEndTime, view.BusyTickInterval)).Seconds(), endTime
	w.itemCount = decay*w.itemCount + float64(itemCount)
	w.nodeItemCount, w.lastNodeTotal = decay*w.nodeItemCount+float64(nodeTotal-w.lastNodeTotal), nodeTotal
}

// getNodeShare returns this replica's share of the items that its node has applied lately.
func (w *parallelWorkers) getNodeShare() float64 { return w.itemCount / max(w.nodeItemCount, 1) }

// GetWorkerCount implements core.Workers.
func (w *parallelWorkers) GetWorkerCount(commandCount int) int {
	const roundingMargin = 0.25
	if w.busySeconds < minUtilization*w.elapsedSeconds {
		return 1
	}
	workerCount := min(int(w.getNodeShare()*float64(w.processorCount)+roundingMargin), w.processorCount-1, commandCount/minCommandsPerWorker, maxWorkerCount)
	if workerCount < 2 || w.mode.selectMode(commandCount, w.getElapsed()) == modeSerial {
		return 1
	}
	return workerCount
}

// RunWorkers implements core.Workers.
func (w *parallelWorkers) RunWorkers(workerCount int, run func(workerIndex int)) {
	var running sync.WaitGroup
	for index := 1; index < workerCount; index++ {
		running.Go(func() { run(index) })
	}
	run(0)
	running.Wait()
}
