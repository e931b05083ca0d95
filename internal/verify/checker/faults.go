package checker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

var clockSteps = []time.Duration{-72 * time.Hour, -2 * time.Second, -200 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, 240 * time.Hour}

type nodeAction func(*localcluster.Node) error

func applyToNodes(nodes []*localcluster.Node, action nodeAction) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

// restartNodes kills nodes, applies damage to each of damaged, and starts them again.
func (i *injection) restartNodes(ctx context.Context, nodes, damaged []*localcluster.Node, damage nodeAction) error {
	localcluster.KillNodes(nodes...)
	if err := applyToNodes(damaged, damage); err != nil {
		return err
	}
	i.holdFault(ctx)
	return localcluster.StartNodes(nodes...)
}

func (i *injection) restartMinority(ctx context.Context, damage nodeAction) error {
	minority, _ := i.drawMinority()
	return i.restartNodes(ctx, minority, minority, damage)
}

func (i *injection) killMinority(ctx context.Context) error {
	return i.restartMinority(ctx, func(*localcluster.Node) error { return nil })
}

func (i *injection) wipeMinority(ctx context.Context) error {
	return i.restartMinority(ctx, (*localcluster.Node).WipeData)
}

func (i *injection) corruptMinority(ctx context.Context) error {
	return i.restartMinority(ctx, i.corruptNode)
}

func (i *injection) corruptNode(node *localcluster.Node) error { return node.CorruptData(i.random) }

func (i *injection) rollBackMinority(ctx context.Context) error {
	minority, _ := i.drawMinority()
	return i.rollBackNodes(ctx, minority, minority)
}

func (i *injection) getCopyDirectory() string { return filepath.Join(i.cluster.Directory, "copies") }

// copyData restarts nodes to copy their disks. The caller removes getCopyDirectory.
func (i *injection) copyData(ctx context.Context, nodes []*localcluster.Node) error {
	localcluster.KillNodes(nodes...)
	if err := applyToNodes(nodes, func(node *localcluster.Node) error {
		return errors.Join(node.CopyData(filepath.Join(i.getCopyDirectory(), node.Name)), node.Start())
	}); err != nil {
		return err
	}
	return i.waitForRecovery(ctx)
}

// rollBackNodes copies the disks of rolledBack, lets those nodes acknowledge more
// entries, and then restarts the nodes in restarted with the copies in place.
func (i *injection) rollBackNodes(ctx context.Context, restarted, rolledBack []*localcluster.Node) error {
	defer os.RemoveAll(i.getCopyDirectory())
	if err := i.copyData(ctx, rolledBack); err != nil {
		return err
	}
	i.holdFault(ctx)
	return i.restartNodes(ctx, restarted, rolledBack, func(node *localcluster.Node) error {
		return node.RollBackData(filepath.Join(i.getCopyDirectory(), node.Name))
	})
}

func (i *injection) killAll(ctx context.Context) error {
	return i.restartNodes(ctx, i.cluster.Nodes, nil, nil)
}

// killAllAndDamage gives at most one node an old disk, since a node that is late
// for the cold start counts as absent. A truncated log can look like an old one.
func (i *injection) killAllAndDamage(ctx context.Context) error {
	switch i.random.IntN(3) {
	case 0:
		i.addDetail("wipe")
		minority, _ := i.drawMinority()
		return i.restartNodes(ctx, i.cluster.Nodes, minority, (*localcluster.Node).WipeData)
	case 1:
		i.addDetail("corrupt")
		damaged, _ := i.drawNodes(1)
		return i.restartNodes(ctx, i.cluster.Nodes, damaged, i.corruptNode)
	default:
		i.addDetail("rollback")
		rolledBack, _ := i.drawNodes(1)
		return i.rollBackNodes(ctx, i.cluster.Nodes, rolledBack)
	}
}

func (i *injection) pauseMinority(ctx context.Context) error {
	minority, _ := i.drawMinority()
	if err := applyToNodes(minority, (*localcluster.Node).Pause); err != nil {
		return err
	}
	i.holdFault(ctx)
	return applyToNodes(minority, (*localcluster.Node).Resume)
}

