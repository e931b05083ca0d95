package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/executor"
	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	burstCommandCount = 120
	interruptionCount = 6
)

// fault is one kind of fault. inject schedules its repair, and returns false if it does not apply.
type fault struct {
	name   string
	inject func(s *simulation, target *machine) bool
}

var faults = []fault{
	{"kill", (*simulation).killNode},
	{"kill_with_marker", (*simulation).killAndKeepMarker},
	{"restart_of_bare_majority", (*simulation).restartBareMajority},
	{"restart_of_all", (*simulation).restartAllProcesses},
	{"shutdown", (*simulation).shutDownNode},
	{"power_loss", (*simulation).cutPower},
	{"power_loss_of_all", (*simulation).cutAllPower},
	{"power_loss_during_recovery", (*simulation).interruptRecovery},
	{"pause", (*simulation).pauseNode},
	{"truncation", (*simulation).truncateRepeatedly},
	{"pause_before_acknowledgements", (*simulation).pauseLeaderBeforeAcknowledgements},
	{"stalled_apply_loop", (*simulation).stallApplyLoop},
	{"cold_start_without_node", (*simulation).coldStartWithoutNode},
	{"wipe", (*simulation).wipeDisk},
	{"old_disk", (*simulation).rollBackDisk},
	{"old_disk_with_lagging_peers", (*simulation).rollBackDiskWithLaggingPeers},
	{"dead_voter_with_lagging_peers", (*simulation).killVoterWhileTwoLag},
	{"corruption_at_rest", (*simulation).corruptStoppedDisk},
	{"corruption_at_run_time", (*simulation).corruptRunningDisk},
	{"divergence", (*simulation).divergeReplica},
	{"drain", (*simulation).drainNode},
	{"replaced_node_returns", (*simulation).killUntilReplaced},
	{"power_loss_during_move", (*simulation).cutPowerDuringMove},
	{"slow_disk", (*simulation).slowDownDisk},
	{"stuck_disk", (*simulation).blockDisk},
	{"full_disk", (*simulation).fillDisk},
	{"clock_step", (*simulation).stepClock},
	{"clock_step_of_all", (*simulation).stepAllClocks},
	{"wrong_clock_at_boot", (*simulation).bootWithWrongClock},
	{"partition", (*simulation).splitNetwork},
	{"one_way_partition", (*simulation).cutOneDirection},
	{"partial_partition", (*simulation).cutRandomLinks},
	{"gateway_outage", changeGateway(func(g *gatewaystub.Settings) { g.Down = true })},
	{"gateway_dropped_reply", changeGateway(func(g *gatewaystub.Settings) { g.DropResponsePercent = 50 })},
	{"gateway_latency", changeGateway(func(g *gatewaystub.Settings) { g.LatencyMilliseconds = 900 })},
	{"gateway_rate_limit", changeGateway(func(g *gatewaystub.Settings) { g.RequestsPerSecond = 3 })},
	{"gateway_cached_error", changeGateway(func(g *gatewaystub.Settings) { g.CachedErrorPercent, g.UnpaidCachedErrorPercent = 30, 10 })},
	{"gateway_delayed_call", (*simulation).delayGatewayCalls},
	{"gateway_credential_change", (*simulation).changeCredential},
	{"gateway_unclear_answer", (*simulation).answerUnclearly},
	{"gateway_failing_intents", (*simulation).failSomeIntents},
	{"repeated_effect_result", (*simulation).repeatEffectResults},
	{"archive_outage", (*simulation).interruptArchive},
	{"archive_mount_dropped", (*simulation).dropArchiveMount},
	{"deployment", (*simulation).deployVersion},
	{"nondeterministic_handler", (*simulation).runNondeterministicHandler},
	{"overload", (*simulation).sendBurst},
}

func (s *simulation) killNode(m *machine) bool {
	s.killAndKeepMarker(m)
	m.dropRestartMarker()
	return true
}

func (s *simulation) killAndKeepMarker(m *machine) bool {
	m.killProcess()
	s.scheduleRepair(m.startProcess)
	return true
}

