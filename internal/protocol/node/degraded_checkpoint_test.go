package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

func TestGroupsThatAreDegradedTogetherWriteTheirCheckpointsInTurn(t *testing.T) {
	t.Parallel()
	const partitionCount = 20
	cluster := newClusterConfig()
	cluster.ProtocolVersion, cluster.Placement.RootPartitionCount = newRegionConfig().ProtocolVersion, partitionCount
	cluster.Nodes = []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	cluster.PartitionReplicas, cluster.ControlReplicas = nil, nil
	topology.PlaceReplicas(cluster, 3, 3)
	c := startConfiguredCluster(t, 1, cluster)
	c.scheduler.RunFor(time.Second)
	isBegun, countsByTick := map[group.ID]bool{}, map[time.Duration]int{}
	c.observeMessage = func(_, _ group.NodeID, message network.Message) {
		envelope := &replicapb.Envelope{}
		if message.Kind == network.KindReplica && envelope.UnmarshalVT(message.Payload) == nil &&
			envelope.DigestReport.GetHashComparison().GetKeepsState() && !isBegun[message.Group] {
			isBegun[message.Group] = true
			countsByTick[c.scheduler.GetElapsed()/health.TickPeriod]++
		}
	}
	c.machines[3].killProcess()
	c.scheduler.RunFor(5 * time.Second)
	require.Len(t, isBegun, partitionCount+1)
	for _, count := range countsByTick {
		require.LessOrEqual(t, count, 3)
	}
}