// cutLinks cuts the links from senders to receivers, and returns the function that opens them.
func (i *injection) cutLinks(senders, receivers []*localcluster.Node, direction string) (openLinks func()) {
	state, stateName := localcluster.LinkStalled, "stalled"
	if i.random.IntN(3) == 0 {
		state, stateName = localcluster.LinkReset, "reset"
	}
	i.addDetail("%s %s", direction, stateName)
	i.network.SetLinks(senders, receivers, state)
	return func() { i.network.SetLinks(senders, receivers, localcluster.LinkOpen) }
}

// isolateMinority sends writes to the minority at once, while its leaders
// still lead, and again later. It keeps the partition until all are answered.
func (i *injection) isolateMinority(ctx context.Context) error {
	minority, majority := i.drawMinority()
	defer i.cutLinks(minority, majority, "outbound")()
	defer i.cutLinks(majority, minority, "inbound")()
	var firstWrites sync.WaitGroup
	firstWrites.Go(func() { i.registers.sendMinorityWrites(ctx, minority) })
	i.holdFault(ctx)
	i.registers.sendMinorityWrites(ctx, minority)
	firstWrites.Wait()
	return nil
}

// cutOneWay cuts one direction between a minority and some or all of the other nodes.
func (i *injection) cutOneWay(ctx context.Context) error {
	minority, others := i.drawMinority()
	connected := others[len(others)-1]
	isPartial := i.random.IntN(3) == 0
	if isPartial {
		others = others[:2]
		i.addDetail("only with %s, %s", others[0].Name, others[1].Name)
	}
	if i.random.IntN(2) == 0 {
		defer i.cutLinks(minority, others, "outbound")()
	} else {
		defer i.cutLinks(others, minority, "inbound")()
	}
	if i.holdFault(ctx); isPartial {
		return i.registers.waitForCommits(ctx, connected)
	}
	return i.waitForTakeover(ctx, others, true)
}

func (i *injection) stepClock(ctx context.Context) error {
	stepped, _ := i.drawNodes(1)
	return i.holdClockStep(ctx, stepped, clockSteps[i.random.IntN(len(clockSteps))])
}

// stepAllClocks steps them days ahead, and then days back.
func (i *injection) stepAllClocks(ctx context.Context) error {
	return errors.Join(i.holdClockStep(ctx, i.cluster.Nodes, slices.Max(clockSteps)), i.holdClockStep(ctx, i.cluster.Nodes, slices.Min(clockSteps)))
}

func (i *injection) holdClockStep(ctx context.Context, nodes []*localcluster.Node, step time.Duration) error {
	i.addDetail("by %s", step)
	if err := applyToNodes(nodes, func(node *localcluster.Node) error { return node.SetClockOffset(step) }); err != nil {
		return err
	}
	i.holdFault(ctx)
	return applyToNodes(nodes, func(node *localcluster.Node) error { return node.SetClockOffset(0) })
}

// holdGatewaySettings applies settings for a while, and then neutralSettings.
func (i *injection) holdGatewaySettings(ctx context.Context, settings, neutralSettings map[string]any) error {
	if err := i.cluster.UpdateGatewaySettings(ctx, settings); err != nil {
		return err
	}
	i.holdFault(ctx)
	return i.cluster.UpdateGatewaySettings(ctx, neutralSettings)
}

func (i *injection) dropGatewayReplies(ctx context.Context) error {
	percent := 5 + i.random.IntN(96)
	i.addDetail("%d%% of the replies", percent)
	return i.holdGatewaySettings(ctx, map[string]any{"drop_response_percent": percent}, map[string]any{"drop_response_percent": 0})
}

func (i *injection) takeGatewayDown(ctx context.Context) error {
	return i.holdGatewaySettings(ctx, map[string]any{"down": true}, map[string]any{"down": false})
}

func (i *injection) returnGatewayErrors(ctx context.Context) error {
	return i.holdGatewaySettings(ctx,
		map[string]any{"decline_percent": 2, "cached_error_percent": 5, "latency_ms": 50},
		map[string]any{"decline_percent": 0, "cached_error_percent": 0, "latency_ms": 0})
}
