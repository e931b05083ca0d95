package partition

// Raft makes replicas agree on their inputs; this file makes them agree on their
// outputs. Followers report their output digest after each entry. An entry is
// confirmed once a majority has this replica's digest, and only then do its
// answers, channel messages and intents leave the partition. A replica rebuilds
// itself when a majority reports one digest and its own is another.

import (
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// retainedDigestCount bounds how far behind a replica may be and still be compared.
	retainedDigestCount = 1024
	maxReportedDigests  = 256
	// maxUnconfirmedCount keeps a leader from running ahead of the followers' apply loops.
	maxUnconfirmedCount = 4
)

var (
	stepPollDigests    = probe.NewStep("partition.poll_digests")
	stepFindDivergence = probe.NewStep("partition.find_divergence")
)

// agreement is valid for one machine in one epoch.
type agreement struct {
	own   digestWindow
	peers []*peerDigests
	// reportedIndex is the last entry whose digest the leader has been sent.
	reportedIndex  uint64
	confirmedIndex uint64
}

type peerDigests struct {
	node        group.NodeID
	window      digestWindow
	agreedIndex uint64
	// differingIndex is the first entry at which the peer was seen to differ, or 0.
	differingIndex uint64
	// confirmedShare is the moving average of whether the peer was in the confirming majority of a sampled entry.
	confirmedShare float64
}

// heldOutput waits until the entry at index is confirmed.
type heldOutput struct {
	index   uint64
	since   time.Duration
	release func()
}

// recordEntry holds the outputs of an applied entry, and compares or reports its digest.
func (p *Partition) recordEntry(entry group.Entry, applied *core.Applied) {
	if entry.Epoch != nil {
		p.discardHeldOutputs("a cold start has ended the epoch of the request")
		p.agreement = agreement{}
	}
	p.agreement.own.extend(retainedDigestCount, entry.Index, p.machine.GetOutputDigest())
	if len(p.proposals) > 0 || len(p.attemptWaiters) > 0 {
		outputs := &core.Applied{Results: slices.Clone(applied.Results), Completions: slices.Clone(applied.Completions)}
		p.holdUntilConfirmed(func() { p.answerEntry(entry, outputs) })
	} else {
		p.machine.ReleaseRecords()
	}
	if p.leader != nil {
		p.leader.holdOutputs(applied.ChangedChannels, len(entry.Data) > 0)
	} else {
		p.triggerReport()
	}
	if len(p.heldOutputs) > 0 {
		p.compareDigests()
	}
}

// holdUntilConfirmed calls release, in order, once everything applied so far is confirmed.
// On a follower it also calls it once every request that has arrived so far has timed out.
func (p *Partition) holdUntilConfirmed(release func()) {
	p.heldOutputs = append(p.heldOutputs, heldOutput{p.agreement.own.getEndIndex() - 1, p.loop.GetElapsed(), release})
}

// discardHeldOutputs forgets the fate of everything proposed.
func (p *Partition) discardHeldOutputs(reason string) {
	if len(p.heldOutputs) == 0 {
		return
	}
	for _, pending := range p.unanswered {
		p.abandon(pending, wire.Code_CODE_NOT_LEADER, reason)
	}
	p.heldOutputs, p.proposals = nil, nil
	clear(p.attemptWaiters)
}

func (p *Partition) releaseOutputs(isDue func(held *heldOutput) bool) {
	if len(p.heldOutputs) == 0 || !isDue(&p.heldOutputs[0]) {
		return
	}
	for len(p.heldOutputs) > 0 && isDue(&p.heldOutputs[0]) {
		release := p.heldOutputs[0].release
		p.heldOutputs = slices.Delete(p.heldOutputs, 0, 1)
		release()
	}
	if p.machine != nil {
		p.wakeLockWaiters()
	}
}

// reportDigests sends the leader the digests that it has not been sent.
func (p *Partition) reportDigests() {
	a, leaderNode := &p.agreement, p.status.Leader
	if p.machine != nil && leaderNode != 0 && leaderNode != p.config.NodeID && a.reportedIndex+1 < a.own.getEndIndex() {
		p.sendDigests(leaderNode, a.reportedIndex+1, false)
		a.reportedIndex = a.own.getEndIndex() - 1
	}
}

