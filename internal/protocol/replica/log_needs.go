package replica

// A member that is absent needs the log from whichever replica leads at its return. So the leader's heartbeats name
// the lowest index that a member has reached, and every replica keeps what follows it. Only speed depends on that.

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// logNeeds outlasts an election.
type logNeeds struct {
	// index is the last one that a leader has named, or 0.
	index uint64
	// peerIndexes has the last index that each machine has acknowledged to this replica as the leader
	// of term. The others may be as far behind as inheritedIndex.
	peerIndexes          map[group.NodeID]uint64
	term, inheritedIndex uint64
}

func (n *logNeeds) setIndex(index uint64, log *storage.Log) {
	n.index = index
	log.SetNeededIndex(index)
}

// getLeaderIndex is valid before the term's first tick too, when a read causes a heartbeat.
func (n *logNeeds) getLeaderIndex(m *member, log *storage.Log) uint64 {
	if n.term != m.term {
		n.tickLeader(m, log)
	}
	return n.index
}

// tickLeader omits the members that need a snapshot in any case. It includes a machine
// that only the target names: a lost zone's replica leaves the configuration, and returns with its log.
func (n *logNeeds) tickLeader(m *member, log *storage.Log) {
	firstIndex, _ := log.FirstIndex() // Never fails.
	if n.term != m.term {
		n.term, n.inheritedIndex, n.peerIndexes = m.term, cmp.Or(n.index, firstIndex-1), map[group.NodeID]uint64{}
	}
	lowestIndex := m.commitIndex
	for _, peer := range m.leadership.peers {
		if matchIndex := getMatchIndex(m.node, peer.raftID); matchIndex != 0 {
			n.peerIndexes[peer.node] = matchIndex
		}
		if index := cmp.Or(n.peerIndexes[peer.node], n.inheritedIndex); index+1 >= firstIndex && !m.leadership.sender.NeedsSnapshot(peer.node) {
			lowestIndex = min(lowestIndex, index)
		}
	}
	n.setIndex(lowestIndex, log)
}
