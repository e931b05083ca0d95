package checker

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	stepRollBack = "replica.roll_back"
	// maxTruncationAttempts allows for a minority that leads no partition with load.
	maxTruncationAttempts = 5
)

// truncateExecutedEntries loses what a minority sends. Its leaders still execute the commands of
// their clients and the messages of other partitions, in entries that their successors then replace.
func (i *injection) truncateExecutedEntries(ctx context.Context) error {
	for range maxTruncationAttempts {
		minority, majority := i.drawMinority()
		earlierCount, err := i.countRollbacks(ctx, minority)
		if err != nil {
			return err
		}
		i.network.SetLinks(minority, majority, localcluster.LinkReset)
		i.registers.sendMinorityWrites(ctx, minority)
		err = i.waitForTakeover(ctx, majority, true)
		i.network.SetLinks(minority, majority, localcluster.LinkOpen)
		if err != nil {
			return err
		}
		if err := i.waitForRecovery(ctx); err != nil {
			return err
		}
		if count, err := i.countRollbacks(ctx, minority); err != nil || count > earlierCount {
			i.addDetail("%d rollbacks", count-earlierCount)
			return err
		}
	}
	return fmt.Errorf("no replica rolled back an executed entry in %d attempts", maxTruncationAttempts)
}

func (i *injection) countRollbacks(ctx context.Context, nodes []*localcluster.Node) (rollbackCount int, err error) {
	for _, node := range nodes {
		counts, err := i.cluster.ReadStepCounts(ctx, node)
		if err != nil {
			return 0, err
		}
		rollbackCount += counts[stepRollBack]
	}
	return rollbackCount, nil
}