// sendDigests sends the newest digests, none of them before firstIndex. They share the writes of Raft's acknowledgements.
func (p *Partition) sendDigests(node group.NodeID, firstIndex uint64, replyRequested bool) {
	own := &p.agreement.own
	offset := max(int(max(firstIndex, own.firstIndex)-own.firstIndex), len(own.digests)-maxReportedDigests)
	p.sendPeerMessage(node, p.config.ID, &corepb.PeerMessage{ReplyRequested: replyRequested, DigestReport: &corepb.DigestReport{
		Epoch: p.machine.GetEpoch(), FirstIndex: own.firstIndex + uint64(offset), Digests: own.digests[offset:],
	}})
}

// pollDigests asks for the digests that followers send only to the leader, or that were lost.
func (p *Partition) pollDigests() {
	stepPollDigests.Record()
	for _, node := range p.status.Voters {
		if node != p.config.NodeID {
			p.sendDigests(node, 0, true)
		}
	}
}

func (p *Partition) receiveDigests(from group.NodeID, report *corepb.DigestReport, replyRequested bool) {
	if report.Epoch != p.machine.GetEpoch() || len(report.Digests) == 0 {
		return
	}
	if replyRequested {
		p.sendDigests(from, 0, false)
		if p.leader != nil {
			p.leader.selectAllFollowers()
		}
	}
	a := &p.agreement
	index := slices.IndexFunc(a.peers, func(peer *peerDigests) bool { return peer.node == from })
	if index < 0 {
		index, a.peers = len(a.peers), append(a.peers, &peerDigests{node: from})
	}
	window, lastOffset := &a.peers[index].window, len(report.Digests)-1
	if digest, found := window.getDigest(report.FirstIndex + uint64(lastOffset)); !found || digest != report.Digests[lastOffset] {
		window.extend(maxReportedDigests, report.FirstIndex, report.Digests...)
		p.compareDigests()
	}
}

// compareDigests releases what a majority agrees with, or rebuilds this replica if a majority disagrees.
func (p *Partition) compareDigests() {
	a, voters := &p.agreement, p.status.Voters
	agreedIndexes := make([]uint64, 0, 8)
	if slices.Contains(voters, p.config.NodeID) {
		agreedIndexes = append(agreedIndexes, a.own.getEndIndex()-1)
	}
	for _, peer := range a.peers {
		p.comparePeer(peer)
		if slices.Contains(voters, peer.node) {
			agreedIndexes = append(agreedIndexes, peer.agreedIndex)
		}
	}
	if majority := len(voters)/2 + 1; len(agreedIndexes) >= majority {
		slices.Sort(agreedIndexes)
		a.confirmedIndex = max(a.confirmedIndex, agreedIndexes[len(agreedIndexes)-majority])
	}
	p.releaseOutputs(func(held *heldOutput) bool { return held.index <= a.confirmedIndex })
	if p.machine != nil && a.getDisputedIndex() != 0 {
		p.armBusyTick()
		p.rebuildIfOutvoted()
	}
}

func (p *Partition) comparePeer(peer *peerDigests) {
	index, isEqual := p.agreement.own.compare(&peer.window)
	switch {
	case isEqual:
		peer.agreedIndex = max(peer.agreedIndex, index)
		if index >= peer.differingIndex {
			peer.differingIndex = 0
		}
	case index != 0 && peer.differingIndex == 0:
		peer.differingIndex = index
		p.config.Logger.Error("replicas have diverged", "partition", p.config.ID, "peer", peer.node.String(), "log_index", index)
		p.sendDigests(peer.node, 0, false)
	}
}

// getDisputedIndex returns the first entry at which a peer differs and no majority agrees with this replica, or 0.
func (a *agreement) getDisputedIndex() (index uint64) {
	for _, peer := range a.peers {
		if peer.differingIndex > a.confirmedIndex && (index == 0 || peer.differingIndex < index) {
			index = peer.differingIndex
		}
	}
	return index
}

func (p *Partition) rebuildIfOutvoted() {
	for _, candidate := range p.agreement.peers {
		index := candidate.window.getEndIndex() - 1
		expected, _ := candidate.window.getDigest(index)
		var agreeingNodes []group.NodeID
		for _, peer := range p.agreement.peers {
			digest, found := peer.window.getDigest(index)
			if found && digest == expected && peer.differingIndex != 0 && peer.differingIndex <= index && slices.Contains(p.status.Voters, peer.node) {
				agreeingNodes = append(agreeingNodes, peer.node)
			}
		}
		if len(agreeingNodes) > len(p.status.Voters)/2 {
			p.HandleDivergence(p.agreement.getDisputedIndex(), agreeingNodes)
			return
		}
	}
}

