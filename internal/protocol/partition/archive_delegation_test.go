package partition

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// replicaArchive is one replica's access to the archive.
type replicaArchive struct {
	checkpoint.ArchiveClient
	writeCount          int
	isFailing, isSilent bool
}

func (a *replicaArchive) WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	if a.isFailing {
		return errors.New("outage")
	}
	a.writeCount++
	return a.ArchiveClient.WriteSegment(ctx, segment, cluster)
}

// newDelegatingCluster returns the archives of the replicas of partition 0, the leader's first. Every segment suits a follower.
func newDelegatingCluster(t *testing.T, protocolVersion uint32) (c *gatedCluster, archives []*replicaArchive) {
	c = newGatedCluster(t, protocolVersion)
	for _, replica := range c.group.replicas {
		own, archive := &replicaArchive{ArchiveClient: c.archive.Client}, c.newNodeArchive()
		archive.Client, archive.MinDelegatedBytes, archives = own, 1, append(archives, own)
		archive.RunTask = func(timeout time.Duration, task func(context.Context)) {
			if !own.isSilent {
				c.archive.RunTask(timeout, task)
			}
		}
		replica.setArchive(archive)
		replica.archiving.ReplaceArchiver(nil)
	}
	c.group.status.CurrentNodes = c.group.status.Voters
	c.group.elect(1, true)
	c.RunFor(settleTime)
	for _, archive := range archives {
		archive.writeCount = 0
	}
	return c, archives
}

func TestFollowerWritesTheSegmentsOfItsLeaderFromProtocol4(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Third, version.Fourth} {
		c, archives := newDelegatingCluster(t, protocolVersion)
		c.commitCommand("emit:a/1:claim", "a/1")
		c.requireCallCount(1)
		require.Equal(t, protocolVersion == version.Fourth, archives[0].writeCount == 0)
		require.Equal(t, protocolVersion == version.Fourth, archives[1].writeCount > 0)
		require.False(t, c.group.getLeader().machine.GetLedger().GetArchiveState().HasBacklog())
	}
}

func TestLeaderWritesWhatItsFollowerDoesNotAndThenAsksAnother(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		c, archives := newDelegatingCluster(t, version.Supported.Newest)
		archives[1].isFailing, archives[1].isSilent = true, isSilent
		c.commitCommand("emit:a/1:first", "a/1")
		c.requireCallCount(1)
		require.Positive(t, archives[0].writeCount)
		require.False(t, c.group.getLeader().GetArchiving().IsArchiveStalled())

		c.RunFor(time.Minute)
		archives[0].writeCount = 0
		c.commitCommand("emit:a/1:second", "a/1")
		c.requireCallCount(2)
		require.Zero(t, archives[0].writeCount)
		require.Positive(t, archives[2].writeCount)
	}
}

func TestNothingIsSentWhileNeitherLeaderNorFollowerCanWrite(t *testing.T) {
	c, archives := newDelegatingCluster(t, version.Supported.Newest)
	archives[0].isFailing, archives[1].isFailing = true, true
	c.commitCommand("emit:a/1:claim", "a/1")
	c.requireCallCount(0)
	require.True(t, c.group.getLeader().GetArchiving().IsArchiveStalled())
	archives[0].isFailing = false
	c.requireCallCount(1)
}

func TestLeaderWritesAnUrgentSegmentItself(t *testing.T) {
	c, archives := newDelegatingCluster(t, version.Supported.Newest)
	leader := c.group.getLeader()
	leader.archiving.Archiver.RequestSegment(leader.machine.Summarize().Position.Index + 1)
	c.commitCommand("add:a/1:a", "a/1")
	c.RunFor(settleTime)
	require.Positive(t, archives[0].writeCount)
}

func TestLeaderAsksNoFollowerThatIsBehind(t *testing.T) {
	c, archives := newDelegatingCluster(t, version.Supported.Newest)
	leader := c.group.getLeader()
	status := leader.status
	status.CurrentNodes = []group.NodeID{1, 3}
	leader.UpdateStatus(status)
	c.group.replicas[1].isIsolated = true
	c.commitCommand("emit:a/1:claim", "a/1")
	c.requireCallCount(1)
	require.Zero(t, archives[0].writeCount)
	require.Positive(t, archives[2].writeCount)
}
