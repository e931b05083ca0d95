package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

const (
	burstCommandCount = 120
	interruptionCount = 6
)

// fault is one kind of fault. inject schedules its repair, and returns false if it does not apply.
type fault struct {
	name   string
	inject func(n *nemesis, target *machine) bool
}

var faults = []fault{
	{"kill", (*nemesis).killNode},
	{"kill_with_marker", (*nemesis).killAndKeepMarker},
	{"restart_of_bare_majority", (*nemesis).restartBareMajority},
	{"restart_of_all", (*nemesis).restartAllProcesses},
	{"shutdown", (*nemesis).shutDownNode},
	{"power_loss", (*nemesis).cutPower},
	{"power_loss_of_all", (*nemesis).cutAllPower},
	{"power_loss_during_recovery", (*nemesis).interruptRecovery},
	{"power_loss_before_install", (*nemesis).cutPowerBeforeInstall},
	{"pause", (*nemesis).pauseNode},
	{"truncation", (*nemesis).truncateRepeatedly},
	{"pause_before_acknowledgements", (*nemesis).pauseLeaderBeforeAcknowledgements},
	{"stalled_apply_loop", (*nemesis).stallApplyLoop},
	{"cold_start_without_node", (*nemesis).coldStartWithoutNode},
	{"wipe", (*nemesis).wipeDisk},
	{"old_disk", (*nemesis).rollBackDisk},
	{"old_disk_with_lagging_peers", (*nemesis).rollBackDiskWithLaggingPeers},
	{"dead_voter_with_lagging_peers", (*nemesis).killVoterWhileTwoLag},
	{"last_witness_with_lagging_peers", (*nemesis).leaveOneWitness},
	{"corruption_at_rest", (*nemesis).corruptStoppedDisk},
	{"corruption_at_run_time", (*nemesis).corruptRunningDisk},
	{"divergence", (*nemesis).divergeReplica},
	{"drain", (*nemesis).drainNode},
	{"replaced_node_returns", (*nemesis).killUntilReplaced},
	{"power_loss_during_move", (*nemesis).cutPowerDuringMove},
	{"slow_disk", (*nemesis).slowDownDisk},
	{"stuck_disk", (*nemesis).blockDisk},
	{"full_disk", (*nemesis).fillDisk},
	{"clock_step", (*nemesis).stepClock},
	{"clock_step_of_all", (*nemesis).stepAllClocks},
	{"wrong_clock_at_boot", (*nemesis).bootWithWrongClock},
	{"partition", (*nemesis).splitNetwork},
	{"one_way_partition", (*nemesis).cutOneDirection},
	{"partial_partition", (*nemesis).cutRandomLinks},
	{"gateway_outage", changeGateway(func(g *gatewaystub.Settings) { g.Down = true })},
	{"gateway_dropped_reply", changeGateway(func(g *gatewaystub.Settings) { g.DropResponsePercent = 50 })},
	{"gateway_latency", changeGateway(func(g *gatewaystub.Settings) { g.LatencyMilliseconds = 900 })},
	{"gateway_rate_limit", changeGateway(func(g *gatewaystub.Settings) { g.RequestsPerSecond = 3 })},
	{"gateway_cached_error", changeGateway(func(g *gatewaystub.Settings) { g.CachedErrorPercent, g.UnpaidCachedErrorPercent = 30, 10 })},
	{"gateway_delayed_call", (*nemesis).delayGatewayCalls},
	{"gateway_credential_change", (*nemesis).changeCredential},
	{"gateway_unclear_answer", (*nemesis).answerUnclearly},
	{"gateway_failing_intents", (*nemesis).failSomeIntents},
	{"repeated_effect_result", (*nemesis).repeatEffectResults},
	{"archive_outage", (*nemesis).interruptArchive},
	{"archive_mount_dropped", (*nemesis).dropArchiveMount},
	{"deployment", (*nemesis).deployVersion},
	{"nondeterministic_handler", (*nemesis).runNondeterministicHandler},
	{"overload", (*nemesis).sendBurst},
}

func (n *nemesis) killNode(m *machine) bool {
	n.killAndKeepMarker(m)
	m.dropRestartMarker()
	return true
}

func (n *nemesis) killAndKeepMarker(m *machine) bool {
	m.killProcess()
	n.scheduleRepair(m.startProcess)
	return true
}

