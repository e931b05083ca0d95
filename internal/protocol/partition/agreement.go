package partition

// This file exchanges the digests that package confirm compares. A leader gets most of them
// with Raft's acknowledgements. Reports of committed digests serve every other case: a
// follower that executed at commit, a lost message, a former leader, and a divergence.

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/confirm"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

var (
	stepPollDigests    = probe.NewStep("partition.poll_digests")
	stepFindDivergence = probe.NewStep("partition.find_divergence")
)

// digestExchange sends and receives one replica's digests.
type digestExchange struct {
	partition *Partition
	// tracker is nil while the partition has no machine.
	tracker *confirm.Tracker
	// reportedIndex is the last entry whose digest the leader has been sent.
	reportedIndex uint64
	// isReportAwaited is false while only entries of a trailing follower have been applied since then.
	isReportAwaited bool
	triggerReport   func()
}

// reportDigests sends the leader the digests that it has not been sent.
func (e *digestExchange) reportDigests() {
	p := e.partition
	leaderNode, index := p.status.Leader, p.outputs.committed.Position.Index
	if p.machine != nil && leaderNode != 0 && leaderNode != p.config.NodeID && e.reportedIndex < index {
		message := network.Message{Kind: network.KindPartition, Group: p.config.ID, Payload: wire.Marshal(e.buildReport(e.reportedIndex+1, false))}
		if p.config.Ticker.SendLater(leaderNode, message); e.isReportAwaited || e.reportedIndex == 0 {
			p.config.Ticker.Flush(leaderNode)
		}
		e.reportedIndex, e.isReportAwaited = index, false
	}
}

// buildReport returns the newest digests from firstIndex on.
func (e *digestExchange) buildReport(firstIndex uint64, replyRequested bool) *corepb.PeerMessage {
	report := &corepb.DigestReport{Epoch: e.partition.machine.GetLineage().GetEpoch()}
	report.FirstIndex, report.Digests = e.tracker.BuildReport(firstIndex)
	return &corepb.PeerMessage{ReplyRequested: replyRequested, DigestReport: report}
}

// sendDigests sends all the digests that a report can hold.
func (e *digestExchange) sendDigests(node group.NodeID, replyRequested bool) {
	e.partition.view.SendPeerMessage(node, e.partition.config.ID, e.buildReport(0, replyRequested))
}

// pollDigests asks nodes for the digests that followers send only to the leader, or that were lost.
func (e *digestExchange) pollDigests(nodes []group.NodeID) {
	p := e.partition
	if p.leader != nil && len(nodes) > 0 {
		p.leader.updateFollowers()
	}
	for _, node := range nodes {
		if node != p.config.NodeID {
			stepPollDigests.Record()
			e.sendDigests(node, true)
		}
	}
}

func (e *digestExchange) receiveDigestReport(from group.NodeID, report *corepb.DigestReport, replyRequested bool) {
	p := e.partition
	if report.Epoch != p.machine.GetLineage().GetEpoch() || len(report.Digests) == 0 {
		return
	}
	if replyRequested {
		e.sendDigests(from, false)
		if p.leader != nil {
			p.leader.updateFollowers()
		}
	}
	e.tracker.RecordReport(from, report.FirstIndex, report.Digests)
	e.compareDigests()
}

// tickAgreement reports whether there is work for another tick.
func (e *digestExchange) tickAgreement() bool {
	p := e.partition
	now := p.loop.GetElapsed()
	// No request still waits for such an entry, but its proposal must be taken off the queue.
	for p.leader == nil && len(p.outputs.unconfirmed) > 0 && now-p.outputs.unconfirmed[0].commitTime > request.Timeout {
		p.releaseOldestEntry()
	}
	if p.machine == nil {
		return false
	}
	unconfirmed, nodes := p.outputs.unconfirmed, e.tracker.ListSuspects()
	isLate := len(unconfirmed) > 0 && (p.leader == nil || now-unconfirmed[0].commitTime >= view.BusyTickInterval)
	if isLate || e.tracker.GetDisputedIndex() != 0 {
		nodes = p.status.Voters
	}
	e.pollDigests(nodes)
	return len(nodes) > 0 || len(unconfirmed) > 0
}

// compareDigests releases what a majority agrees with, or rebuilds this replica if a majority disagrees.
func (e *digestExchange) compareDigests() {
	p := e.partition
	// An entry may have been executed before the voters were known.
	if err := p.checkSoleVoter(); err != nil {
		p.checkRead(err)
		return
	}
	releasedIndex, differences := e.tracker.Compare()
	for _, difference := range differences {
		p.config.Logger.Error("replicas have diverged",
			"partition", p.config.ID, "peer", difference.Node.String(), "log_index", difference.Index)
		e.sendDigests(difference.Node, false)
	}
	if p.releaseOutputs(releasedIndex); p.machine == nil {
		return
	}
	if index := e.tracker.GetDisputedIndex(); index != 0 {
		p.busyTick.armAtMultiple(view.BusyTickInterval)
		if nodes := e.tracker.FindOutvotingMajority(); nodes != nil {
			p.HandleDivergence(index, nodes)
		}
	}
}

// ReceiveDigests implements group.Speculator.
func (p *Partition) ReceiveDigests(term uint64, digests []group.FollowerDigest) {
	if p.leader == nil || p.leader.term != term {
		return
	}
	for _, digest := range digests {
		p.digests.tracker.RecordAcknowledgement(digest)
	}
	if len(p.digests.tracker.ListSuspects()) > 0 {
		p.busyTick.armAtMultiple(view.BusyTickInterval)
	}
	p.digests.compareDigests()
	p.armBusyTick()
}

var _ group.DivergenceHandler = (*Partition)(nil)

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
