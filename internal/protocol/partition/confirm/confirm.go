// Package confirm decides when an entry's outputs may leave a partition. Raft makes
// replicas agree on their inputs; this package compares their output digests.
//
// An entry is released once it has committed and a majority has this replica's digest.
// A replica is outvoted once a majority has another digest at a committed entry.
// A Tracker does no I/O: it takes events, and its caller asks what follows from them.
package confirm

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	// retainedDigestCount bounds how far behind a replica may be and still be compared.
	retainedDigestCount = 1024
	maxReportedDigests  = 256
)

// Tracker is valid for one replica's state in one epoch.
type Tracker struct {
	self   group.NodeID
	voters []group.NodeID
	// committed holds this replica's digests up to its commit index, and uncommitted those after it.
	committed   digestWindow
	uncommitted []uint64
	peers       []*peer
	// confirmedIndex may exceed the commit index, but not the last executed entry.
	confirmedIndex uint64
}

type peer struct {
	node group.NodeID
	// reported holds digests of committed entries only, so one index has one content.
	reported    digestWindow
	agreedIndex uint64
	// differingIndex is the first committed entry at which the peer was seen to differ, or 0.
	differingIndex uint64
	// suspectIndex is an entry at which its acknowledgement differed and that it has not reported yet, or 0.
	suspectIndex uint64
}

// Difference is the first committed entry at which Node was seen to have another digest.
type Difference struct {
	Node  group.NodeID
	Index uint64
}

// NewTracker begins with the digest at the committed index.
func NewTracker(self group.NodeID, voters []group.NodeID, index, digest uint64) *Tracker {
	t := &Tracker{self: self, voters: voters}
	t.committed.extend(retainedDigestCount, index, digest)
	return t
}

// SetVoters also forgets the former voters.
func (t *Tracker) SetVoters(voters []group.NodeID) {
	if t.voters = voters; len(voters) > 0 {
		t.peers = slices.DeleteFunc(t.peers, func(p *peer) bool { return !slices.Contains(voters, p.node) })
	}
}

func (t *Tracker) getCommittedIndex() uint64 { return t.committed.getEndIndex() - 1 }

// RecordExecution takes the digest after the next entry.
func (t *Tracker) RecordExecution(digest uint64) { t.uncommitted = append(t.uncommitted, digest) }

// RecordCommit commits the oldest uncommitted entry.
func (t *Tracker) RecordCommit() {
	t.committed.extend(retainedDigestCount, t.committed.getEndIndex(), t.uncommitted[0])
	t.uncommitted = slices.Delete(t.uncommitted, 0, 1)
}

// RollBack forgets the uncommitted entries, and every agreement about them.
func (t *Tracker) RollBack() {
	index := t.getCommittedIndex()
	t.uncommitted, t.confirmedIndex = nil, min(t.confirmedIndex, index)
	for _, p := range t.peers {
		p.agreedIndex, p.suspectIndex = min(p.agreedIndex, index), 0
	}
}

func (t *Tracker) findPeer(node group.NodeID) *peer {
	index := slices.IndexFunc(t.peers, func(p *peer) bool { return p.node == node })
	if index < 0 {
		index, t.peers = len(t.peers), append(t.peers, &peer{node: node})
	}
	return t.peers[index]
}

// RecordAcknowledgement takes a follower's digest. The caller must lead the term in which
// the follower executed that entry, so that both have the same entry at its index.
func (t *Tracker) RecordAcknowledgement(acknowledged group.FollowerDigest) {
	own, found := t.committed.getDigest(acknowledged.Index)
	if offset := acknowledged.Index - t.committed.getEndIndex(); offset < uint64(len(t.uncommitted)) {
		own, found = t.uncommitted[offset], true
	}
	switch p := t.findPeer(acknowledged.Node); {
	case found && own == acknowledged.Digest:
		p.agreedIndex = max(p.agreedIndex, acknowledged.Index)
	case found && p.suspectIndex == 0 && p.differingIndex == 0:
		p.suspectIndex = acknowledged.Index
	}
}

