package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestEitherNodeOfAZoneOfTwoIsReplacedOnceItIsDead(t *testing.T) {
	checkReplacement := func(id uint32) error {
		c := newTestCluster(t, 6, 8)
		c.zones = NewZoneHistory(testDeadRounds)
		c.liveness[id] = Dead
		if _, last := c.planRounds(2 * testDeadRounds); CountReplicas(c.Topology, id) > 0 {
			return fmt.Errorf("the dead node %d has %d replicas, and the lost zones are %q", id, CountReplicas(c.Topology, id), last.LostZones)
		}
		return nil
	}
	// These nodes form one zone, and have 8 and 7 replicas.
	const largerNode, smallerNode = 3, 4
	require.NoError(t, checkReplacement(smallerNode))
	knownbug.ExpectFailure(t, "dead_node_loses_its_zone", func() error { return checkReplacement(largerNode) })
}
