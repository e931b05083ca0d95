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
	needsStep := false
	p.heldSnapshots = slices.DeleteFunc(p.heldSnapshots, func(held *heldSnapshot) bool {
		if held.silentTicks++; p.leader != nil && held.confirmedIndex != a.confirmedIndex || a.getDisputedIndex() != 0 {
			held.silentTicks, held.confirmedIndex = 0, a.confirmedIndex
		}
		isScrubbed := pass.FirstIndex > held.index && pass.LastIndex != 0
		switch {
		case isScrubbed && pass.LastIndex <= a.confirmedIndex:
			stepVerifySnapshot.Record()
		case held.silentTicks <= int(witnessTimeout/busyTickInterval):
			needsStep = needsStep || !isScrubbed
			return false
		case p.status.Leader == p.config.NodeID:
			p.config.Logger.Warn("snapshot is sent without a comparison, because no majority can confirm the state",
				"partition", p.config.ID, "receiver", held.receiver.String(), "log_index", held.index)
		}
		held.release()
		return true
	})
	// One step is in flight at a time: each step changes the pass.
	if l := p.leader; needsStep && l != nil && !proto.Equal(pass, l.scrubStepBasis) {
		l.scrubStepBasis = pass
		l.addInternalItem(&corepb.Item{Operation: &corepb.Item_FullScrubStep{FullScrubStep: &corepb.FullScrubStep{}}})
	}
	return len(p.heldSnapshots) > 0
}
