package checker

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
)

// maxResolutionConcurrency is high, because each resolution waits for the archive.
const maxResolutionConcurrency = 256

// releaseHold requires that the hold is manual.
func (r *restoreRun) releaseHold(ctx context.Context) error {
	err := r.waitForOutboxes(ctx, "a manual hold that awaits its release", func(outbox client.Outbox) bool {
		return outbox.Hold != nil && outbox.Hold.Stage == client.HoldAwaitingRelease
	})
	if err != nil {
		return err
	}
	return r.runCommand(ctx, "effects", "release", "--cluster", r.clusterFilePath)
}

func (r *restoreRun) waitForOutboxes(ctx context.Context, description string, isExpected func(client.Outbox) bool) error {
	return retryUntilRecovered(ctx, func() error {
		status, err := r.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if len(partition.Outboxes) == 0 || !isExpected(partition.Outboxes[0]) {
				return fmt.Errorf("partition %d has the outboxes %+v, expected %s", partition.ID, partition.Outboxes, description)
			}
		}
		return nil
	})
}

// reviewHeldIntents acts as the operator of docs/operating/matching.md. The look-ups have found none of these intents applied.
func (r *restoreRun) reviewHeldIntents(ctx context.Context) error {
	err := r.waitForOutboxes(ctx, "no pending intent", func(outbox client.Outbox) bool { return outbox.PendingCount == 0 })
	var intents []client.Intent
	for partition := range r.original.PartitionCount {
		for filter := (client.EffectFilter{Partition: partition}); err == nil; {
			var page []client.Intent
			if page, err = r.client.ListEffects(ctx, filter); len(page) == 0 {
				break
			}
			intents, filter.FirstSequence = append(intents, page...), page[len(page)-1].Sequence+1
		}
	}
	if err != nil {
		return err
	}
	operations := make([]client.EffectOperation, len(intents))
	r.declineCountByEntity = map[string]int64{}
	for index, intent := range intents {
		operations[index] = client.EffectOperation{
			Partition: intent.Partition, Gateway: intent.Gateway, Action: client.EffectResend,
			Sequence: intent.Sequence, Key: intent.Key, Revision: intent.Revision,
		}
		if slices.Contains(intent.Reasons, "possibly_replaced") {
			operations[index].Action = client.EffectResolveDeclined
			r.declineCountByEntity[intent.Entity]++
		}
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxResolutionConcurrency)
	for _, operation := range operations {
		tasks.Go(func() error { return r.client.OperateEffects(ctx, operation) })
	}
	return tasks.Wait()
}
