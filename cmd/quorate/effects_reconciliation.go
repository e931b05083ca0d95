package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
)

// sendGenerationCount is how many generations of sends, each sent by the previous one, waitForOverdueSends awaits.
// Under constant load there is always another.
const sendGenerationCount = 4

// waitForOverdueSends waits for the sends and timers that repeat lost history. Below protocol 3,
// a partition does not reconcile the intents that they emit after the end of a reconciliation.
func waitForOverdueSends(ctx context.Context, getStatus func(context.Context) (*client.Status, error)) error {
	deadline := time.Now().Add(holdWaitTimeout)
	// generationEnd is the log time by which the awaited sends were due.
	var generationEnd time.Time
	for generation := 0; ; {
		status, err := getStatus(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Partitions, func(partition client.PartitionStatus) bool {
			nextDue := partition.Sends.NextDue
			return partition.Error != "" || !nextDue.IsZero() && !nextDue.After(generationEnd)
		})
		if index < 0 {
			if generation++; generation > sendGenerationCount {
				return nil
			}
			generationEnd = slices.MaxFunc(status.Partitions, func(a, b client.PartitionStatus) int {
				return a.LogTime.Compare(b.LogTime)
			}).LogTime
		} else if time.Now().After(deadline) {
			return fmt.Errorf("partition %d may have overdue sends or timers, which can repeat lost payments; "+
				"repeat this command once they have run", status.Partitions[index].ID)
		}
		if !delay.SleepFor(ctx, holdPollPeriod) {
			return ctx.Err()
		}
	}
}
