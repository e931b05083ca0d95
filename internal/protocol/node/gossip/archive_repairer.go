package gossip

// The control group's leader repairs the archive's locations. If another node reaches more of them, that one does too,
// since the leader could neither complete a location that it lacks nor let it join. A second repairer only repeats work.

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// maxAccessScoreAge spans several rounds of clock replies from all neighbors.
const maxAccessScoreAge = 10 * time.Second

// AccessScores says how much of the archive each node can use. A greater score is more, and 0 is unknown.
// It is safe for concurrent use, and a nil one records nothing.
type AccessScores struct {
	mutex    sync.Mutex
	ownScore uint32
	peers    map[group.NodeID]peerScore
}

type peerScore struct {
	score  uint32
	uptime time.Duration
}

// SetOwnScore sets what this node's clock replies carry.
func (s *AccessScores) SetOwnScore(score uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ownScore = score
}

func (s *AccessScores) getOwnScore() uint32 {
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ownScore
}

func (s *AccessScores) recordPeerScore(id group.NodeID, score uint32, uptime time.Duration) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers == nil {
		s.peers = map[group.NodeID]peerScore{}
	}
	s.peers[id] = peerScore{score, uptime}
}

// IsRepairer reports whether self is the leader or, with a greater score than the leader's, the first node with the greatest.
func (s *AccessScores) IsRepairer(self, leader group.NodeID, uptime time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, peer := range s.peers {
		if uptime-peer.uptime > maxAccessScoreAge {
			delete(s.peers, id)
		} else if peer.score > s.ownScore || peer.score == s.ownScore && id < self {
			return self == leader
		}
	}
	leaderScore := s.peers[leader].score
	return self == leader || leaderScore > 0 && leaderScore < s.ownScore
}
