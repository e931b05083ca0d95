package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionsOfAFailedLeaderGoToAllOtherNodes(t *testing.T) {
	const partitionCount = 64
	c, pairCounts := newTestCluster(t, 5, partitionCount), map[[2]uint32]int{}
	for _, placement := range c.Groups[:partitionCount] {
		pairCounts[[2]uint32(placement.Target)]++
	}
	for pair, count := range pairCounts {
		require.LessOrEqual(t, count, 4, "partitions that node %d takes from node %d", pair[1], pair[0])
	}
}
