package sim

import (
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/loop/simloop"
	"github.com/nivara-health/quorate/internal/storage/simdisk"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	faultPeriod      = 16 * time.Second
	maxFaultDuration = 4 * time.Second
	maxTaskStall     = 150 * time.Millisecond
)

// nemesis is the state of fault injection.
type nemesis struct {
	// enabledFaults is a random subset of faults: one that is left out cannot mask the others.
	enabledFaults []fault
	// activeCount counts the faults that have not been repaired.
	activeCount int
	stallRate   float64
	// loopToStall, if set, has its next task delayed by up to maxFaultDuration.
	loopToStall          loopKey
	repeatsEffectResults bool
	// onReceipt, if set, is called once, when a client next gets a new receipt.
	onReceipt func()
	rollback  rollback
	// nondeterministicDeployment is repeated before each call of that module.
	nondeterministicDeployment *wire.Request
}

// rollback describes the replacement of all disks. Its zero value means that there was none.
type rollback struct {
	// The copies were taken from firstBackupTime to lastBackupTime, and installed at restoreTime.
	firstBackupTime, lastBackupTime, restoreTime time.Duration
	// isKept tells, after a restore, whether its report keeps each earlier receipt.
	isKept map[*claim]bool
}

// injectFaults returns once every fault has been repaired.
func (s *simulation) injectFaults() {
	n := &s.nemesis
	for len(n.enabledFaults) == 0 {
		n.enabledFaults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return s.drawChance(0.5) })
	}
	s.links.faultRate = drawElement(s, 0, 0.002, 0.01, 0.04)
	n.stallRate = drawElement(s, 0, 0, 0.0002, 0.002)
	s.GetTaskDelay = s.drawTaskDelay
	s.truncateExecutedEntries() // Every execution has one: other faults seldom find an entry in flight.
	switch s.mode {
	case ModeMinority:
		s.injectFaultsFor(faultPeriod)
	case ModeRestore:
		s.restoreAllDisks()
	default:
		s.rollBackAllDisks()
	}
	n.onReceipt = nil
	s.waitUntil("the repair of all faults", func() bool { return n.activeCount == 0 })
	s.links.faultRate, n.stallRate = 0, 0
}

// drawTaskDelay spares the router's loop, so that its timeouts can be checked.
func (s *simulation) drawTaskDelay(process *simloop.Process, loopName string) time.Duration {
	if s.nemesis.loopToStall == (loopKey{process, loopName}) {
		s.nemesis.loopToStall = loopKey{}
		stall := s.drawDuration(maxFaultDuration)
		s.nemesis.activeCount++
		s.Schedule(stall, func() { s.nemesis.activeCount-- })
		return stall
	}
	if loopName != "router" && s.drawChance(s.nemesis.stallRate) {
		s.counts[counterLoopStalled]++
		return s.drawDuration(maxTaskStall)
	}
	return 0
}

func (s *simulation) injectFaultsFor(duration time.Duration) {
	for deadline := s.GetElapsed() + duration; s.GetElapsed() < deadline; {
		for _, m := range s.machines {
			if m.updateDamage(); m.damage == damageNone && !m.isCorrupt && s.drawChance(0.2) {
				m.backups = append(m.backups, m.disk.Clone())
			}
		}
		chosen, target := drawElement(s, s.nemesis.enabledFaults...), s.drawTarget()
		if chosen.inject(s, target) {
			s.logger.Info("fault", "name", chosen.name, "node", target.id)
			s.counts[faultCounterPrefix+chosen.name]++
		}
		gap := s.drawDuration(drawElement(s, 30*time.Millisecond, time.Second, 4*time.Second))
		s.runFor(min(gap, deadline-s.GetElapsed()))
	}
}

// drawTarget prefers a leader.
func (s *simulation) drawTarget() *machine {
	target := drawElement(s, s.machines...)
	if target.node != nil && s.drawChance(0.5) {
		if leader := target.node.GetLeader(s.drawPartition()); leader != 0 {
			return s.machines[leader-1]
		}
	}
	return target
}

// scheduleRepair calls repair after a random duration.
func (s *simulation) scheduleRepair(repair func()) {
	s.nemesis.activeCount++
	s.Schedule(s.drawDuration(drawElement(s, 50*time.Millisecond, time.Second, maxFaultDuration)), func() {
		s.nemesis.activeCount--
		repair()
	})
}

// beginDamage reports whether m may be damaged within the fault model of
// docs/internals/recovery.md. Any one machine may be silent during a cold start, so at
// most one has an old disk.
func (s *simulation) beginDamage(m *machine, kind damage) bool {
	damagedCount := 1
	for _, other := range s.machines {
		if other != m && other.damage != damageNone {
			if damagedCount++; other.damage == damageOld && kind == damageOld {
				return false
			}
		}
	}
	// After an uneven rollback, a replica that has caught up does not show that the others have not diverged.
	if damagedCount > len(s.cluster.ControlReplicas)/2 || s.mode == ModeUnevenRollback && s.nemesis.rollback.restoreTime != 0 {
		return false
	}
	m.damage = max(m.damage, kind)
	return true
}

// rollBackAllDisks injects faults before the copies, between them and their installation, and afterwards.
func (s *simulation) rollBackAllDisks() {
	s.injectFaultsFor(s.drawDuration(faultPeriod / 4))
	s.waitUntil("damaged disks to catch up", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			m.updateDamage()
			return m.damage != damageNone
		})
	})
	record := rollback{firstBackupTime: s.GetElapsed()}
	copies, isCorrupt := make([]*simdisk.Disk, len(s.machines)), make([]bool, len(s.machines))
	for _, index := range s.random.Perm(len(s.machines)) {
		copies[index], isCorrupt[index] = s.machines[index].disk.Clone(), s.machines[index].isCorrupt
		if record.lastBackupTime = s.GetElapsed(); s.mode == ModeUnevenRollback {
			s.runFor(s.drawDuration(drawElement(s, 5*time.Millisecond, time.Second)))
		}
	}
	s.injectFaultsFor(s.drawDuration(faultPeriod / 4))
	// A survivor keeps its disk and returns late, with history that the others have discarded.
	var survivor *machine
	if s.mode == ModeUnevenRollback && s.drawChance(0.5) {
		survivor, record.lastBackupTime = s.drawTarget(), s.GetElapsed()
		copies[survivor.id-1], isCorrupt[survivor.id-1] = survivor.disk.Clone(), survivor.isCorrupt
	}
	s.logger.Info("fault", "name", s.mode, "has_survivor", survivor != nil, "first_backup_time", record.firstBackupTime, "last_backup_time", record.lastBackupTime)
	s.counts[faultCounterPrefix+string(s.mode)]++
	for index, m := range s.machines {
		m.endProcess()
		m.installDisk(copies[index])
		// A copy from the discarded history would be newer than the present, not older.
		m.backups, m.damage, m.isCorrupt = nil, damageNone, isCorrupt[index]
		if m != survivor {
			s.scheduleRepair(m.startProcess)
		}
	}
	record.restoreTime = s.GetElapsed()
	s.nemesis.rollback = record
	s.runFor(s.drawDuration(maxFaultDuration))
	if survivor != nil {
		s.runFor(maxFaultDuration / 2)
		s.scheduleRepair(survivor.startProcess)
	}
	s.injectFaultsFor(faultPeriod / 2)
}

// drawClockStep is log-uniform from 1 s to about 3 days, in either direction.
func (s *simulation) drawClockStep() time.Duration {
	return time.Duration(math.Exp2(18*s.random.Float64()) * drawElement(s, -1.0, 1.0) * float64(time.Second))
}
