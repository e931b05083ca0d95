package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

func TestLeaderTableKeepsTheHighestTerm(t *testing.T) {
	g, empty := &gossiper{}, wire.NewLeaderTable(2)
	g.leaderTable.Store(empty)
	g.publishClaims(2, []*nodepb.LeaderClaim{{Group: 1, Term: 5}, {Group: uint32(group.ControlID), Term: 5}})
	<-empty.Replaced
	g.publishClaims(3, []*nodepb.LeaderClaim{{Group: 1, Term: 4}})
	require.Equal(t, []*wire.LeaderNotice{{Partition: 1, LeaderNode: 2, Term: 5}}, g.leaderTable.Load().ListChanges(empty))
}

func TestNodeInAMinorityHoldsNoRequest(t *testing.T) {
	f := newRouterFixture(t, 0)
	f.nodes[1].router.isInMinority.Store(true)
	f.send(newCommand())
	require.Len(t, f.responses, 1)
	f.requireAnswer(wire.Code_CODE_UNAVAILABLE)
}