var _ group.DivergenceHandler = (*Partition)(nil)

// HandleDivergence implements group.DivergenceHandler.
func (p *Partition) HandleDivergence(index uint64, agreeingNodes []group.NodeID) {
	if p.machine == nil {
		return
	}
	slices.Sort(agreeingNodes)
	p.rebuildReplica(index, fmt.Sprintf("diverged from nodes %v", agreeingNodes))
}

func (p *Partition) rebuildReplica(index uint64, cause string) {
	stepFindDivergence.Record()
	divergence := &Divergence{Epoch: p.machine.GetEpoch(), LogIndex: index, Count: p.GetDivergence().Count + 1}
	p.divergence.Store(divergence)
	p.dropMachine()
	p.config.Replica.Rebuild(fmt.Sprintf("partition %d %s at log index %d of epoch %d",
		p.config.ID, cause, divergence.LogIndex, divergence.Epoch))
}

// tickAgreement reports whether there is work for another tick.
func (p *Partition) tickAgreement() bool {
	now := p.loop.GetElapsed()
	if p.leader == nil {
		p.releaseOutputs(func(held *heldOutput) bool { return now-held.since > requestTimeout })
	}
	if p.machine == nil {
		return false
	}
	isDisputed := p.agreement.getDisputedIndex() != 0
	if isDisputed || len(p.heldOutputs) > 0 && (p.leader == nil || now-p.heldOutputs[0].since >= busyTickInterval) {
		p.pollDigests()
	}
	return isDisputed || len(p.heldOutputs) > 0
}

// notifyDifferingPeers repeats the report that makes a diverged peer poll the others, and forgets former voters.
func (p *Partition) notifyDifferingPeers() {
	a := &p.agreement
	a.peers = slices.DeleteFunc(a.peers, func(peer *peerDigests) bool { return !slices.Contains(p.status.Voters, peer.node) })
	for _, peer := range a.peers {
		if peer.differingIndex != 0 {
			p.sendDigests(peer.node, 0, true)
		}
	}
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

// confirmedTree is the audit tree after the last confirmed entry.
type confirmedTree struct {
	size uint64
	// root is nil until the first confirmation in a term.
	root []byte
}

// holdOutputs lets the leader use the current audit tree and the messages to peers, once they are confirmed.
func (l *leader) holdOutputs(peers []group.ID, isProposal bool) {
	type sentPosition struct {
		peer     group.ID
		sequence uint64
	}
	positions := make([]sentPosition, len(peers))
	for index, peer := range peers {
		positions[index] = sentPosition{peer, l.machine.GetChannel(peer).GetSent().GetSequence()}
	}
	tree := confirmedTree{l.machine.GetTree().GetSize(), l.machine.GetTree().GetRoot()}
	entryIndex, proposeTime := l.agreement.own.getEndIndex()-1, l.loop.GetElapsed()
	if isProposal {
		if l.unconfirmedCount < len(l.proposals) {
			proposeTime = l.proposals[l.unconfirmedCount].proposeTime
		}
		l.unconfirmedCount++
	}
	l.holdUntilConfirmed(func() {
		if l.isStopped() {
			return
		}
		if isProposal {
			l.unconfirmedCount--
			l.recordConfirmation(entryIndex, l.loop.GetElapsed()-proposeTime)
		}
		l.confirmedTree = tree
		for _, position := range positions {
			l.channels.peers[position.peer].confirmedSequence = position.sequence
			l.markChannelChanged(position.peer)
		}
		if l.executor != nil {
			l.executor.Notify()
		}
		l.signForWaitingProofs()
		l.triggerPropose()
		l.updateArchive()
	})
}

// hasProposalSlot bounds the entries that await their commit, and separately those that await their confirmation.
func (l *leader) hasProposalSlot() bool {
	return len(l.proposals)-l.unconfirmedCount < maxProposalsInFlight && l.unconfirmedCount < maxUnconfirmedCount
}
