package checker

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	rootSampleInterval     = 50 * time.Millisecond
	maxConcurrentRootReads = 16
	// maxClockLead bounds how far a trusted clock is ahead of the true time.
	maxClockLead = 500 * time.Millisecond
)

// waitForCommits sends new commands to node until one has committed for every home and decider.
// They are claims of an unknown member, so the handler rejects them and changes nothing.
func (r *registerLoad) waitForCommits(ctx context.Context, node *localcluster.Node) error {
	var probes errgroup.Group
	for pair := range r.cluster.PartitionCount * r.cluster.PartitionCount {
		home, decider := pair/r.cluster.PartitionCount, pair%r.cluster.PartitionCount
		probes.Go(func() error {
			return retryUntilRecovered(ctx, func() error {
				id := r.cluster.Client.NewCommandID()
				request := fmt.Appendf(nil, `{"claim_id":"%[1]s","member_id":"r%02[2]d/%[1]s","provider_id":"r%02[3]d/probe","service_date":%[4]q,"lines":[{"procedure_code":"TEST","billed_cents":2}]}`,
					id, home, decider, serviceDate)
				if answered := r.sendAttempt(ctx, node, Attempt{CommandID: id, Handler: handlerSubmitClaim, Request: request}, nil, longTimeout); answered.Code != "" {
					return fmt.Errorf("a command over partitions %d and %d got %s at %s: %s", home, decider, answered.Code, node.Name, answered.Message)
				}
				return nil
			})
		})
	}
	return probes.Wait()
}

// sampleRoots records the latest root of random replicas while commits continue.
func (r *runner) sampleRoots(ctx context.Context) {
	for delay.SleepFor(ctx, rootSampleInterval) {
		partition := rand.IntN(r.cluster.PartitionCount)
		node := r.backend.drawReplica(partition)
		record := &RootRecord{Node: node.Name, Partition: partition, IsUnderLoad: true}
		requestContext, cancel := context.WithTimeout(ctx, shortTimeout)
		var err error
		if record.Root, err = r.cluster.Client.GetRoot(requestContext, node.URL, record.Partition, 0); err == nil && record.TreeSize != 0 {
			appendRecord(r.recorder, &r.recorder.history.Roots, record)
		}
		cancel()
	}
}

// confirmSampledRoots reads each root of sampleRoots again by its tree size, from the idle cluster.
func (r *runner) confirmSampledRoots(ctx context.Context) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRootReads)
	for _, sampled := range r.recorder.copyHistory().Roots {
		if sampled.IsUnderLoad {
			requests.Go(func() error { return r.confirmSampledRoot(ctx, sampled) })
		}
	}
	return requests.Wait()
}

func (r *runner) confirmSampledRoot(ctx context.Context, sampled *RootRecord) error {
	var root client.Root
	node := r.backend.drawReplica(sampled.Partition)
	if err := retryUntilRecovered(ctx, func() (err error) {
		root, err = r.cluster.Client.GetRoot(ctx, node.URL, sampled.Partition, sampled.TreeSize)
		return err
	}); err != nil {
		return fmt.Errorf("%s reported tree size %d for partition %d: %w", sampled.Node, sampled.TreeSize, sampled.Partition, err)
	}
	if root != sampled.Root {
		r.addFinding(CheckRoots, fmt.Sprintf("%s reported %+v for partition %d under load, and %s later %+v", sampled.Node, sampled.Root, sampled.Partition, node.Name, root))
	}
	return nil
}

// verifyPartitions checks that no lock is left, and that no wrong clock has reached the log time or the dedup floor.
func (r *runner) verifyPartitions(ctx context.Context) error {
	return retryUntilRecovered(ctx, func() error {
		status, err := r.cluster.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		latestTime := time.Now().Add(maxClockLead)
		for _, partition := range status.Partitions {
			if !partition.Serving || partition.LockCount+partition.PendingAttemptCount > 0 {
				return fmt.Errorf("partition %d has %d locks and %d undecided attempts (serving: %t), expected none",
					partition.ID, partition.LockCount, partition.PendingAttemptCount, partition.Serving)
			}
			if partition.LogTime.After(latestTime) || partition.DedupFloor.After(latestTime.Add(-cmp.Or(r.DedupRetention, localcluster.DefaultDedupRetention))) {
				r.addFinding(CheckModel, fmt.Sprintf("partition %d has the log time %s and the dedup floor %s, ahead of the clock", partition.ID, partition.LogTime, partition.DedupFloor))
			}
		}
		return nil
	})
}
