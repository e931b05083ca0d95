package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

func TestCheckpointThatAReplicaHasMissedIsRepeatedSoon(t *testing.T) {
	c := startCluster(t, 3)
	c.RunFor(time.Second)
	// The follower has passed the first checkpoint's position before it learns of it.
	droppedCount := 0
	c.dropMessage = func(_, to group.NodeID, envelope *replicapb.Envelope) bool {
		if to != 2 || envelope.DigestReport == nil || droppedCount == 4 {
			return false
		}
		droppedCount++
		return true
	}
	c.machines[2].killProcess()
	c.RunFor(4 * time.Second)
	require.Equal(t, 4, droppedCount)
	for _, m := range c.machines[:2] {
		confirmed, _ := m.replica.config.State.GetConfirmedCheckpoint()
		require.NotZero(t, confirmed.Position.Index, "machine %v", m.id)
	}
}
