package partition

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

var _ group.DivergenceHandler = (*Partition)(nil)

var stepFindDivergence = probe.NewStep("partition.find_divergence")

// ReceiveDigests implements group.Speculator.
func (p *Partition) ReceiveDigests(term uint64, digests []group.FollowerDigest) {
	if p.leader == nil || p.leader.term != term {
		return
	}
	for _, digest := range digests {
		p.digests.Tracker.RecordAcknowledgement(digest)
	}
	if len(p.digests.Tracker.ListSuspects()) > 0 {
		p.busyTick.ArmAtMultiple(view.BusyTickInterval)
	}
	p.digests.CompareDigests()
	p.armBusyTick()
}

// HandleDivergence implements group.DivergenceHandler.
func (p *Partition) HandleDivergence(index uint64, agreeingNodes []group.NodeID) {
	if p.machine != nil {
		slices.Sort(agreeingNodes)
		p.rebuildReplica(index, fmt.Sprintf("diverged from nodes %v", agreeingNodes))
	}
}

func (p *Partition) rebuildReplica(index uint64, cause string) {
	stepFindDivergence.Record()
	divergence := &Divergence{
		Epoch: p.machine.GetLineage().GetEpoch(), LogIndex: index, Count: p.GetDivergence().Count + 1,
	}
	p.divergence.Store(divergence)
	p.dropMachine()
	p.config.Replica.Rebuild(fmt.Sprintf("partition %d %s at log index %d of epoch %d",
		p.config.ID, cause, divergence.LogIndex, divergence.Epoch))
}

// Divergence describes the last time that this replica was found to differ from the majority.
type Divergence struct {
	Epoch, LogIndex uint64
	// Count is the number of such times since the process started.
	Count uint64
}

// GetDivergence is safe for concurrent use.
func (p *Partition) GetDivergence() Divergence {
	if divergence := p.divergence.Load(); divergence != nil {
		return *divergence
	}
	return Divergence{}
}
