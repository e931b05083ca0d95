package localcluster

import (
	"context"
	"strconv"
	"strings"
)

// AcceptDataLoss ends the halt of each partition that has found the archive ahead of its disks by now.
func (c *Cluster) AcceptDataLoss(ctx context.Context) error {
	status, err := c.Client.GetStatus(ctx)
	for index := 0; err == nil && index < len(status.Partitions); index++ {
		if partition := status.Partitions[index]; strings.Contains(partition.HaltReason, "--accept-data-loss") && partition.Leader != "" {
			err = c.Client.ForceRecovery(ctx, c.GetNode(partition.Leader).URL, strconv.Itoa(index))
		}
	}
	return err
}

// WaitUntilServingAfterLoss is WaitUntilServing after a rollback of disks, whose loss it accepts.
func (c *Cluster) WaitUntilServingAfterLoss(ctx context.Context) error {
	return c.waitUntil(ctx, "the cluster serves", func(ctx context.Context) error {
		if err := c.AcceptDataLoss(ctx); err != nil {
			return err
		}
		return c.checkServing(ctx)
	})
}
