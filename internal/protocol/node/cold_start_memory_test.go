//go:build !race

package node_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/topology"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// sumLiveBytes returns the live heap whose innermost allocating function of this module is in one of packages.
func sumLiveBytes(packages ...string) (byteCount int64) {
	runtime.GC()
	runtime.GC() // The profile trails by one collection.
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, false)
	for _, record := range records[:recordCount] {
		frames := runtime.CallersFrames(record.Stack())
		frame, hasMore := frames.Next()
		for hasMore && !strings.Contains(frame.Function, "/quorate/") {
			frame, hasMore = frames.Next()
		}
		if slices.ContainsFunc(packages, func(name string) bool { return strings.Contains(frame.Function, name+".") }) {
			byteCount += record.InUseBytes()
		}
	}
	return byteCount
}

// A node that leads 1,024 partitions has a million pairs, so each byte for a pair takes 1 MiB of its budget.
func TestColdStartLeavesLittleMemoryForEachPairOfPartitions(t *testing.T) {
	const partitionCount = 40
	packages := []string{"partition/channel", "core/channels", "core/lineage"}
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	c, cluster := &archivedCluster{}, newClusterConfig()
	cluster.Placement.RootPartitionCount, cluster.PartitionReplicas, cluster.ControlReplicas = partitionCount, nil, nil
	topology.PlaceReplicas(cluster, 1, 1)
	c.startWithArchive(t, cluster)
	baseByteCount := sumLiveBytes(packages...)
	runtime.MemProfileRate = 1
	c.rebootAll(0)
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.machines[1:], func(m *machine) bool { return !m.IsReady() })
	})
	pairBytes := (sumLiveBytes(packages...) - baseByteCount) / (partitionCount * (partitionCount - 1))
	t.Logf("%d bytes for each pair", pairBytes)
	require.Less(t, pairBytes, int64(650))
	knownbug.ExpectFailure(t, "many_partitions_exceed_memory", func() error {
		// The budget has this margin for memory that it cannot reclaim.
		const maxPartitionCount, marginBytes = 1024, 320 << 20
		if byteCount := pairBytes * maxPartitionCount * (maxPartitionCount - 1); byteCount > marginBytes {
			return fmt.Errorf("the pairs of %d partitions take %d MiB", maxPartitionCount, byteCount>>20)
		}
		return nil
	})
	runtime.KeepAlive(c)
}
