package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

const (
	faultPeriod      = 16 * time.Second
	maxFaultDuration = 4 * time.Second
	maxTaskStall     = 150 * time.Millisecond
)

// nemesis injects faults and repairs them.
type nemesis struct {
	*simulation
	// enabledFaults is a random subset of faults: one that is left out cannot mask the others.
	enabledFaults []fault
	// activeCount counts the faults that have not been repaired.
	activeCount int
	stallRate   float64
	// faultEndTime is the planned end of the last period of faults.
	faultEndTime time.Duration
	// loopToStall, if set, has its next task delayed by up to maxFaultDuration.
	loopToStall          loopKey
	repeatsEffectResults bool
	// forcedSendStatus, unless it is 0, answers every send in place of the gateway.
	forcedSendStatus int
	// isReplicaCorrupt is true while a replica of getDivergingPartition may hold corrupt rows.
	isReplicaCorrupt bool
	// onReceipt, if set, is called once, when a client next gets a new receipt.
	onReceipt func()
	// rollback is the last of rollbacks.
	rollback  rollback
	rollbacks []rollback
	// nondeterministicDeployment is repeated before each call of that module.
	nondeterministicDeployment *wire.Request
}

// rollback describes the replacement of all disks. Its zero value means that there was none.
type rollback struct {
	// The copies were taken from firstBackupTime to lastBackupTime, and installed at restoreTime.
	firstBackupTime, lastBackupTime, restoreTime time.Duration
	// keepsOutputs is true for a restore without a manual hold, which loses no sent intent and no acknowledged decision.
	keepsOutputs bool
	// isKept tells, after a restore, whether its report keeps each earlier receipt.
	isKept map[*claim]bool
	// epochs holds each group's newest epoch just before the copies were installed.
	epochs map[group.ID]uint64
	// keptIndexes holds the index that each partition had committed at firstBackupTime.
	keptIndexes map[group.ID]uint64
}

// mayDiscardPosition reports whether position was committed between the first copy and the rollback.
func (r *rollback) mayDiscardPosition(position session.Position) bool {
	_, logIndex := session.UnpackIndex(position.Index)
	return position.Epoch <= r.epochs[position.Partition] && logIndex > r.keptIndexes[position.Partition]
}

func (n *nemesis) recordRollback(record rollback) {
	n.rollback, n.rollbacks = record, append(n.rollbacks, record)
	n.outputs.probeCount = 0
	if !record.keepsOutputs && n.operator.lastResumeTime >= record.firstBackupTime {
		n.operator.mayHaveLostResume = true
	}
}

// mayBeDiscarded reports whether a rollback may have discarded a commit that was seen at seenTime, up to maxDelay late.
func (n *nemesis) mayBeDiscarded(seenTime, maxDelay time.Duration) bool {
	return slices.ContainsFunc(n.rollbacks, func(r rollback) bool {
		return r.firstBackupTime <= seenTime && seenTime <= r.restoreTime+maxDelay
	})
}

// hasRollbackBetween includes startTime and excludes endTime.
func (n *nemesis) hasRollbackBetween(startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(n.rollbacks, func(r rollback) bool { return startTime <= r.restoreTime && r.restoreTime < endTime })
}

// injectFaults returns once every fault has been repaired.
func (n *nemesis) injectFaults() {
	for len(n.enabledFaults) == 0 {
		n.enabledFaults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return n.drawChance(0.5) })
	}
	n.links.faultRate = drawElement(n.random, 0, 0.002, 0.01, 0.04)
	n.stallRate = drawElement(n.random, 0, 0, 0.0002, 0.002)
	n.GetTaskDelay = n.drawTaskDelay
	n.truncateExecutedEntries() // Every execution has one: other faults seldom find an entry in flight.
	switch n.mode {
	case ModeMinority:
		n.injectFaultsFor(faultPeriod)
	case ModeRestore:
		n.restoreAllDisks()
	default:
		n.rollBackAllDisks()
	}
	if n.mode != ModeMinority {
		n.operator.resubmitLostClaims()
	}
	n.onReceipt = nil
	n.waitUntil("the repair of all faults", func() bool { return n.activeCount == 0 })
	n.links.faultRate, n.stallRate = 0, 0
}

// drawTaskDelay spares the router's loop, so that its timeouts can be checked.
func (n *nemesis) drawTaskDelay(process *simloop.Process, loopName string) time.Duration {
	if n.loopToStall == (loopKey{process, loopName}) {
		n.loopToStall = loopKey{}
		stall := n.drawDuration(maxFaultDuration)
		n.activeCount++
		n.Schedule(stall, func() { n.activeCount-- })
		return stall
	}
	if loopName != "router" && n.drawChance(n.stallRate) {
		n.counts[counterLoopStalled]++
		return n.drawDuration(maxTaskStall)
	}
	return 0
}

