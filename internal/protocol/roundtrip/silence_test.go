package roundtrip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestLeaderHasFallenSilentWithItsRegionOnlyIfTheGossipHasEndedToo(t *testing.T) {
	const leader, other, contactTime, margin = 2, 3, 10 * time.Second, 100 * time.Millisecond
	for name, test := range map[string]struct {
		// These are the last gossip messages, relative to contactTime.
		leaderGossip, otherGossip time.Duration
		isOtherLeading, expected  bool
	}{
		"two lost leaders":               {-50, 50, true, true},
		"the only leader and its region": {-50, -50, false, true},
		"a busy leader":                  {200, -50, true, false},
		"another leader that is busy":    {-50, 200, true, false},
		"a node that was lost earlier":   {-50, -5000, false, false},
		"a node that is not yet due":     {-50, 50, false, false},
	} {
		table := newTestTable()
		for node, delay := range map[group.NodeID]time.Duration{leader: test.leaderGossip, other: test.otherGossip} {
			table.now = contactTime + delay*time.Millisecond
			table.fillWindow(node, 25)
		}
		if test.isOtherLeading {
			table.RecordLeaderContact(other, contactTime)
		}
		table.now = contactTime + 250*time.Millisecond
		require.Equal(t, test.expected, table.HasFallenSilentWithOther(leader, contactTime, margin), name)
	}
}
