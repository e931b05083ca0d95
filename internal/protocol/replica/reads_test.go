package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

func TestEveryReadEndsWhileTheOnlyReplicaMoves(t *testing.T) {
	for seed := range uint64(5) {
		c := startClusterWithSpares(t, seed, 1, 2)
		successor, pendingCount := c.machines[1], 0
		c.setTarget(successor.id)
		for stepCount := 0; !slices.Equal(successor.getStatus().Voters, []group.NodeID{successor.id}) || successor.getStatus().ReplacingVoter; stepCount++ {
			require.Less(t, stepCount, 100_000, "the move does not end")
			pendingCount++
			successor.replica.config.ApplyLoop.Post(func() { successor.replica.ConfirmRead(func(bool) { pendingCount-- }) })
			c.RunFor(200 * time.Microsecond)
		}
		c.RunFor(time.Second)
		require.Zero(t, pendingCount, "seed %d", seed)
	}
}