func (s *simulation) shutDownNode(m *machine) bool {
	process := m.process
	if m.node == nil || m.isPaused {
		return false
	}
	stop := func() {
		if m.process == process {
			drawElement(s, s.killNode, s.killAndKeepMarker)(m)
		}
	}
	m.node.HandOver(func() { s.Schedule(0, stop) })
	s.scheduleRepair(stop)
	return true
}

func (s *simulation) cutPower(m *machine) bool {
	m.losePower()
	s.scheduleRepair(m.startProcess)
	return true
}

// cutAllPower waits for a receipt, whose command is the most likely one to be unsynced.
func (s *simulation) cutAllPower(*machine) bool {
	s.nemesis.onReceipt = func() {
		s.logger.Info("all nodes lose power")
		s.counts[counterPowerLossAfterReceipt]++
		for _, m := range s.machines {
			s.cutPower(m)
		}
	}
	return true
}

// interruptRecovery cuts the power repeatedly, while the node rejoins or receives snapshots.
func (s *simulation) interruptRecovery(m *machine) bool {
	for range interruptionCount {
		if s.drawChance(0.5) {
			s.wipeDisk(m)
		}
		m.startProcess()
		s.runFor(s.drawDuration(40*m.syncDelay + drawElement(s, 20*time.Millisecond, 200*time.Millisecond)))
		m.losePower()
	}
	s.scheduleRepair(m.startProcess)
	return true
}

func (s *simulation) pauseNode(m *machine) bool {
	m.pauseProcess()
	s.scheduleRepair(m.resumeProcess)
	return m.isPaused
}

func (s *simulation) wipeDisk(m *machine) bool {
	if !s.beginDamage(m, damageAbsent) {
		return false
	}
	s.killAndKeepMarker(m)
	m.disk.Wipe()
	m.isCorrupt = false
	return true
}

func (s *simulation) rollBackDisk(m *machine) bool {
	if len(m.backups) == 0 || !s.beginDamage(m, damageOld) {
		return false
	}
	m.installDisk(drawElement(s, m.backups...).Clone())
	m.isCorrupt = false
	return s.killAndKeepMarker(m)
}

// rollBackDiskWithLaggingPeers commits on a bare majority, and then lets one of
// its machines return with an old disk to a side that holds none of those commits.
func (s *simulation) rollBackDiskWithLaggingPeers(m *machine) bool {
	replicas := s.getVoters(s.drawPartition())
	if m.damage != damageNone || m.isCorrupt || !slices.Contains(replicas, m.id) {
		return false
	}
	var lagging []*machine
	for _, id := range replicas {
		if id != m.id && len(lagging) < len(replicas)/2 {
			lagging = append(lagging, s.machines[id-1])
		}
	}
	backup := m.disk.Clone()
	repair := s.isolateMachines(lagging)
	s.runFor(s.drawDuration(2 * time.Second))
	repair()
	if !s.beginDamage(m, damageOld) {
		return false
	}
	repair = s.isolateMachines(append(lagging, m))
	m.killProcess()
	m.installDisk(backup)
	m.startProcess()
	s.runFor(2 * time.Second)
	s.scheduleRepair(repair)
	return true
}

// corruptStoppedDisk counts as damageOld, because damage to the log's tail resembles a torn write.
func (s *simulation) corruptStoppedDisk(m *machine) bool {
	if !s.beginDamage(m, damageOld) {
		return false
	}
	s.killAndKeepMarker(m)
	drawElement(s, m.disk.FlipBit, m.disk.TruncateFile)()
	m.isCorrupt = true
	return true
}

// corruptRunningDisk ends with a restart, which finds what no read has found.
func (s *simulation) corruptRunningDisk(m *machine) bool {
	if m.node == nil || !s.beginDamage(m, damageOld) {
		return false
	}
	drawElement(s, m.disk.FlipBit, m.disk.DamageEngine)()
	m.isCorrupt, m.hasLatentCorruption = true, true
	s.scheduleRepair(func() {
		if m.hasLatentCorruption {
			s.killNode(m)
		}
	})
	return true
}

func (s *simulation) slowDownDisk(m *machine) bool {
	m.disk.SyncDelay = s.drawDuration(300 * time.Millisecond)
	s.scheduleRepair(func() { m.disk.SyncDelay = m.syncDelay })
	return true
}

func (s *simulation) blockDisk(m *machine) bool { return s.toggleFault(m.disk.SetStuck) }