func (n *nemesis) shutDownNode(m *machine) bool {
	process := m.process
	if m.node == nil || m.isPaused {
		return false
	}
	stop := func() {
		if m.process == process {
			drawElement(n.random, n.killNode, n.killAndKeepMarker)(m)
		}
	}
	m.node.HandOver(func() { n.Schedule(0, stop) })
	n.scheduleRepair(stop)
	return true
}

func (n *nemesis) cutPower(m *machine) bool {
	m.losePower()
	n.scheduleRepair(m.startProcess)
	return true
}

// cutAllPower waits for a receipt, whose command is the most likely one to be unsynced.
func (n *nemesis) cutAllPower(*machine) bool {
	n.onReceipt = func() {
		n.logger.Info("all nodes lose power")
		n.counts[counterPowerLossAfterReceipt]++
		for _, m := range n.machines {
			n.cutPower(m)
		}
	}
	return true
}

// interruptRecovery cuts the power repeatedly, while the node rejoins or receives snapshots.
func (n *nemesis) interruptRecovery(m *machine) bool {
	for range interruptionCount {
		if n.drawChance(0.5) {
			n.wipeDisk(m)
		}
		m.startProcess()
		n.runFor(n.drawDuration(40*m.syncDelay + drawElement(n.random, 20*time.Millisecond, 200*time.Millisecond)))
		m.losePower()
	}
	n.scheduleRepair(m.startProcess)
	return true
}

func (n *nemesis) pauseNode(m *machine) bool {
	m.pauseProcess()
	n.scheduleRepair(m.resumeProcess)
	return m.isPaused
}

func (n *nemesis) wipeDisk(m *machine) bool {
	if !n.beginDamage(m, damageAbsent) {
		return false
	}
	n.killAndKeepMarker(m)
	m.disk.Wipe()
	m.isCorrupt = false
	return true
}

func (n *nemesis) rollBackDisk(m *machine) bool {
	if len(m.backups) == 0 || !n.beginDamage(m, damageOld) {
		return false
	}
	m.installDisk(drawElement(n.random, m.backups...).Clone())
	m.isCorrupt = false
	return n.killAndKeepMarker(m)
}

// rollBackDiskWithLaggingPeers commits on a bare majority, and then lets one of
// its machines return with an old disk to a side that holds none of those commits.
func (n *nemesis) rollBackDiskWithLaggingPeers(m *machine) bool {
	replicas := n.getVoters(n.drawPartition())
	if m.damage != damageNone || m.isCorrupt || !slices.Contains(replicas, m.id) {
		return false
	}
	var lagging []*machine
	for _, id := range replicas {
		if id != m.id && len(lagging) < len(replicas)/2 {
			lagging = append(lagging, n.machines[id-1])
		}
	}
	backup := m.disk.Clone()
	repair := n.isolateMachines(lagging)
	n.runFor(n.drawDuration(2 * time.Second))
	repair()
	if !n.beginDamage(m, damageOld) {
		return false
	}
	repair = n.isolateMachines(append(lagging, m))
	m.killProcess()
	m.installDisk(backup)
	m.startProcess()
	n.runFor(2 * time.Second)
	n.scheduleRepair(repair)
	return true
}

// corruptStoppedDisk counts as damageOld, because damage to the log's tail resembles a torn write.
func (n *nemesis) corruptStoppedDisk(m *machine) bool {
	if !n.beginDamage(m, damageOld) {
		return false
	}
	n.killAndKeepMarker(m)
	drawElement(n.random, m.disk.FlipBit, m.disk.TruncateFile)()
	m.isCorrupt = true
	return true
}

// corruptRunningDisk ends with a restart, which finds what no read has found.
func (n *nemesis) corruptRunningDisk(m *machine) bool {
	if m.node == nil || !n.beginDamage(m, damageOld) {
		return false
	}
	drawElement(n.random, m.disk.FlipBit, m.disk.DamageEngine)()
	m.isCorrupt, m.hasLatentCorruption = true, true
	n.scheduleRepair(func() {
		if m.hasLatentCorruption {
			n.killNode(m)
		}
	})
	return true
}

func (n *nemesis) slowDownDisk(m *machine) bool {
	m.disk.SyncDelay = n.drawDuration(300 * time.Millisecond)
	n.scheduleRepair(func() { m.disk.SyncDelay = m.syncDelay })
	return true
}

