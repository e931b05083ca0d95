package checker

// These faults watch a node's protocol steps, so that they arrive in the middle of its recovery.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const interruptionCount = 3

// waitForStep waits until the count of step on one of nodes exceeds that of baseStep, which may be empty, by minCount.
func (i *injection) waitForStep(ctx context.Context, nodes []*localcluster.Node, step, baseStep string, minCount int) error {
	pollCount := 0
	return retryUntilRecovered(ctx, func() error {
		node := nodes[pollCount%len(nodes)]
		pollCount++
		counts, err := i.cluster.ReadStepCounts(ctx, node)
		if expectedCount := counts[baseStep] + minCount; err == nil && counts[step] < expectedCount {
			err = fmt.Errorf("%s has reached the step %s %d times, expected at least %d", node.Name, step, counts[step], expectedCount)
		}
		return err
	})
}

// interruptSnapshots wipes a node. In the middle of its downloads it kills that
// node, then resets its connections, and then kills a sender.
func (i *injection) interruptSnapshots(ctx context.Context) error {
	wiped, others := i.drawNodes(1)
	defer i.network.SetLinks(others, wiped, localcluster.LinkOpen)
	for _, interrupt := range []func() error{
		func() error { return i.restartNodes(ctx, wiped, nil, nil) },
		func() error {
			i.network.SetLinks(others, wiped, localcluster.LinkReset)
			i.holdFault(ctx)
			return nil
		},
		func() error { return i.restartNodes(ctx, others[:1], nil, nil) },
	} {
		localcluster.KillNodes(wiped...)
		i.network.SetLinks(others, wiped, localcluster.LinkThrottled)
		if err := errors.Join(wiped[0].WipeData(), wiped[0].Start()); err != nil {
			return err
		}
		if err := i.waitForStep(ctx, wiped, "replica.begin_download", "replica.install_snapshot", 1); err != nil {
			return err
		}
		if err := interrupt(); err != nil {
			return err
		}
		i.network.SetLinks(others, wiped, localcluster.LinkOpen)
		if err := i.waitForRecovery(ctx); err != nil {
			return err
		}
	}
	return nil
}

// rollBackState gives a node a state so old that its log no longer holds the entries that follow it.
func (i *injection) rollBackState(ctx context.Context) error {
	const logSegmentCount = 5 // More than a log of config.MinLogBytes holds.
	nodes, _ := i.drawNodes(1)
	defer os.RemoveAll(i.getCopyDirectory())
	if err := i.copyData(ctx, nodes); err != nil {
		return err
	}
	if err := i.waitForStep(ctx, nodes, "storage.remove_segment", "", logSegmentCount); err != nil {
		return err
	}
	return i.restartNodes(ctx, nodes, nodes, func(node *localcluster.Node) error {
		return node.RollBackState(filepath.Join(i.getCopyDirectory(), node.Name))
	})
}

// restartDuringRecovery restarts the nodes in first. While they recover, on slow
// disks that widen each step, it repeatedly restarts one or two of all nodes.
func (i *injection) restartDuringRecovery(ctx context.Context, first []*localcluster.Node, step string) error {
	if err := errors.Join(setDiskFault(first, faultdisk.FaultSlow), i.restartNodes(ctx, first, nil, nil)); err != nil {
		return err
	}
	// A node that starts late misses the cold start of the other four, and rejoins.
	if err := i.waitForStep(ctx, first, step, "", 1); err != nil {
		return err
	}
	for range interruptionCount {
		restarted, _ := i.drawMinority()
		localcluster.KillNodes(restarted...)
		if err := localcluster.StartNodes(restarted...); err != nil {
			return err
		}
		delay.SleepFor(ctx, time.Duration(i.random.Int64N(int64(3*faultdisk.SlowSyncDelay))))
	}
	return setDiskFault(first, faultdisk.FaultNone)
}

func (i *injection) restartDuringRejoin(ctx context.Context) error {
	minority, _ := i.drawMinority()
	return i.restartDuringRecovery(ctx, minority, "replica.rejoin")
}

func (i *injection) restartDuringColdStart(ctx context.Context) error {
	return i.restartDuringRecovery(ctx, i.cluster.Nodes, "replica.freeze")
}

// rollBackWithLaggingPeers commits on three nodes, and then lets one of them
// return with an old or empty disk to a side that holds none of those commits.
func (i *injection) rollBackWithLaggingPeers(ctx context.Context) error {
	nodes, _ := i.drawNodes(len(i.cluster.Nodes))
	lagging, damaged, current := nodes[:2], nodes[2:3], nodes[3:]
	copyDirectory := i.getCopyDirectory()
	defer os.RemoveAll(copyDirectory)
	if err := i.copyData(ctx, damaged); err != nil {
		return err
	}
	defer i.network.SetLinks(nodes, nodes, localcluster.LinkOpen)
	i.splitNetwork(lagging, nodes[2:])
	if err := i.waitForTakeover(ctx, nodes[2:], true); err != nil {
		return err
	}
	localcluster.KillNodes(damaged...)
	i.network.SetLinks(lagging, damaged, localcluster.LinkOpen)
	i.network.SetLinks(damaged, lagging, localcluster.LinkOpen)
	i.splitNetwork(damaged, current)
	err := damaged[0].WipeData()
	if i.random.IntN(3) > 0 {
		i.addDetail("old disk")
		err = errors.Join(err, damaged[0].RollBackData(filepath.Join(copyDirectory, damaged[0].Name)))
	}
	if err := errors.Join(err, damaged[0].Start(), i.waitForListener(ctx, damaged[0])); err != nil {
		return err
	}
	// The side has three of five machines, and must still act as a minority once a cold start would be due.
	delay.SleepFor(ctx, coldStartDelay)
	i.registers.sendMinorityWrites(ctx, nodes[:3])
	return nil
}

// coldStartDelay exceeds the time after which replicas without a leader begin a cold start.
const coldStartDelay = 6 * time.Second

func (i *injection) waitForListener(ctx context.Context, node *localcluster.Node) error {
	return retryUntilRecovered(ctx, func() error {
		_, err := i.cluster.ReadStepCounts(ctx, node)
		return err
	})
}

func (i *injection) splitNetwork(side, otherSide []*localcluster.Node) {
	i.network.SetLinks(side, otherSide, localcluster.LinkReset)
	i.network.SetLinks(otherSide, side, localcluster.LinkReset)
}
