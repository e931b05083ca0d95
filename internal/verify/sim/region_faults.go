package sim

// A region is lost together with its location of the archive: first alone, with checks of each
// step of the healing, and later at random among the other faults, restores and rollbacks.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	// maxRegionOutage exceeds the delay of the healing, three times replaceAfter.
	maxRegionOutage = 6 * replaceAfter
	// regionFaultShare of the random faults of a cluster in regions is the loss of one.
	regionFaultShare = 0.2
	// maxLeaderlessTime is how long the return of a region may leave a group without a leader, as a handover does.
	maxLeaderlessTime = time.Second

	counterRegionHealed       = "outcome.region_healed"
	counterRebootWithoutZone  = "outcome.reboot_while_region_is_lost"
	counterSecondRegionWiped  = "outcome.second_region_wiped"
	counterRegionOldDisks     = "outcome.region_returned_with_old_disks"
	counterRegionEmptyDisks   = "outcome.region_returned_with_empty_disks"
	counterComparisonSkipped  = "outcome.snapshot_comparison_skipped"
	counterRestoreWithoutZone = "outcome.restore_while_region_is_lost"
)

// regionFault is the way in which a region is lost.
type regionFault string

const (
	regionPowerLoss regionFault = "region_power_loss"
	regionCutOff    regionFault = "region_cut_off"
	regionInbound   regionFault = "region_cannot_receive"
	regionOutbound  regionFault = "region_cannot_send"
	regionSlow      regionFault = "region_slow"
	regionLossy     regionFault = "region_lossy"
)

// regionFaults repeats the one after which the disks can be replaced.
var regionFaults = []regionFault{regionPowerLoss, regionPowerLoss, regionPowerLoss, regionCutOff, regionInbound, regionOutbound, regionSlow, regionLossy}

func listRegionCounterNames() []string {
	names := []string{
		counterRegionHealed, counterRebootWithoutZone, counterSecondRegionWiped, counterRegionOldDisks, counterRegionEmptyDisks,
		counterRestoreWithoutZone, counterComparisonSkipped,
	}
	for _, kind := range slices.Compact(slices.Clone(regionFaults)) {
		names = append(names, faultCounterPrefix+string(kind))
	}
	return names
}

// regionOutage is the loss of one region.
type regionOutage struct {
	region     int
	kind       regionFault
	extraDelay time.Duration
	lossRate   float64
	// repairLinks is nil if no link is cut. hasLocation is true if the region's location of the archive is down too.
	repairLinks func()
	hasLocation bool
}

func (o *regionOutage) isImpairment() bool { return o.kind == regionSlow || o.kind == regionLossy }

// loseRegion requires that no other is lost.
func (r *regions) loseRegion(region int) {
	o := &regionOutage{region: region, kind: drawElement(r.random, regionFaults...), hasLocation: r.archive.locations.takeDown(region)}
	r.outage = o
	r.logger.Info("fault", "name", o.kind, "region", regionNames[region:][:1], "has_location", o.hasLocation)
	r.counts[faultCounterPrefix+string(o.kind)]++
	switch o.kind {
	case regionPowerLoss:
		for _, m := range r.listMachines(region) {
			m.losePower()
		}
	case regionSlow:
		o.extraDelay = 200*time.Millisecond + r.drawDuration(time.Second)
	case regionLossy:
		o.lossRate = drawElement(r.random, 0.1, 0.3, 0.6)
	default:
		o.repairLinks = r.nemesis.blockLinks(func(from, to *machine) bool {
			isFrom, isTo := getRegion(from.id) == region, getRegion(to.id) == region
			return isFrom && !isTo && o.kind != regionInbound || isTo && !isFrom && o.kind != regionOutbound
		})
	}
}

func (r *regions) repairRegion() {
	o := r.outage
	r.logger.Info("the region returns", "region", regionNames[o.region:][:1])
	if r.outage = nil; o.hasLocation {
		r.archive.locations.bringUp()
	}
	if o.repairLinks != nil {
		o.repairLinks()
	}
	if o.kind == regionPowerLoss {
		for _, m := range r.listMachines(o.region) {
			m.startProcess()
		}
	}
}

// scheduleReturn repairs the outage among the other faults.
func (r *regions) scheduleReturn() {
	r.nemesis.activeCount++
	r.Schedule(r.drawDuration(maxRegionOutage), func() {
		r.nemesis.activeCount--
		r.repairRegion()
	})
}

