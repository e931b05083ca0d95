package partition

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/wire"
)

// maxRecentRoots bounds the roots that a leader keeps in memory to compare with reports.
const maxRecentRoots = 1024

// rootTable tracks how far each replica agrees with the leader. Money moves
// only for intents that a majority has computed, so a diverged leader pays nobody.
type rootTable struct {
	// recent holds the leader's roots after its latest entries, oldest first.
	recent        []*corepb.RootReport
	followers     []*followerRoot
	confirmedSize uint64
}

type followerRoot struct {
	node group.NodeID
	// unchecked is a report that is ahead of the leader's own apply, or nil.
	unchecked  *corepb.RootReport
	agreedSize uint64
	diverged   bool
}

func (p *Partition) makeRootReport() *corepb.RootReport {
	tree := p.machine.GetTree()
	return &corepb.RootReport{Epoch: p.machine.GetEpoch(), TreeSize: tree.GetSize(), AuditRoot: tree.GetRoot()}
}

// reportRoot tells the leader this follower's root, if an intent or a segment may be waiting for it.
func (p *Partition) reportRoot() {
	leaderNode, treeSize := p.status.Leader, p.machine.GetTree().GetSize()
	if leaderNode == 0 || leaderNode == p.config.NodeID || treeSize == p.reportedTreeSize {
		return
	}
	isSendable := func(outbox *wire.OutboxState) bool { return outbox.PendingCount > 0 && !outbox.Paused }
	if p.config.Archive != nil && p.machine.GetArchiveState().HasBacklog() || slices.ContainsFunc(p.machine.ListOutboxes(), isSendable) {
		p.reportedTreeSize = treeSize
		p.sendPeerMessage(leaderNode, p.config.ID, &corepb.PeerMessage{RootReport: p.makeRootReport()})
	}
}

func (l *leader) receiveRootReport(from group.NodeID, report *corepb.RootReport) {
	if report.Epoch != l.machine.GetEpoch() {
		return
	}
	index := slices.IndexFunc(l.roots.followers, func(follower *followerRoot) bool { return follower.node == from })
	if index < 0 {
		index, l.roots.followers = len(l.roots.followers), append(l.roots.followers, &followerRoot{node: from})
	}
	if follower := l.roots.followers[index]; follower.unchecked == nil && report.TreeSize > follower.agreedSize {
		follower.unchecked = report
		l.confirmRoots()
		l.updateArchive()
	}
}

// confirmRoots compares the reports that the leader has reached, and notifies the executor.
func (l *leader) confirmRoots() {
	roots, treeSize := &l.roots, l.machine.GetTree().GetSize()
	if len(roots.recent) == 0 || roots.recent[len(roots.recent)-1].TreeSize != treeSize {
		roots.recent = append(roots.recent[max(len(roots.recent)-maxRecentRoots, 0):], l.makeRootReport())
	}
	agreedSizes := append(make([]uint64, 0, 8), treeSize)
	for _, follower := range roots.followers {
		if follower.unchecked != nil && follower.unchecked.TreeSize <= treeSize && !l.checkRootReport(follower) {
			return
		}
		if slices.Contains(l.status.Voters, follower.node) {
			agreedSizes = append(agreedSizes, follower.agreedSize)
		}
	}
	if majority := len(l.status.Voters)/2 + 1; len(l.status.Voters) > 0 && len(agreedSizes) >= majority {
		slices.Sort(agreedSizes)
		roots.confirmedSize = max(roots.confirmedSize, agreedSizes[len(agreedSizes)-majority])
	}
	if l.executor != nil {
		l.executor.Notify()
	}
}

// checkRootReport returns false after a fault of the host.
func (l *leader) checkRootReport(follower *followerRoot) bool {
	report := follower.unchecked
	follower.unchecked = nil
	if report.TreeSize < l.machine.GetTree().GetPrunedSize() {
		return true // A majority has confirmed a later root.
	}
	var root []byte
	for _, recent := range slices.Backward(l.roots.recent) {
		if recent.TreeSize == report.TreeSize {
			root = recent.AuditRoot
			break
		}
	}
	if root == nil {
		var err error
		if root, err = l.machine.GetTree().ReadRoot(report.TreeSize); !l.checkRead(err) {
			return false
		}
	}
	diverged := !bytes.Equal(root, report.AuditRoot)
	if !diverged {
		follower.agreedSize = report.TreeSize
	} else if !follower.diverged {
		l.config.Logger.Error("replicas have different audit roots", "partition", l.config.ID, "node", follower.node, "tree_size", report.TreeSize)
	}
	follower.diverged = diverged
	return true
}

// GetConfirmedTreeSize implements executor.Outbox.
func (l *leader) GetConfirmedTreeSize() uint64 { return l.roots.confirmedSize }

// ListOutboxes implements executor.Outbox.
func (l *leader) ListOutboxes() []*wire.OutboxState { return l.machine.ListOutboxes() }

// ScanPendingIntents implements executor.Outbox.
func (l *leader) ScanPendingIntents(gateway string, firstSequence uint64, visit func(*wire.Intent) bool) {
	l.machine.ScanIntents(gateway, true, firstSequence, visit)
}

// EncodePayload implements executor.Outbox.
func (l *leader) EncodePayload(intent *wire.Intent) ([]byte, error) {
	return l.machine.EncodePayload(intent)
}

// ProposeResults implements executor.Outbox.
func (l *leader) ProposeResults(results []*wire.EffectResult) {
	for _, result := range results {
		l.addInternalItem(&corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: result}})
	}
}

// GetReservedSequence implements executor.Outbox.
func (l *leader) GetReservedSequence(gateway string) uint64 {
	for _, outbox := range l.machine.ListOutboxes() {
		if outbox.Gateway == gateway {
			return outbox.ReservedSequence
		}
	}
	return 0
}

// ProposeReservation implements executor.Outbox.
func (l *leader) ProposeReservation(gateway string, sequence uint64) {
	l.addInternalItem(&corepb.Item{Operation: &corepb.Item_Reservation{Reservation: &corepb.Reservation{Gateway: gateway, Sequence: sequence}}})
}
