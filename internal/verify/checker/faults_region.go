package checker

// These faults run on a cluster in three emulated regions. Each loses every region in turn, with its location of the archive.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	faultRegion     = "region"
	faultRegionLink = "region-link"

	// regionNodeCount lets any two regions hold five replicas.
	regionNodeCount    = 8
	regionReplaceAfter = 3 * time.Second
	slowRegionDelay    = 500 * time.Millisecond
	lossyRegionPercent = 30
)

var regionFaultNames = []string{faultRegion, faultRegionLink}

// fiveNodeFaultNames count on every node having every group, or on being the only fault of the archive.
var fiveNodeFaultNames = []string{
	"kill", "pause", "partition", "one-way", "truncate", "wipe", "corrupt", "rollback", "kill-all-damaged", "restart-processes", faultRollbackState,
	"rollback-lagging", faultSnapshot, "restart-rejoin", "restart-cold-start", faultArchiveLocation,
}

// GetDefaultFaultNames omits the faults of regions, which need another cluster.
func GetDefaultFaultNames() []string {
	return slices.DeleteFunc(GetFaultNames(), func(name string) bool { return slices.Contains(regionFaultNames, name) })
}

func (o *Options) hasRegions() bool {
	return slices.Contains(o.Faults, faultRegion) || slices.Contains(o.Faults, faultRegionLink)
}

func (o *Options) validateRegionFaults() error {
	for _, name := range o.Faults {
		if o.hasRegions() && slices.Contains(fiveNodeFaultNames, name) {
			return fmt.Errorf("fault %s needs a cluster of five nodes, so it cannot run with %s or %s", name, faultRegion, faultRegionLink)
		}
	}
	return nil
}

// loseRegions returns one region with its own disks, one with old ones and one with empty ones, each after it has been replaced.
func (i *injection) loseRegions(ctx context.Context) error {
	defer os.RemoveAll(i.getCopyDirectory())
	for turn, index := range i.random.Perm(len(localcluster.RegionNames)) {
		if err := i.loseRegion(ctx, localcluster.RegionNames[index], []string{"own", "old", "empty"}[turn]); err != nil {
			return err
		}
	}
	return nil
}

func (i *injection) loseRegion(ctx context.Context, region, disks string) error {
	nodes, survivors := i.cluster.ListRegionNodes(region), i.listSurvivors(region)
	i.addDetail("%s, with %s disks", region, disks)
	err := i.waitUntilSurvivable(ctx)
	if err == nil && disks == "old" {
		err = errors.Join(i.copyData(ctx, nodes), i.waitUntilSurvivable(ctx))
	}
	if err != nil {
		return err
	}
	err = i.cluster.Regions.CutOff(region)
	localcluster.KillNodes(nodes...)
	if err := errors.Join(err, i.waitForTakeover(ctx, survivors, true), i.waitForPayout(ctx), i.waitForHealing(ctx, survivors)); err != nil {
		return err
	}
	err = applyToNodes(nodes, func(node *localcluster.Node) error {
		switch disks {
		case "old":
			return node.RollBackData(filepath.Join(i.getCopyDirectory(), node.Name))
		case "empty":
			return node.WipeData()
		}
		return nil
	})
	if err := errors.Join(err, i.cluster.Regions.Heal(), localcluster.StartNodes(nodes...)); err != nil {
		return err
	}
	return errors.Join(i.waitForRecovery(ctx), i.waitUntilSurvivable(ctx))
}