// injectFault sometimes loses a region.
func (r *regions) injectFault() {
	if r != nil && r.outage == nil && r.drawChance(regionFaultShare) {
		r.loseRegion(r.random.IntN(regionCount))
		r.scheduleReturn()
	}
}

// loseRegionsInTurn precedes all other faults. Before a rollback or a restore it loses one region, which stays lost.
func (r *regions) loseRegionsInTurn() {
	for _, region := range r.random.Perm(regionCount) {
		r.waitUntil("five current voters in each group, and the archive's locations", func() bool {
			return r.isSpread() && (!r.archive.locations.isReplicated || r.archive.locations.mayFail())
		})
		var oldDisks []*simdisk.Disk
		for _, m := range r.listMachines(region) {
			oldDisks = append(oldDisks, m.disk.Clone())
		}
		r.loseRegion(region)
		r.verifier.requireService()
		r.waitForHealing()
		if r.mode != ModeMinority {
			r.scheduleReturn()
			return
		}
		if r.outage.kind == regionPowerLoss {
			r.replaceDisks(r.listMachines(region), oldDisks)
		}
		r.verifier.requireSameEpochs(r.returnWithoutStall)
	}
}

// waitForHealing deploys a module, reboots a further machine and empties a second region, each in some executions.
func (r *regions) waitForHealing() {
	if r.drawChance(0.5) {
		r.nemesis.sendRequest(r.drawSurvivor(), r.nemesis.createDeployment(), func(*wire.Response) {})
	}
	if r.outage.kind == regionSlow {
		r.waitForLeaders("the leaders to leave the slow region", func(status group.Status) bool { return getRegion(status.Leader) != r.outage.region })
	}
	// A slow or lossy region keeps the replicas that stay current.
	if r.outage.isImpairment() {
		r.runFor(r.drawDuration(maxRegionOutage))
		r.verifier.requireService()
		return
	}
	r.waitForLeaders("one lost vote at most in each group", func(status group.Status) bool { return len(status.Voters)-len(status.CurrentNodes) <= 1 })
	if r.drawChance(0.4) {
		r.counts[counterRebootWithoutZone]++
		r.rebootSurvivor()
	}
	survivorCounts := []int{len(r.listMachines((r.outage.region + 1) % regionCount)), len(r.listMachines((r.outage.region + 2) % regionCount))}
	if slices.Min(survivorCounts) < 2 || survivorCounts[0]+survivorCounts[1] < regionReplicaCount || r.drawChance(0.2) {
		return
	}
	r.waitForLeaders("four current voters and a non-voter in each group", func(status group.Status) bool {
		return len(status.Voters) == 4 && len(status.CurrentNodes) == 4 && status.CurrentNonVoter != 0
	})
	r.counts[counterRegionHealed]++
	if r.drawChance(0.3) {
		r.wipeSecondRegion()
	}
}

func (r *regions) drawSurvivor() *machine {
	return drawElement(r.random, r.listMachines((r.outage.region+1+r.random.IntN(regionCount-1))%regionCount)...)
}

// rebootSurvivor stops each group that has no spare voter, until a cold start with three of its four.
func (r *regions) rebootSurvivor() {
	r.runFor(time.Second) // Every replica learns that the joint configuration has ended.
	m := r.drawSurvivor()
	r.logger.Info("fault", "name", counterRebootWithoutZone, "node", m.id)
	m.losePower()
	r.runFor(r.drawDuration(time.Second))
	m.startProcess()
	r.verifier.requireService()
	// No claim needs the control group, so its cold start may still be ahead.
	r.waitUntil("the replicas of the rebooted machine to catch up", func() bool {
		// A spare that was being founded at the loss of the region has no first epoch without it.
		groups := r.listGroups()
		return m.node != nil && !slices.ContainsFunc(m.node.ListReplicas(), func(report node.ReplicaReport) bool {
			return r.isBehind(report) && slices.Contains(groups, report.Group)
		})
	})
}

// wipeSecondRegion leaves the data in one region. No receipt may be lost, and no operator is needed.
func (r *regions) wipeSecondRegion() {
	r.runFor(time.Second)
	machines := r.listMachines(getRegion(r.drawSurvivor().id))
	r.logger.Info("fault", "name", counterSecondRegionWiped, "region", r.getZone(machines[0].id))
	r.counts[counterSecondRegionWiped]++
	for _, m := range machines {
		m.losePower()
		m.disk.Wipe()
		m.startProcess()
	}
	r.verifier.requireService()
	r.waitForLeaders("four current voters in each group", func(status group.Status) bool { return len(status.CurrentNodes) == 4 })
}

