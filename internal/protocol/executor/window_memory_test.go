package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowsOfANodeShareOneBudget(t *testing.T) {
	const partitionCount, intentCount, bodyBytes = 32, 100, 200 << 10
	c := newTestCluster(t, 1, 1, nil)
	node := c.nodes[0]
	countLoadedBytes := func() (byteCount int) {
		for _, p := range c.partitions {
			byteCount += p.leader.view.scannedCount * bodyBytes
		}
		return byteCount
	}
	node.isGatewayUnreachable = true
	for range partitionCount {
		p := c.addPartition(intentCount)
		p.largeIntentCount = intentCount
		p.electLeader(node)
	}
	c.RunFor(2 * time.Second)
	require.Greater(t, countLoadedBytes(), 32<<20)
	require.Less(t, countLoadedBytes(), 200<<20)

	node.isGatewayUnreachable = false
	c.drainAndVerify(5 * time.Minute)
}