func (n *nemesis) injectFaultsFor(duration time.Duration) {
	n.faultEndTime = n.GetElapsed() + duration
	for deadline := n.faultEndTime; n.GetElapsed() < deadline; {
		for _, m := range n.machines {
			if m.updateDamage(); m.damage == damageNone && !m.isCorrupt && n.drawChance(0.2) {
				m.backups = append(m.backups, m.disk.Clone())
			}
		}
		n.regions.injectFault()
		chosen, target := drawElement(n.random, n.enabledFaults...), n.drawTarget()
		if n.hasProcedures && n.drawChance(procedureShare) {
			chosen = drawElement(n.random, procedures...)
		}
		if chosen.inject(n, target) {
			n.logger.Info("fault", "name", chosen.name, "node", target.id)
			n.counts[faultCounterPrefix+chosen.name]++
		}
		gap := n.drawDuration(drawElement(n.random, 30*time.Millisecond, time.Second, 4*time.Second))
		n.runFor(min(gap, deadline-n.GetElapsed()))
	}
}

// drawTarget prefers a leader.
func (n *nemesis) drawTarget() *machine {
	target := drawElement(n.random, n.machines...)
	if target.node != nil && n.drawChance(0.5) {
		if leader := target.node.GetLeader(n.drawPartition()); leader != 0 {
			return n.machines[leader-1]
		}
	}
	return target
}

// scheduleRepair calls repair after a random duration.
func (n *nemesis) scheduleRepair(repair func()) {
	n.activeCount++
	n.Schedule(n.drawDuration(drawElement(n.random, 50*time.Millisecond, time.Second, maxFaultDuration)), func() {
		n.activeCount--
		repair()
	})
}

// beginDamage reports whether m may be damaged within the fault model of
// docs/internals/recovery.md. Any one machine may be silent during a cold start, so at
// most one has an old disk.
func (n *nemesis) beginDamage(m *machine, kind damage) bool {
	damagedCount := 1
	for _, other := range n.machines {
		if other != m && other.damage != damageNone {
			if damagedCount++; other.damage == damageOld && kind == damageOld {
				return false
			}
		}
	}
	// After an uneven rollback, a replica that has caught up does not show that the others have not diverged.
	if damagedCount > len(n.cluster.ControlReplicas)/2 || n.mayHalt() {
		return false
	}
	m.damage = max(m.damage, kind)
	return true
}

// rollBackAllDisks injects faults before the copies, between them and their installation, and afterwards.
func (n *nemesis) rollBackAllDisks() {
	n.injectFaultsFor(n.drawDuration(faultPeriod / 4))
	n.jobs.extendLoad()
	n.waitUntil("damaged disks to catch up", func() bool {
		return !slices.ContainsFunc(n.machines, func(m *machine) bool {
			m.updateDamage()
			return m.damage != damageNone
		})
	})
	for _, m := range n.machines {
		m.recordCommittedIndexes()
	}
	record := rollback{firstBackupTime: n.GetElapsed(), keptIndexes: maps.Clone(n.release.committedIndexes)}
	copies, isCorrupt := make([]*simdisk.Disk, len(n.machines)), make([]bool, len(n.machines))
	for _, index := range n.random.Perm(len(n.machines)) {
		copies[index], isCorrupt[index] = n.machines[index].disk.Clone(), n.machines[index].isCorrupt
		if record.lastBackupTime = n.GetElapsed(); n.mode == ModeUnevenRollback {
			n.runFor(n.drawDuration(drawElement(n.random, 5*time.Millisecond, time.Second)))
		}
	}
	n.payBeforeLoss()
	n.injectFaultsFor(n.drawDuration(faultPeriod / 4))
	// A survivor keeps its disk and returns late, with history that the others have discarded.
	var survivor *machine
	if n.mode == ModeUnevenRollback && n.drawChance(0.5) {
		survivor, record.lastBackupTime = n.drawTarget(), n.GetElapsed()
		copies[survivor.id-1], isCorrupt[survivor.id-1] = survivor.disk.Clone(), survivor.isCorrupt
	}
	n.logger.Info("fault", "name", n.mode, "has_survivor", survivor != nil, "first_backup_time", record.firstBackupTime, "last_backup_time", record.lastBackupTime)
	n.counts[faultCounterPrefix+string(n.mode)]++
	record.epochs = map[group.ID]uint64{}
	for _, report := range n.listReplicas() {
		record.epochs[report.Group] = max(record.epochs[report.Group], report.Details.Epoch)
	}
	for index, m := range n.machines {
		m.endProcess()
		m.installDisk(copies[index])
		// A copy from the discarded history would be newer than the present, not older.
		m.backups, m.damage, m.isCorrupt = nil, damageNone, isCorrupt[index]
		if m != survivor {
			n.scheduleRepair(m.startProcess)
		}
	}
	record.restoreTime = n.GetElapsed()
	n.recordRollback(record)
	n.operator.expectHaltsBehindArchive()
	if getCombination(n.seed).hasUpgrade {
		n.operator.startUpgrade() // The copies may precede the first upgrade.
	}
	n.runFor(n.drawDuration(maxFaultDuration))
	if survivor != nil {
		n.runFor(maxFaultDuration / 2)
		n.scheduleRepair(survivor.startProcess)
	}
	n.injectFaultsFor(faultPeriod / 2)
}

// drawClockStep is log-uniform from 1 s to about 3 days, in either direction.
func (n *nemesis) drawClockStep() time.Duration {
	return time.Duration(math.Exp2(18*n.random.Float64()) * drawElement(n.random, -1.0, 1.0) * float64(time.Second))
}
