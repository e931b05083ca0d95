package checker

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func setDiskFault(nodes []*localcluster.Node, fault faultdisk.Fault) error {
	return applyToNodes(nodes, func(node *localcluster.Node) error { return node.SetDiskFault(fault) })
}

// impairDisk returns the injection of fault on one node. The fault lasts until the other nodes have taken over.
func impairDisk(fault faultdisk.Fault) func(*injection, context.Context) error {
	return func(i *injection, ctx context.Context) error {
		impaired, others := i.drawNodes(1)
		if err := setDiskFault(impaired, fault); err != nil {
			return err
		}
		i.holdFault(ctx)
		return errors.Join(i.waitForTakeover(ctx, others, fault != faultdisk.FaultStuckState), setDiskFault(impaired, faultdisk.FaultNone))
	}
}

// waitForTakeover waits until commands on all partitions succeed at one of healthy. With
// requiresLeadership, they must also lead every partition. Without, a leader that is not affected yet may stay.
func (i *injection) waitForTakeover(ctx context.Context, healthy []*localcluster.Node, requiresLeadership bool) error {
	if err := i.registers.waitForCommits(ctx, healthy[0]); err != nil {
		return err
	}
	return retryUntilRecovered(ctx, func() error {
		status, err := i.backend.nodeClients[slices.Index(i.cluster.Nodes, healthy[0])].GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if !partition.Serving || requiresLeadership && !slices.Contains(healthy, i.cluster.GetNode(partition.Leader)) {
				return fmt.Errorf("partition %d has the leader %q (serving: %t), expected a serving node without the fault", partition.ID, partition.Leader, partition.Serving)
			}
		}
		return nil
	})
}

// cutAllPower kills every node while its log has writes that were not synced.
func (i *injection) cutAllPower(ctx context.Context) error {
	nodes := i.cluster.Nodes
	if err := setDiskFault(nodes, faultdisk.FaultVolatile); err != nil {
		return err
	}
	delay.SleepFor(ctx, 10*faultdisk.VolatileSyncDelay+i.drawDuration())
	return i.restartNodes(ctx, nodes, nodes, func(node *localcluster.Node) error { return node.SetDiskFault(faultdisk.FaultNone) })
}
