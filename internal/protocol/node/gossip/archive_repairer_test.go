package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestOneNodeRepairsBesideALeaderWithLessAccess(t *testing.T) {
	const leader = 2
	for _, example := range []struct {
		scores   []uint32
		expected []group.NodeID
	}{
		{[]uint32{7, 7, 7}, []group.NodeID{2}},
		{[]uint32{7, 0, 7}, []group.NodeID{2}},
		{[]uint32{7, 5, 7}, []group.NodeID{1, 2}},
		{[]uint32{6, 5, 7}, []group.NodeID{2, 3}},
	} {
		var repairers []group.NodeID
		for self := group.NodeID(1); self <= 3; self++ {
			scores := &AccessScores{}
			for index, score := range example.scores {
				if id := group.NodeID(index + 1); id == self {
					scores.SetOwnScore(score)
				} else {
					scores.recordPeerScore(id, score, 0)
				}
			}
			if scores.IsRepairer(self, leader, 0) {
				repairers = append(repairers, self)
			}
			require.Equal(t, self == leader, scores.IsRepairer(self, leader, 2*maxAccessScoreAge))
		}
		require.Equal(t, example.expected, repairers, "%v", example.scores)
	}
}
