package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// The links have no limit of bandwidth, so only the window of chunks slows the transfer.
func TestDistantReplicaCatchesUpUnderLoad(t *testing.T) {
	const timeout = 30 * time.Second
	checkWithRoundTrip := func(roundTrip time.Duration, isStateGrowing bool) error {
		c := newCluster(t, 1, 5)
		c.isStateGrowing = isStateGrowing
		startMachines(c.machines...)
		c.waitUntilHealthy()
		receiver := c.machines[4]
		c.RunFor(10 * time.Second)
		c.setRoundTrip(receiver, roundTrip)
		receiver.replaceDisk(nil)
		receiver.startProcess()
		for _, m := range c.machines {
			m.replica.snapshotConfig.MaxRetainedBytes = 32 << 10
			m.replica.snapshotConfig.ChunkBytes = proposalBytes
		}
		loop.PostEvery(c.getLeader().replica.config.ApplyLoop, 5*time.Millisecond, c.getLeader().application.generateLoad)
		lastIndex := c.history.lastIndex
		if !c.RunUntil(timeout, func() bool { return receiver.application.applied.Index >= lastIndex }) {
			return fmt.Errorf("at a round trip of %v, the replica has installed no snapshot after %v", roundTrip, timeout)
		}
		return nil
	}
	for _, isStateGrowing := range []bool{false, true} {
		require.NoError(t, checkWithRoundTrip(20*time.Millisecond, isStateGrowing))
		require.NoError(t, checkWithRoundTrip(300*time.Millisecond, isStateGrowing))
	}
}
