package main

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestEachCommandGetsOneReceiptAfterItsWork(t *testing.T) {
	const work = time.Millisecond
	shared, listeners := layout{Groups: 8}, make([]net.Listener, maxReplicaCount)
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		shared.Nodes = append(shared.Nodes, listeners[index].Addr().String())
	}
	ctx, cancel := context.WithCancel(t.Context())
	var nodes errgroup.Group
	for index, listener := range listeners {
		command := &nodeCommand{layout: shared, Index: index, DataDir: t.TempDir(), Work: work, Window: 2}
		nodes.Go(func() error { return command.serve(ctx, listener) })
	}
	load := &loadCommand{layout: shared, Rate: 100, Duration: time.Second, ProviderSkew: 0.99, CrossPartition: 0.5}
	single, cross, err := load.measureLatencies(ctx)
	cancel()
	require.NoError(t, nodes.Wait())
	require.NoError(t, err)
	for entryCount, latencies := range map[time.Duration][]time.Duration{1: single, 2: cross} {
		require.NotEmpty(t, latencies)
		for _, latency := range latencies {
			require.GreaterOrEqual(t, latency, entryCount*work)
		}
	}
}

func TestFirstZoneHasEveryLeaderAndNoZoneHasAMajority(t *testing.T) {
	zoned := layout{Nodes: make([]string, 15), Groups: 64, Zones: 3}
	require.NoError(t, zoned.Validate())
	leaderCounts := map[int]int{}
	for group := range zoned.Groups {
		leaderCounts[zoned.getReplica(group, 0)]++
		replicaCounts := make([]int, zoned.Zones)
		for rank := range zoned.getReplicaCount() {
			replicaCounts[zoned.getReplica(group, rank)%zoned.Zones]++
		}
		require.Equal(t, []int{2, 2, 1}, replicaCounts)
	}
	require.Equal(t, map[int]int{0: 13, 3: 13, 6: 13, 9: 13, 12: 12}, leaderCounts)
	zoned.Zones = 4
	require.ErrorContains(t, zoned.Validate(), "--zones is 4")
}
