package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

func TestLeaderTableKeepsTheHighestTerm(t *testing.T) {
	g, empty := &Gossiper{}, wire.NewLeaderTable(2)
	g.leaderTable.Store(empty)
	g.publishClaims(2, []*nodepb.LeaderClaim{{Group: 1, Term: 5}, {Group: uint32(group.ControlID), Term: 5}})
	<-empty.Replaced
	g.publishClaims(3, []*nodepb.LeaderClaim{{Group: 1, Term: 4}})
	require.Equal(t, []*wire.LeaderNotice{{Partition: 1, LeaderNode: 2, Term: 5}}, g.leaderTable.Load().ListChanges(empty))
}
