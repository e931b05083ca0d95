package sim

// serialWorkers is a core.Workers of that many workers, which run one after another. Only some
// machines speculate, so any effect of speculation on a result shows as a difference between replicas.
type serialWorkers int

func (w serialWorkers) GetWorkerCount(commandCount int) int { return min(int(w), commandCount) }

func (serialWorkers) RunWorkers(workerCount int, run func(workerIndex int)) {
	for index := range workerCount {
		run(index)
	}
}