// RecordReport takes a peer's digests of consecutive committed entries.
func (t *Tracker) RecordReport(node group.NodeID, firstIndex uint64, digests []uint64) {
	p, lastOffset := t.findPeer(node), len(digests)-1
	lastIndex := firstIndex + uint64(lastOffset)
	if digest, found := p.reported.getDigest(lastIndex); !found || digest != digests[lastOffset] {
		p.reported.extend(maxReportedDigests, firstIndex, digests...)
	}
	if lastIndex >= p.suspectIndex {
		p.suspectIndex = 0
	}
}

// BuildReport returns the newest digests of committed entries: at least one, and no other before firstIndex.
func (t *Tracker) BuildReport(firstIndex uint64) (uint64, []uint64) {
	own := &t.committed
	firstIndex = min(max(firstIndex, own.firstIndex), t.getCommittedIndex())
	offset := max(int(firstIndex-own.firstIndex), len(own.digests)-maxReportedDigests)
	return own.firstIndex + uint64(offset), own.digests[offset:]
}

// Compare follows the events. It returns the last released entry, and the differences that it has newly found.
func (t *Tracker) Compare() (releasedIndex uint64, found []Difference) {
	agreedIndexes := make([]uint64, 0, 8)
	if slices.Contains(t.voters, t.self) {
		agreedIndexes = append(agreedIndexes, t.getCommittedIndex()+uint64(len(t.uncommitted)))
	}
	for _, p := range t.peers {
		if p.compareReport(&t.committed) {
			found = append(found, Difference{p.node, p.differingIndex})
		}
		if slices.Contains(t.voters, p.node) {
			agreedIndexes = append(agreedIndexes, p.agreedIndex)
		}
	}
	if majority := len(t.voters)/2 + 1; len(agreedIndexes) >= majority {
		slices.Sort(agreedIndexes)
		t.confirmedIndex = max(t.confirmedIndex, agreedIndexes[len(agreedIndexes)-majority])
	}
	return min(t.confirmedIndex, t.getCommittedIndex()), found
}

// compareReport reports whether the peer has begun to differ.
func (p *peer) compareReport(own *digestWindow) bool {
	index, isEqual := own.compare(&p.reported)
	switch {
	case isEqual:
		p.agreedIndex = max(p.agreedIndex, index)
	case index != 0 && p.differingIndex == 0 && index > p.agreedIndex:
		p.differingIndex = index
		return true
	}
	if p.agreedIndex >= p.differingIndex {
		p.differingIndex = 0
	}
	return false
}

// GetAgreedIndex returns the last entry at which node is known to have this replica's digest.
func (t *Tracker) GetAgreedIndex(node group.NodeID) uint64 { return t.findPeer(node).agreedIndex }

// GetDisputedIndex returns the first entry at which a peer differs and no majority agrees with this replica, or 0.
func (t *Tracker) GetDisputedIndex() (index uint64) {
	for _, p := range t.peers {
		if p.differingIndex > t.confirmedIndex && (index == 0 || p.differingIndex < index) {
			index = p.differingIndex
		}
	}
	return index
}

// ListSuspects returns the peers whose acknowledgement differed. Only their report can show a Difference.
func (t *Tracker) ListSuspects() []group.NodeID {
	return t.listPeers(func(p *peer) bool { return p.suspectIndex != 0 })
}

// ListDifferingPeers returns the peers with a Difference.
func (t *Tracker) ListDifferingPeers() []group.NodeID {
	return t.listPeers(func(p *peer) bool { return p.differingIndex != 0 })
}

func (t *Tracker) listPeers(isListed func(*peer) bool) (nodes []group.NodeID) {
	for _, p := range t.peers {
		if isListed(p) {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// FindOutvotingMajority returns the voters that agree on a digest other than this replica's, or nil if they are no majority.
func (t *Tracker) FindOutvotingMajority() []group.NodeID {
	for _, candidate := range t.peers {
		index := candidate.reported.getEndIndex() - 1
		expected, _ := candidate.reported.getDigest(index)
		nodes := t.listPeers(func(p *peer) bool {
			digest, found := p.reported.getDigest(index)
			return found && digest == expected && p.differingIndex != 0 && p.differingIndex <= index && slices.Contains(t.voters, p.node)
		})
		if len(nodes) > len(t.voters)/2 {
			return nodes
		}
	}
	return nil
}
