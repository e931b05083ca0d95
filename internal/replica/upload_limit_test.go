package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

// startLaggingReplica returns a cluster whose last machine needs a snapshot, and its leader's limit.
func startLaggingReplica(t *testing.T) (*testCluster, *machine, *UploadLimit) {
	c, limit := startCluster(t, 5), &UploadLimit{}
	receiver := c.machines[4]
	receiver.killProcess()
	c.RunFor(20 * time.Second)
	c.getLeader().replica.config.UploadLimit = limit
	receiver.startProcess()
	return c, receiver, limit
}

func TestUploadWaitsForThoseOfOtherGroups(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	limit.activeCount.Add(maxActiveUploads)
	c.RunFor(10 * time.Second)
	require.False(t, receiver.getStatus().CaughtUp)
	limit.activeCount.Add(-maxActiveUploads)
	c.waitUntilHealthy()
	require.Zero(t, limit.activeCount.Load())
}

func TestUploadWithoutProgressBecomesInactive(t *testing.T) {
	c, receiver, limit := startLaggingReplica(t)
	c.dropMessage = func(_, _ group.NodeID, envelope *replicapb.Envelope) bool {
		return envelope.SnapshotChunk.GetSequence() > 0
	}
	c.waitUntil("the upload", func() bool { return limit.activeCount.Load() == 1 })
	c.RunFor((activeUploadTicks + 2) * tickPeriod)
	require.False(t, c.getLeader().replica.member.leadership.getPeer(receiver.id).upload.hasReadAll)
	require.Zero(t, limit.activeCount.Load())
}
