package partition

// On a lightly loaded node, waking a thread costs more than the work that it does. Ticks therefore
// fall on multiples of view.NodeTickInterval, when the node is awake for its heartbeats, unless work is overdue.

import (
	"time"

	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// armBusyTick follows the start of work that normally ends without a tick.
func (p *Partition) armBusyTick() {
	if p.config.Ticker.IsLoaded() {
		p.busyTick.ArmAtMultiple(view.BusyTickInterval)
	} else {
		p.busyTick.ArmAtMultiple(view.NodeTickInterval)
	}
}

// startIdleTicks lets the partitions of a node take turns, so that their background work does not add up to a pause.
func (p *Partition) startIdleTicks() {
	offset := view.NodeTickInterval * time.Duration(p.config.ID) % view.IdleTickInterval
	var runTick func()
	scheduleTick := func() {
		p.loop.PostAfter(view.IdleTickInterval-(p.loop.GetElapsed()+offset)%view.IdleTickInterval, runTick)
	}
	runTick = func() {
		p.runIdleTick()
		scheduleTick()
	}
	scheduleTick()
}

func (p *Partition) runBusyTick() {
	p.requests.ExpireRequests()
	p.readChecker.TickChecks()
	if p.coldStartCheck.AdvanceColdStartCheck(); p.machine == nil {
		return
	}
	p.epochClock.CheckEpochClock()
	p.readiness.UpdateArchiveWait()
	p.readiness.UpdateReadiness(p.verifier)
	p.outcomes.WakeLockWaiters()
	p.queries.WakeSessionWaiters()
	leaderIsBusy := p.leader != nil && p.leader.runTick()
	awaitsAgreement := p.digests.TickAgreement()
	if !p.view.CheckMachine() {
		return
	}
	awaitsReadiness := p.status.CaughtUp && !p.IsReady() && !p.machine.GetChannels().IsHalted() && !p.coldStartCheck.IsBehindArchive()
	if leaderIsBusy || awaitsAgreement || len(p.requests.Unanswered) > 0 || awaitsReadiness {
		p.busyTick.ArmAtMultiple(view.BusyTickInterval)
	}
}

func (p *Partition) runIdleTick() {
	p.readWitness.ServeWaiting()
	if p.coldStartCheck.AdvanceColdStartCheck(); p.machine == nil {
		return
	}
	p.queries.DropExpiredRows()
	p.epochClock.CheckEpochClock()
	p.readiness.UpdateArchiveWait()
	p.digests.PollDigests(p.digests.Tracker.ListDifferingPeers()) // A diverged peer then polls the others.
	if p.status.CaughtUp && p.machine != nil {
		p.verifier.AnnounceKey(p.status.Leader)
	}
	if l := p.leader; l != nil {
		l.sampleFollowersIfDue()
		l.proposeHousekeeping()
		l.advanceSigning()
	}
	p.archiving.UpdateArchive()
	p.archiving.RequestPeerTails()
}
