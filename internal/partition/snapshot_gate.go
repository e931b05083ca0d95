package partition

// A replica that installs a snapshot inherits the sender's faults, and would then
// confirm them. So the sender withholds the last chunk until a majority has
// confirmed a full scrub that began after the snapshot's index.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
)

// witnessTimeout is how long a snapshot waits while no entry is confirmed and no
// replica differs. Without it, a majority that includes the receiver could never
// resume. It is counted in ticks, so a pause of this process does not count.
const witnessTimeout = 10 * time.Second

// idleScrubInterval is the time between two steps of a full scrub while each is applied within
// it and no command waits for admission. Otherwise the next step waits for the busy tick.
const idleScrubInterval = 8 * time.Millisecond

var (
	stepVerifySnapshot = probe.NewStep("partition.verify_snapshot")

	_ group.SnapshotGate = (*Partition)(nil)
)

// heldSnapshot awaits the comparison of the state at index.
type heldSnapshot struct {
	receiver group.NodeID
	index    uint64
	release  func()
	// silentTicks counts the busy ticks since the agreement's confirmedIndex changed.
	silentTicks    int
	confirmedIndex uint64
}

// VerifySnapshot implements group.SnapshotGate.
func (p *Partition) VerifySnapshot(receiver group.NodeID, index uint64, release func()) {
	p.heldSnapshots = slices.DeleteFunc(p.heldSnapshots, func(held *heldSnapshot) bool { return held.receiver == receiver })
	p.heldSnapshots = append(p.heldSnapshots, &heldSnapshot{receiver: receiver, index: index, release: release})
	p.armBusyTick()
}

// tickHeldSnapshots reports whether there is work for another tick.
func (p *Partition) tickHeldSnapshots() bool {
	if p.machine == nil || len(p.heldSnapshots) == 0 {
		return false
	}
	pass, a := p.machine.ReadFullScrub(), &p.agreement
	if !p.checkMachine() {
		return false
	}
	p.heldSnapshots = slices.DeleteFunc(p.heldSnapshots, func(held *heldSnapshot) bool {
		if held.silentTicks++; p.leader != nil && held.confirmedIndex != a.confirmedIndex || a.getDisputedIndex() != 0 {
			held.silentTicks, held.confirmedIndex = 0, a.confirmedIndex
		}
		switch {
		case held.isCoveredBy(pass) && pass.LastIndex <= a.confirmedIndex:
			stepVerifySnapshot.Record()
		case held.silentTicks <= int(witnessTimeout/busyTickInterval):
			return false
		case p.status.Leader == p.config.NodeID:
			p.config.Logger.Warn("snapshot is sent without a comparison, because no majority can confirm the state",
				"partition", p.config.ID, "receiver", held.receiver.String(), "log_index", held.index)
		}
		held.release()
		return true
	})
	p.proposeScrubStep(pass)
	return len(p.heldSnapshots) > 0
}

func (h *heldSnapshot) isCoveredBy(pass *corepb.FullScrub) bool {
	return pass.FirstIndex > h.index && pass.LastIndex != 0
}

// proposeScrubStep continues pass, or begins the next, if this replica leads and a held snapshot needs it.
func (p *Partition) proposeScrubStep(pass *corepb.FullScrub) {
	l := p.leader
	if l == nil || !slices.ContainsFunc(p.heldSnapshots, func(held *heldSnapshot) bool { return !held.isCoveredBy(pass) }) {
		return
	}
	// One step is in flight at a time: each step changes the pass.
	if proto.Equal(pass, l.scrubStepBasis) {
		return
	}
	l.scrubStepBasis = pass
	l.addInternalItem(&corepb.Item{Operation: &corepb.Item_FullScrubStep{FullScrubStep: &corepb.FullScrubStep{}}})
	if !p.isScrubTimerArmed {
		p.isScrubTimerArmed = true
		p.loop.PostAfter(idleScrubInterval, p.runScrubTimer)
	}
}

func (p *Partition) runScrubTimer() {
	p.isScrubTimerArmed = false
	if p.machine == nil || p.leader == nil || !p.leader.admission.isEmpty() {
		return
	}
	if pass := p.machine.ReadFullScrub(); p.checkMachine() {
		p.proposeScrubStep(pass)
	}
}
