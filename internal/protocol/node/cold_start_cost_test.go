//go:build !race

package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/protocol/topology"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// countColdStartBytes returns the bytes that partitions send each other from a power loss until every node is ready.
func countColdStartBytes(t *testing.T, partitionCount int) (byteCount int) {
	cluster := newClusterConfig()
	cluster.Placement.RootPartitionCount, cluster.PartitionReplicas, cluster.ControlReplicas = partitionCount, nil, nil
	topology.PlaceReplicas(cluster, 3, 3)
	c := startConfiguredCluster(t, 1, cluster)
	c.observeMessage = func(_, _ group.NodeID, message network.Message) {
		if message.Kind == network.KindPartition {
			byteCount += len(message.Payload)
		}
	}
	c.rebootAll(0)
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.machines[1:], func(m *machine) bool { return !m.IsReady() })
	})
	return byteCount
}

func TestColdStartTrafficFollowsThePartitionCount(t *testing.T) {
	const partitionCount, factor = 8, 8
	baseByteCount, byteCount := countColdStartBytes(t, partitionCount), countColdStartBytes(t, factor*partitionCount)
	t.Logf("%d bytes with %d partitions, %d with %d", baseByteCount, partitionCount, byteCount, factor*partitionCount)
	knownbug.ExpectFailure(t, "cold_start_compares_all_pairs", func() error {
		if byteCount > 2*factor*baseByteCount {
			return fmt.Errorf("%d times as many partitions sent %d times as many bytes", factor, byteCount/baseByteCount)
		}
		return nil
	})
}
