package checker

import (
	"context"
	"fmt"
	"sync"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/backup"
)

// sampleFeed follows the feed of the current cluster. stop returns the last record of each page.
func (r *restoreRun) sampleFeed(ctx context.Context) (stop func() []client.ChangeRecord, err error) {
	if !r.ChecksFeed {
		return func() []client.ChangeRecord { return nil }, nil
	}
	if err := enableFeed(ctx, r.client, r.original.PartitionCount); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	var mutex sync.Mutex
	var samples []client.ChangeRecord
	for partition := range r.original.PartitionCount {
		readers.Go(func() {
			for page, err := range r.client.FollowChanges(ctx, client.ChangeRequest{Partition: partition, From: client.FeedStart}) {
				if err == nil && len(page.Records) > 0 {
					mutex.Lock()
					samples = append(samples, page.Records[len(page.Records)-1])
					mutex.Unlock()
				} else if err != nil && !client.GetCode(err).IsRetryable() {
					r.addFinding(CheckFeed, fmt.Sprintf("partition %d, before a restore: %v", partition, err))
				}
			}
		})
	}
	return func() []client.ChangeRecord {
		cancel()
		readers.Wait()
		return samples
	}, nil
}

// verifyCursors requires that the restored cluster refuses exactly the cursors whose records report has discarded.
func (r *restoreRun) verifyCursors(ctx context.Context, samples []client.ChangeRecord, report *backup.Report) error {
	for _, sample := range samples {
		page, err := r.client.ReadChanges(ctx, client.ChangeRequest{Partition: sample.Partition, Cursor: sample.Cursor, Limit: 1})
		isLost, lastIndex := client.GetCode(err) == client.CodeCursorLost, report.Partitions[sample.Partition].LogIndex
		if err != nil && !isLost {
			return err
		}
		if isLost != (sample.LogIndex > lastIndex) || !isLost && page.NextLeafIndex != sample.LeafIndex+2 {
			r.addFinding(CheckFeed, fmt.Sprintf(
				"partition %d was restored to log index %d, and the cursor after leaf %d at log index %d gave %+v, %v",
				sample.Partition, lastIndex, sample.LeafIndex, sample.LogIndex, page, err))
		}
	}
	return nil
}
