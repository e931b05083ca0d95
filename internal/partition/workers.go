package partition

import "sync"

const (
	// minCommandsPerWorker keeps the cost of waking a worker below a tenth of its work.
	minCommandsPerWorker = 8
	// maxWorkerCount is where the serial part of a command, about half, leaves little to gain.
	maxWorkerCount = 4
)

// parallelWorkers implements core.Workers with goroutines. Speculation costs CPU time, so a partition
// gets only its share of the node's processors: none on a node whose partitions are evenly loaded.
type parallelWorkers struct {
	pacer          *Pacer
	processorCount int
	// itemCount and nodeItemCount are the items that this replica and its node have applied lately.
	itemCount, nodeItemCount float64
	lastNodeTotal            uint64
}

// recordItems follows Pacer.recordItems for each entry of this replica.
func (w *parallelWorkers) recordItems(itemCount int) {
	const decay = 0.98
	nodeTotal := w.pacer.totalItemCount.Load()
	w.itemCount = decay*w.itemCount + float64(itemCount)
	w.nodeItemCount, w.lastNodeTotal = decay*w.nodeItemCount+float64(nodeTotal-w.lastNodeTotal), nodeTotal
}

// getNodeShare returns this replica's share of the items that its node has applied lately.
func (w *parallelWorkers) getNodeShare() float64 { return w.itemCount / max(w.nodeItemCount, 1) }

// GetWorkerCount implements core.Workers.
func (w *parallelWorkers) GetWorkerCount(commandCount int) int {
	const roundingMargin = 0.25
	return min(int(w.getNodeShare()*float64(w.processorCount)+roundingMargin), commandCount/minCommandsPerWorker, maxWorkerCount)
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
