package partition

// On a lightly loaded node, waking a thread costs more than the work that it does. Ticks therefore
// fall on multiples of nodeTickInterval, when the node is awake for its heartbeats, unless work is overdue.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// nodeTickInterval is the period of Raft's and gossip's heartbeats.
	nodeTickInterval = 100 * time.Millisecond
)

// tickTimer runs a task at the earliest of the times that have been asked for since its last run.
type tickTimer struct {
	loop loop.Loop
	task func()
	// dueTime is 0 unless the timer is armed.
	dueTime time.Duration
}

// armAtMultiple asks for a run at the next multiple of interval.
func (t *tickTimer) armAtMultiple(interval time.Duration) {
	now := t.loop.GetElapsed()
	dueTime := now - now%interval + interval
	if t.dueTime != 0 && t.dueTime <= dueTime {
		return
	}
	t.dueTime = dueTime
	t.loop.PostAfter(dueTime-now, func() {
		if t.dueTime == dueTime {
			t.dueTime = 0
			t.task()
		}
	})
}

// armBusyTick follows the start of work that normally ends without a tick.
func (p *Partition) armBusyTick() {
	if p.config.Ticker.IsLoaded() {
		p.busyTick.armAtMultiple(view.BusyTickInterval)
	} else {
		p.busyTick.armAtMultiple(nodeTickInterval)
	}
}

// startIdleTicks lets the partitions of a node take turns, so that their background work does not add up to a pause.
func (p *Partition) startIdleTicks() {
	offset := nodeTickInterval * time.Duration(p.config.ID) % view.IdleTickInterval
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
	p.updateReadiness()
	p.wakeLockWaiters()
	p.queries.WakeSessionWaiters()
	leaderIsBusy := p.leader != nil && p.leader.runTick()
	awaitsAgreement := p.digests.tickAgreement()
	if !p.view.CheckMachine() {
		return
	}
	awaitsReadiness := p.status.CaughtUp && !p.IsReady() && !p.machine.GetChannels().IsHalted() && !p.coldStartCheck.IsBehindArchive()
	if leaderIsBusy || awaitsAgreement || len(p.requests.Unanswered) > 0 || awaitsReadiness {
		p.busyTick.armAtMultiple(view.BusyTickInterval)
	}
}

func (p *Partition) runIdleTick() {
	p.readWitness.ServeWaiting()
	if p.coldStartCheck.AdvanceColdStartCheck(); p.machine == nil {
		return
	}
	p.epochClock.CheckEpochClock()
	p.digests.pollDigests(p.digests.tracker.ListDifferingPeers()) // A diverged peer then polls the others.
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