func (s *simulation) fillDisk(m *machine) bool { return s.toggleFault(m.disk.SetFull) }

func (s *simulation) toggleFault(setActive func(bool)) bool {
	setActive(true)
	s.scheduleRepair(func() { setActive(false) })
	return true
}

func (s *simulation) stepClock(m *machine) bool {
	m.setClockStep(s.drawClockStep())
	s.scheduleRepair(func() { m.setClockStep(0) })
	return true
}

// bootWithWrongClock leaves the node without a baseline, so only its peers can tell that its clock is wrong.
func (s *simulation) bootWithWrongClock(m *machine) bool {
	if slices.ContainsFunc(s.machines, func(other *machine) bool { return other.clockStep != 0 }) {
		return false
	}
	m.losePower()
	s.stepClock(m)
	m.startProcess()
	return true
}

// stepAllClocks requires a baseline on every machine: without one, no node can detect a common step.
func (s *simulation) stepAllClocks(*machine) bool {
	if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.clockBaseline == 0 }) {
		return false
	}
	setSteps := func(step time.Duration) {
		for _, m := range s.machines {
			m.setClockStep(step)
		}
	}
	setSteps(s.drawClockStep())
	s.scheduleRepair(func() { setSteps(0) })
	return true
}

// blockLinks cuts the links that isCut selects, and returns the repair.
func (s *simulation) blockLinks(isCut func(from, to *machine) bool) func() {
	var blockCounts []*int
	for _, from := range s.machines {
		for _, to := range s.machines {
			if from != to && isCut(from, to) {
				blockCount := &s.links.blockCounts[from.id][to.id]
				*blockCount++
				blockCounts = append(blockCounts, blockCount)
			}
		}
	}
	return func() {
		for _, blockCount := range blockCounts {
			*blockCount--
		}
	}
}

func (s *simulation) isolateMachines(side []*machine) func() {
	return s.blockLinks(func(from, to *machine) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (s *simulation) splitNetwork(m *machine) bool {
	s.scheduleRepair(s.isolateMachines([]*machine{m, drawElement(s, m, s.drawTarget())}))
	return true
}

func (s *simulation) cutOneDirection(m *machine) bool {
	isInbound := s.drawChance(0.5)
	s.scheduleRepair(s.blockLinks(func(from, to *machine) bool { return isInbound && to == m || !isInbound && from == m }))
	return true
}

func (s *simulation) cutRandomLinks(*machine) bool {
	s.scheduleRepair(s.blockLinks(func(_, _ *machine) bool { return s.drawChance(0.3) }))
	return true
}

// getHealthyGatewaySettings forgets each key exactly when the configuration permits.
func getHealthyGatewaySettings() gatewaystub.Settings {
	return gatewaystub.Settings{KeyRetentionMilliseconds: float64(gatewayKeyRetention.Milliseconds()), DeclinePercent: 10, LatencyMilliseconds: 20}
}

func changeGateway(change func(*gatewaystub.Settings)) func(*simulation, *machine) bool {
	return func(s *simulation, _ *machine) bool {
		change(&s.gateway.Bank.Settings)
		s.scheduleRepair(func() { s.gateway.Bank.Settings = getHealthyGatewaySettings() })
		return true
	}
}

func (s *simulation) delayGatewayCalls(*machine) bool {
	s.gateway.GetTransitDelay = func(executor.Call) time.Duration { return s.drawDuration(maxMessageDelay) }
	s.scheduleRepair(func() { s.gateway.GetTransitDelay = nil })
	return true
}

func (s *simulation) deployVersion(m *machine) bool {
	request := s.createDeployment()
	s.sendRequest(m, request, func(*wire.Response) {})
	s.scheduleRepair(func() { s.sendRequest(s.drawTarget(), request, func(*wire.Response) {}) })
	return true
}

// sendBurst sends claims without waiting for responses, while every disk is slow.
func (s *simulation) sendBurst(*machine) bool {
	for _, m := range s.machines {
		s.slowDownDisk(m)
	}
	for range burstCommandCount {
		s.Schedule(s.drawDuration(500*time.Millisecond), func() { s.sendClaim(s.createClaim(), &client{}, func(*wire.Response) {}) })
	}
	return true
}
