package release

// This file exchanges the digests that package confirm compares. A leader gets most of them
// with Raft's acknowledgements. Reports of committed digests serve every other case: a
// follower that executed at commit, a lost message, a former leader, and a divergence.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/confirm"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

var (
	stepPollDigests = probe.NewStep("partition.poll_digests")
)

// DigestExchange sends and receives one replica's digests.
type DigestExchange struct {
	*view.Replica
	Outputs *Queue
	Ticker  *tick.Ticker
	// UpdateFollowers is called on a leader. It sends every follower the entries and the commit index that it lacks.
	UpdateFollowers func()
	// CheckSoleVoter returns an error if the replica has read a corrupt value that no digest can show.
	CheckSoleVoter func() error
	// HandleDivergence rebuilds this replica, which agreeingNodes have outvoted.
	HandleDivergence func(index uint64, agreeingNodes []group.NodeID)
	// ArmTick asks for a call of TickAgreement soon.
	ArmTick func()

	// Tracker is nil while the partition has no machine.
	Tracker *confirm.Tracker
	// ReportedIndex is the last entry whose digest the leader has been sent.
	ReportedIndex uint64
	// IsReportAwaited is false while only entries of a trailing follower have been applied since then.
	IsReportAwaited bool
	// TriggerReport calls ReportDigests in a later task.
	TriggerReport func()
}

// ReportDigests sends the leader the digests that it has not been sent.
func (e *DigestExchange) ReportDigests() {
	leaderNode, index := e.Status.Leader, e.Committed.Position.Index
	if e.GetMachine() != nil && leaderNode != 0 && leaderNode != e.NodeID && e.ReportedIndex < index {
		message := network.Message{Kind: network.KindPartition, Group: e.ID, Payload: wire.Marshal(e.buildReport(e.ReportedIndex+1, false))}
		if e.Ticker.SendLater(leaderNode, message); e.IsReportAwaited || e.ReportedIndex == 0 {
			e.Ticker.Flush(leaderNode)
		}
		e.ReportedIndex, e.IsReportAwaited = index, false
	}
}

// buildReport returns the newest digests from firstIndex on.
func (e *DigestExchange) buildReport(firstIndex uint64, replyRequested bool) *corepb.PeerMessage {
	report := &corepb.DigestReport{Epoch: e.GetMachine().GetLineage().GetEpoch()}
	report.FirstIndex, report.Digests = e.Tracker.BuildReport(firstIndex)
	return &corepb.PeerMessage{ReplyRequested: replyRequested, DigestReport: report}
}

// sendDigests sends all the digests that a report can hold.
func (e *DigestExchange) sendDigests(node group.NodeID, replyRequested bool) {
	e.SendPeerMessage(node, e.ID, e.buildReport(0, replyRequested))
}

// PollDigests asks nodes for the digests that followers send only to the leader, or that were lost.
func (e *DigestExchange) PollDigests(nodes []group.NodeID) {
	if e.IsLeading() && len(nodes) > 0 {
		e.UpdateFollowers()
	}
	for _, node := range nodes {
		if node != e.NodeID {
			stepPollDigests.Record()
			e.sendDigests(node, true)
		}
	}
}

// ReceiveDigestReport takes another replica's committed digests.
func (e *DigestExchange) ReceiveDigestReport(from group.NodeID, report *corepb.DigestReport, replyRequested bool) {
	if report.Epoch != e.GetMachine().GetLineage().GetEpoch() || len(report.Digests) == 0 {
		return
	}
	if replyRequested {
		e.sendDigests(from, false)
		if e.IsLeading() {
			e.UpdateFollowers()
		}
	}
	e.Tracker.RecordReport(from, report.FirstIndex, report.Digests)
	e.CompareDigests()
}

// TickAgreement reports whether there is work for another tick.
func (e *DigestExchange) TickAgreement() bool {
	now := e.Loop.GetElapsed()
	// No request still waits for such an entry, but its proposal must be taken off the queue.
	for !e.IsLeading() && len(e.Outputs.Unconfirmed) > 0 && now-e.Outputs.Unconfirmed[0].CommitTime > request.Timeout {
		e.Outputs.releaseOldestEntry()
	}
	if e.GetMachine() == nil {
		return false
	}
	unconfirmed, nodes := e.Outputs.Unconfirmed, e.Tracker.ListSuspects()
	isLate := len(unconfirmed) > 0 && (!e.IsLeading() || now-unconfirmed[0].CommitTime >= view.BusyTickInterval+e.GetQuorumRoundTrip())
	if isLate || e.Tracker.GetDisputedIndex() != 0 {
		nodes = e.Status.Voters
	}
	e.PollDigests(nodes)
	return len(nodes) > 0 || len(unconfirmed) > 0
}

// CompareDigests releases what a majority agrees with, or rebuilds this replica if a majority disagrees.
func (e *DigestExchange) CompareDigests() {
	// An entry may have been executed before the voters were known.
	if err := e.CheckSoleVoter(); err != nil {
		e.CheckRead(err)
		return
	}
	releasedIndex, differences := e.Tracker.Compare()
	for _, difference := range differences {
		e.Logger.Error("replicas have diverged",
			"partition", e.ID, "peer", difference.Node.String(), "log_index", difference.Index)
		e.sendDigests(difference.Node, false)
	}
	if e.Outputs.releaseOutputs(releasedIndex); e.GetMachine() == nil {
		return
	}
	if index := e.Tracker.GetDisputedIndex(); index != 0 {
		e.ArmTick()
		if nodes := e.Tracker.FindOutvotingMajority(); nodes != nil {
			e.HandleDivergence(index, nodes)
		}
	}
}
