package snapshot

// The receiver of a snapshot needs the log that follows it, from whichever replica leads by then. So the
// leader's heartbeats name that index, and every replica retains its log.

import (
	"math"

	"go.etcd.io/raft/v3"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// DefaultMaxRetainedBytes is the usual value of Config.MaxRetainedBytes.
const DefaultMaxRetainedBytes = 2 << 30

// Retention keeps a member's log for the receivers of snapshots. It outlasts an election.
type Retention struct {
	Config *Config
	// idleTicks have passed since the log was last retained, or since the membership began.
	idleTicks   int
	isRetaining bool
}

// ObserveIndex takes a leader's Sender.GetRetainedIndex. It applies the leader's bound again, since
// a new leader cannot abandon its predecessor's upload.
func (r *Retention) ObserveIndex(index, receivedBytes uint64) {
	if index == 0 {
		return
	}
	log := r.Config.Log
	firstIndex, _ := log.FirstIndex() // Never fails.
	if index+1 < firstIndex || log.GetRetainedBytes(index) > r.Config.MaxRetainedBytes+receivedBytes {
		log.RetainEntriesAfter(0)
		return
	}
	log.RetainEntriesAfter(index)
	r.Config.State.ReleaseTransferMarks(index)
	r.idleTicks, r.isRetaining = 0, true
}

// Tick releases the log and the transfer marks if no leader has named an index for transferTimeoutTicks.
func (r *Retention) Tick() {
	if r.idleTicks++; r.idleTicks%transferTimeoutTicks != 0 {
		return
	}
	if r.Config.State.ReleaseTransferMarks(math.MaxUint64); r.isRetaining {
		r.Config.Log.RetainEntriesAfter(0)
		r.isRetaining = false
	}
}

// ReleaseLog keeps only the log that a resumed transfer needs, as a start does. It also begins a membership, whose Tick releases the rest.
func (r *Retention) ReleaseLog() {
	index := r.Config.State.GetOldestTransferIndex()
	r.Config.Log.RetainEntriesAfter(index)
	r.isRetaining = index != 0
}

// GetRetainedIndex returns the lowest index after which the receiver of a snapshot
// needs the log, or 0, and the most bytes that a receiver has acknowledged.
func (s *Sender) GetRetainedIndex() (index, receivedBytes uint64) {
	for _, peer := range s.peers {
		if peer.retainedIndex != 0 && (index == 0 || peer.retainedIndex < index) {
			index = peer.retainedIndex
		}
		receivedBytes = max(receivedBytes, peer.receivedBytes)
	}
	return index, receivedBytes
}

// ObserveDownload takes the Receiver.GetInheritedDownload of each response from node.
func (s *Sender) ObserveDownload(node group.NodeID, index, receivedBytes uint64) {
	if peer := s.getPeer(node); peer != nil && peer.upload == nil {
		if peer.isDownloading = index != 0; peer.isDownloading {
			peer.retainedIndex, peer.receivedBytes, peer.idleTicks = index, receivedBytes, 0
		}
	}
}

// tickRetention ends the retention once peer has caught up, has stopped catching up, or exceeds the bound.
func (s *Sender) tickRetention(peer *peer) {
	if peer.retainedIndex == 0 {
		return
	}
	if peer.idleTicks++; peer.upload == nil && !peer.isDownloading {
		matchIndex, hasCaughtUp := s.leader.GetMatchIndex(peer.node)
		if hasCaughtUp {
			peer.endRetention()
			return
		}
		if matchIndex > peer.retainedIndex {
			peer.retainedIndex, peer.idleTicks = matchIndex, 0
		}
	}
	retainedBytes := s.config.Log.GetRetainedBytes(peer.retainedIndex)
	switch maxBytes := s.config.MaxRetainedBytes + peer.receivedBytes; {
	case peer.upload == nil && peer.idleTicks > transferTimeoutTicks:
		peer.endRetention()
	case retainedBytes > maxBytes && !peer.isDownloading:
		s.config.Logger.Warn("snapshot is abandoned, because the log grows faster than its receiver catches up",
			"receiver", peer.node.String(), "retained_bytes", retainedBytes, "max_bytes", maxBytes)
		s.releasedIndex = max(s.releasedIndex, peer.retainedIndex, peer.upload.getIndex())
		s.finishUpload(peer, raft.SnapshotFailure)
		peer.endRetention()
	case peer.permit != nil:
		peer.permit.idleTicks.Store(int64(peer.idleTicks))
	}
}

// endRetention requires that p has no upload.
func (p *peer) endRetention() {
	p.permit.ReleasePermit()
	*p = peer{node: p.node}
}
