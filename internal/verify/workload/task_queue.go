package workload

import "sync"

const (
	maxWorkerCount = 8
	taskBatchSize  = 128
)

// taskQueue runs tasks on a few goroutines that exist only while there is
// work. The requests in flight bound its length. A goroutine for each answer
// would grow a new stack for each JSON result.
type taskQueue struct {
	mutex       sync.Mutex
	tasks       []func()
	workerCount int
}

// addTask never blocks.
func (q *taskQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks = append(q.tasks, task)
	if q.workerCount < maxWorkerCount && len(q.tasks) > q.workerCount*taskBatchSize {
		q.workerCount++
		go q.runTasks()
	}
}

func (q *taskQueue) runTasks() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		for _, task := range batch {
			task()
		}
	}
}

// takeBatch ends the calling worker if there are no tasks.
func (q *taskQueue) takeBatch() []func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.tasks[:min(len(q.tasks), taskBatchSize)]
	q.tasks = q.tasks[len(batch):]
	if len(batch) == 0 {
		q.workerCount--
	}
	return batch
}