// impairRegions gives each fault of the links to the next region. The others must go on committing and paying.
func (i *injection) impairRegions(ctx context.Context) error {
	regions, offset := i.cluster.Regions, i.random.IntN(len(localcluster.RegionNames))
	for turn, fault := range []struct {
		description string
		inject      func(region string) error
	}{
		{"cut off", regions.CutOff},
		{"cannot send", regions.CutOutbound},
		{"cannot receive", regions.CutInbound},
		{"slow", func(region string) error { return regions.Impair(region, slowRegionDelay, 0) }},
		{"lossy", func(region string) error { return regions.Impair(region, 0, lossyRegionPercent) }},
	} {
		region := localcluster.RegionNames[(offset+turn)%len(localcluster.RegionNames)]
		i.addDetail("%s %s", region, fault.description)
		if err := errors.Join(i.waitUntilSurvivable(ctx), fault.inject(region)); err != nil {
			return err
		}
		i.holdFault(ctx)
		err := errors.Join(i.waitForTakeover(ctx, i.listSurvivors(region), false), i.waitForPayout(ctx))
		if err := errors.Join(err, regions.Heal()); err != nil {
			return err
		}
	}
	return i.waitUntilSurvivable(ctx)
}

func (i *injection) listSurvivors(region string) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(i.cluster.Nodes), func(node *localcluster.Node) bool { return node.Zone == region })
}

// waitForStatus polls node until check accepts its status.
func (i *injection) waitForStatus(ctx context.Context, node *localcluster.Node, check func(*client.Status) error) error {
	return retryUntilRecovered(ctx, func() error {
		status, err := i.backend.nodeClients[slices.Index(i.cluster.Nodes, node)].GetStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// waitUntilSurvivable asks every node, since each has its own view of the archive.
func (i *injection) waitUntilSurvivable(ctx context.Context) error {
	for _, node := range i.cluster.Nodes {
		if err := i.waitForStatus(ctx, node, func(status *client.Status) error {
			if len(status.Zones) == 0 || slices.ContainsFunc(status.Zones, func(zone client.ZoneStatus) bool { return !zone.SurvivesLoss }) {
				return fmt.Errorf("%s reports the zones %+v, expected the cluster to survive the loss of each", node.Name, status.Zones)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// waitForHealing waits until each group has four voters and a current non-voter on survivors, and the status warns of a second loss.
func (i *injection) waitForHealing(ctx context.Context, survivors []*localcluster.Node) error {
	isLost := func(name string) bool { return !slices.Contains(survivors, i.cluster.GetNode(name)) }
	return i.waitForStatus(ctx, survivors[0], func(status *client.Status) error {
		groups := []client.GroupStatus{status.Control}
		for _, partition := range status.Partitions {
			groups = append(groups, client.GroupStatus{Replicas: partition.CurrentReplicas, NonVoter: partition.NonVoter})
		}
		for _, g := range groups {
			if len(g.Replicas) != 4 || slices.ContainsFunc(g.Replicas, isLost) || g.NonVoter == nil || !g.NonVoter.Current || isLost(g.NonVoter.Node) {
				return fmt.Errorf("a group has the voters %v and the non-voter %+v, expected four and one outside the lost region", g.Replicas, g.NonVoter)
			}
		}
		for _, zone := range status.Zones {
			if isSurvivor := slices.ContainsFunc(survivors, func(node *localcluster.Node) bool { return node.Zone == zone.Name }); zone.SurvivesLoss == isSurvivor {
				return fmt.Errorf("the status has the zone %+v, expected the cluster to survive only the loss of the lost region", zone)
			}
		}
		return nil
	})
}

// waitForPayout waits until the gateway has received a claim that was submitted after this call.
func (i *injection) waitForPayout(ctx context.Context) error {
	startTime := i.recorder.getElapsed()
	return retryUntilRecovered(ctx, func() error {
		delay.SleepFor(ctx, time.Second) // Each attempt reads the whole history.
		isNew, isPaid := map[claimKey]bool{}, false
		for _, attempt := range slices.Backward(i.recorder.copyHistory().Attempts) {
			if attempt.Handler == handlerSubmitClaim {
				isNew[parseClaimKey(attempt.Request)] = attempt.Start >= startTime
			}
		}
		err := gatewaystub.ReadCallLog(i.ClusterFile.Gateway.CallLog, func(call *gatewaystub.Call) error {
			isPaid = isPaid || isNew[parseClaimKey(call.Body)]
			return nil
		})
		if err == nil && !isPaid {
			err = errors.New("the gateway has received no claim that was submitted without the region")
		}
		return err
	})
}