func (n *nemesis) blockDisk(m *machine) bool { return n.toggleFault(m.disk.SetStuck) }

func (n *nemesis) fillDisk(m *machine) bool { return n.toggleFault(m.disk.SetFull) }

func (n *nemesis) toggleFault(setActive func(bool)) bool {
	setActive(true)
	n.scheduleRepair(func() { setActive(false) })
	return true
}

func (n *nemesis) stepClock(m *machine) bool {
	m.setClockStep(n.drawClockStep())
	n.scheduleRepair(func() { m.setClockStep(0) })
	return true
}

// bootWithWrongClock leaves the node without a baseline, so only its peers can tell that its clock is wrong.
func (n *nemesis) bootWithWrongClock(m *machine) bool {
	if slices.ContainsFunc(n.machines, func(other *machine) bool { return other.clockStep != 0 }) {
		return false
	}
	m.losePower()
	n.stepClock(m)
	m.startProcess()
	return true
}

// stepAllClocks requires a baseline on every machine: without one, no node can detect a common step.
func (n *nemesis) stepAllClocks(*machine) bool {
	if slices.ContainsFunc(n.machines, func(m *machine) bool { return m.clockBaseline == 0 }) {
		return false
	}
	setSteps := func(step time.Duration) {
		for _, m := range n.machines {
			m.setClockStep(step)
		}
	}
	setSteps(n.drawClockStep())
	n.scheduleRepair(func() { setSteps(0) })
	return true
}

// blockLinks cuts the links that isCut selects, and returns the repair.
func (n *nemesis) blockLinks(isCut func(from, to *machine) bool) func() {
	var blockCounts []*int
	for _, from := range n.machines {
		for _, to := range n.machines {
			if from != to && isCut(from, to) {
				blockCount := &n.links.blockCounts[from.id][to.id]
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

func (n *nemesis) isolateMachines(side []*machine) func() {
	return n.blockLinks(func(from, to *machine) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (n *nemesis) splitNetwork(m *machine) bool {
	n.scheduleRepair(n.isolateMachines([]*machine{m, drawElement(n.random, m, n.drawTarget())}))
	return true
}

func (n *nemesis) cutOneDirection(m *machine) bool {
	isInbound := n.drawChance(0.5)
	n.scheduleRepair(n.blockLinks(func(from, to *machine) bool { return isInbound && to == m || !isInbound && from == m }))
	return true
}

func (n *nemesis) cutRandomLinks(*machine) bool {
	n.scheduleRepair(n.blockLinks(func(_, _ *machine) bool { return n.drawChance(0.3) }))
	return true
}

// getHealthyGatewaySettings forgets each key exactly when the configuration permits.
func getHealthyGatewaySettings() gatewaystub.Settings {
	return gatewaystub.Settings{KeyRetentionMilliseconds: float64(gatewayKeyRetention.Milliseconds()), DeclinePercent: 10, LatencyMilliseconds: 20}
}

func changeGateway(change func(*gatewaystub.Settings)) func(*nemesis, *machine) bool {
	return func(n *nemesis, _ *machine) bool {
		change(&n.gateway.Bank.Settings)
		n.scheduleRepair(func() { n.gateway.Bank.Settings = getHealthyGatewaySettings() })
		return true
	}
}

func (n *nemesis) delayGatewayCalls(*machine) bool {
	n.gateway.GetTransitDelay = func(executor.Call) time.Duration { return n.drawDuration(maxMessageDelay) }
	n.scheduleRepair(func() { n.gateway.GetTransitDelay = nil })
	return true
}

func (n *nemesis) deployVersion(m *machine) bool {
	request := n.createDeployment()
	n.sendRequest(m, request, func(*wire.Response) {})
	n.scheduleRepair(func() { n.sendRequest(n.drawTarget(), request, func(*wire.Response) {}) })
	return true
}

// sendBurst sends claims without waiting for responses, while every disk is slow.
func (n *nemesis) sendBurst(*machine) bool {
	for _, m := range n.machines {
		n.slowDownDisk(m)
	}
	for range burstCommandCount {
		n.Schedule(n.drawDuration(500*time.Millisecond), func() { n.workload.sendClaim(n.workload.createClaim(), &client{}, func(*wire.Response) {}) })
	}
	return true
}