// replaceDisks gives the stopped machines of a region oldDisks or empty ones, or leaves them their own.
func (r *regions) replaceDisks(machines []*machine, oldDisks []*simdisk.Disk) {
	counterName := drawElement(r.random, "", counterRegionOldDisks, counterRegionEmptyDisks)
	if counterName == "" {
		return
	}
	r.logger.Info("fault", "name", counterName)
	r.counts[counterName]++
	for index, m := range machines {
		if m.installDisk(oldDisks[index]); counterName == counterRegionEmptyDisks {
			m.disk.Wipe()
		}
	}
}

// returnWithoutStall returns once every group has five voters again.
func (r *regions) returnWithoutStall() {
	r.waitForLeaders("a leader of each group", func(group.Status) bool { return true })
	r.repairRegion()
	ledTimes, startTime := map[group.ID]time.Duration{}, r.GetElapsed()
	r.waitUntil("five current voters in each group", func() bool {
		for _, id := range r.listGroups() {
			if r.findLeader(id) != nil {
				ledTimes[id] = r.GetElapsed()
			}
			r.require(r.GetElapsed()-max(ledTimes[id], startTime) <= maxLeaderlessTime, "liveness: the return of a region has left group %d without a leader", id)
		}
		return r.isSpread()
	})
}

func (r *regions) listGroups() []group.ID {
	ids := []group.ID{group.ControlID}
	for partition := range group.ID(r.cluster.Placement.GetPartitionCount()) {
		ids = append(ids, partition)
	}
	return append(ids, r.spares.listStartedSpares()...)
}

// matchLeaders reports whether each group has a leader, between no two sets of voters, whose status isExpected accepts.
func (r *regions) matchLeaders(isExpected func(group.Status) bool) bool {
	return !slices.ContainsFunc(r.listGroups(), func(id group.ID) bool {
		leader := r.findLeader(id)
		if leader == nil {
			return true
		}
		report, _ := leader.findReplica(id)
		return report.Status.ReplacingVoter || !isExpected(report.Status)
	})
}

func (r *regions) waitForLeaders(description string, isExpected func(group.Status) bool) {
	r.waitUntil(description, func() bool { return r.matchLeaders(isExpected) })
}

// isSpread reports whether every group has five current voters, of which no region has more than two.
func (r *regions) isSpread() bool {
	return r.areAllReady() && r.matchLeaders(func(status group.Status) bool {
		var counts [regionCount]int
		for _, id := range status.CurrentNodes {
			counts[getRegion(id)]++
		}
		return len(status.CurrentNodes) == regionReplicaCount && slices.Max(counts[:]) == 2
	})
}

// waitForSpread follows the repair of all faults. The checks that follow read one leaf at a time, so it also removes the distance.
func (r *regions) waitForSpread() {
	if r != nil {
		r.waitUntil("five current voters in each group", r.isSpread)
		r.hasDistance = false
	}
}

// isBehind is false for a complete replica that has no vote, which never counts as caught up.
func (r *regions) isBehind(report node.ReplicaReport) bool {
	return !report.Status.CaughtUp && (r == nil || report.Details.Required) || !report.Details.Complete
}

// mayFail reports whether the next fault of a location would be the only one.
func (l *archiveLocations) mayFail() bool {
	// A process that still omits a location which has returned would see two faults.
	return l.isReplicated && !l.isStopped && !l.hasFault() &&
		l.archive.NewMaintainer(l.cluster, "").Probe(context.Background()) == nil &&
		l.archive.nodeView.NewMaintainer(l.cluster, "").Probe(context.Background()) == nil
}

// takeDown reports whether the location at index is now down, which it is only if it may fail.
func (l *archiveLocations) takeDown(index int) bool {
	if !l.mayFail() {
		return false
	}
	l.downIndex = index
	l.backends[index].SetFaults(faultstore.Faults{IsDown: true})
	return true
}

func (l *archiveLocations) bringUp() {
	l.backends[l.downIndex].SetFaults(faultstore.Faults{})
	l.downIndex = -1
}
