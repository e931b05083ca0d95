package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// The only replica moves from node 2 to node 3, which is then removed. Node 2 learns of that after the move has ended.
func TestDestinationOfACancelledMoveIsNotRemovedWhileItCanTakeTheVote(t *testing.T) {
	for _, doesMoveEnd := range []bool{true, false} {
		c := startConfiguredCluster(t, 1, &config.Cluster{
			ID: "test", Nodes: []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}}, Placement: placement.Table{RootPartitionCount: 1},
			PartitionReplicas: [][]group.NodeID{{2}}, ControlReplicas: []group.NodeID{1},
			DisableBalancing: true, DedupRetention: config.Duration(time.Hour),
		})
		getTopology := func() *wire.Topology { return c.machines[1].GetCatalog().GetWireCatalog().Topology }
		isRemoved := func() bool { return topology.FindNode(getTopology(), 3).State == wire.NodeState_NODE_STATE_REMOVED }
		setState := func(id uint32, state wire.NodeState) {
			change := &wire.NodeChange{Node: &wire.TopologyNode{Id: id, State: state}}
			c.machines[1].requireSuccess(&wire.Request{Operation: &wire.Request_ChangeNode{ChangeNode: change}})
		}
		isMoveDelayed, isCatalogDelayed := true, false
		c.isDropped = func(to group.NodeID, message network.Message) bool {
			gossip := &nodepb.Gossip{}
			isCatalog := message.Kind == network.KindGossip && gossip.UnmarshalVT(message.Payload) == nil && gossip.GetCatalogReply() != nil
			return isMoveDelayed && to == 3 && message.Kind == network.KindReplica || isCatalogDelayed && to != 1 && isCatalog
		}
		c.scheduler.RunFor(3 * time.Second)
		setState(2, wire.NodeState_NODE_STATE_DRAINING)
		c.waitUntil(func() bool { return slices.Contains(getTopology().Groups[0].Target, 3) })
		c.scheduler.RunFor(time.Second)

		isCatalogDelayed = true
		setState(3, wire.NodeState_NODE_STATE_LEAVING)
		c.scheduler.RunFor(5 * time.Second)
		require.False(t, isRemoved())
		if isMoveDelayed = !doesMoveEnd; doesMoveEnd {
			c.waitUntil(func() bool { return c.machines[1].GetLeader(0) == 3 })
		}
		isCatalogDelayed = false
		c.waitUntil(isRemoved)
		c.machines[3].killProcess()
		c.waitUntil(func() bool { return c.machines[1].GetLeader(0) == 1 && topology.CountReplicas(getTopology(), 2) == 0 })
	}
}
