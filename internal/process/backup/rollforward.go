package backup

// This file moves every replica to the latest consistent cut. The first replica of each partition executes ahead and
// reports its trace, and all of them commit what the frontier has accepted. A replica gets a step whenever it has work,
// so none waits for a partition that it does not depend on.

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/causality"
)

type stepResult struct {
	replica  *restoredReplica
	response *backuppb.WorkerResponse
	err      error
}

// rollForward belongs to the goroutine that calls run.
type rollForward struct {
	partitions []*restoredPartition
	frontier   *causality.Frontier
	meter      *RestoreMeter
	// concurrency bounds the running steps of each worker. At 1, no goroutine is started.
	concurrency int

	readyByWorker        [][]*restoredReplica
	runningCountByWorker []int
	runningCount         int
	results              chan stepResult
}

// run returns once no replica can advance.
func (r *rollForward) run(ctx context.Context, workerCount int) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.readyByWorker, r.runningCountByWorker = make([][]*restoredReplica, workerCount), make([]int, workerCount)
	r.results = make(chan stepResult, workerCount*r.concurrency)
	for _, p := range r.partitions {
		p.replicas[0].hasMore = true
		r.frontier.AddTrace(p.Partition, p.startTrace, r.queueReplicas)
	}
	for r.startSteps(ctx); r.runningCount > 0; {
		result := <-r.results
		r.runningCount--
		r.runningCountByWorker[result.replica.workerIndex]--
		if err == nil && result.err != nil {
			err = result.err
			cancel()
		} else if err == nil {
			r.finishStep(result.replica, result.response)
			r.startSteps(ctx)
		}
	}
	return err
}

// queueReplicas queues those replicas of a partition that have work.
func (r *rollForward) queueReplicas(id group.ID) {
	for _, replica := range r.partitions[id].replicas {
		if !replica.isScheduled && (replica.hasMore || replica.commitIndex < r.frontier.GetCommitIndex(id)) {
			replica.isScheduled = true
			r.readyByWorker[replica.workerIndex] = append(r.readyByWorker[replica.workerIndex], replica)
		}
	}
}

func (r *rollForward) startSteps(ctx context.Context) {
	for index := range r.readyByWorker {
		for ; len(r.readyByWorker[index]) > 0 && r.runningCountByWorker[index] < r.concurrency; r.readyByWorker[index] = r.readyByWorker[index][1:] {
			replica := r.readyByWorker[index][0]
			replica.commitIndex = r.frontier.GetCommitIndex(replica.id)
			step := &backuppb.AdvanceStep{CommitIndex: replica.commitIndex, IsTracing: replica == r.partitions[replica.id].replicas[0]}
			runStep := func() {
				response, err := replica.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Advance{Advance: step}})
				r.results <- stepResult{replica, response, err}
			}
			r.runningCount++
			if r.runningCountByWorker[index]++; r.concurrency == 1 {
				runStep()
			} else {
				go runStep()
			}
		}
	}
}

func (r *rollForward) finishStep(replica *restoredReplica, response *backuppb.WorkerResponse) {
	replica.isScheduled, replica.hasMore = false, response.HasMore
	if replica == r.partitions[replica.id].replicas[0] {
		r.frontier.AddTrace(replica.id, response.Trace, r.queueReplicas)
	}
	r.queueReplicas(replica.id)
	r.meter.setLogTime(replica, response.LogUnixNanos)
}
