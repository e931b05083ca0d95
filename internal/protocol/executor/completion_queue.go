package executor

import "sync"

type completion struct {
	window   *window
	delivery *delivery
	verdict  verdict
}

// completionQueue passes replies to an executor's loop. It is safe for concurrent use.
type completionQueue struct {
	mutex       sync.Mutex
	completions []completion
	// isPosted is true if a task that will take the completions has been posted for them.
	isPosted bool
}

// postCompletion is safe for concurrent use. A success does not wake the loop if its result would only wait for a flush.
func (e *Executor) postCompletion(completed completion) {
	q := &e.completions
	q.mutex.Lock()
	q.completions = append(q.completions, completed)
	canWait := completed.verdict.signal == signalSuccess && len(q.completions) < maxResultBatch && e.isFlushScheduled.Load()
	needsPost := !q.isPosted && !canWait
	q.isPosted = q.isPosted || needsPost
	q.mutex.Unlock()
	if needsPost {
		e.loop.Post(e.runWindows)
	}
}

// takeCompletions exchanges the completions for spare, which is empty.
func (q *completionQueue) takeCompletions(spare []completion) (taken []completion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.completions, q.isPosted = q.completions, spare, false
	return taken
}

func (q *completionQueue) hasUnposted() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.completions) > 0 && !q.isPosted
}
