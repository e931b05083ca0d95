package node_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// archivedCluster has an archive that accepts segments, and stores nothing.
type archivedCluster struct {
	*testCluster
	isFailing    func(group.NodeID) bool
	keepsMarkers bool
	signingKeys  *audittest.Keys
	// addedLatency lengthens each task of the archive.
	addedLatency time.Duration
	isUnreadable bool
	// archivedPartitionCount follows the greatest ID of a partition that has written a segment.
	archivedPartitionCount int
}

type archiveClient struct {
	checkpoint.ArchiveClient
	cluster *archivedCluster
	nodeID  group.NodeID
}

func (a archiveClient) WriteSegment(_ context.Context, segment *auditlog.Segment, _ *config.Cluster) error {
	if isFailing := a.cluster.isFailing; isFailing != nil && isFailing(a.nodeID) {
		return errors.New("outage")
	}
	a.cluster.archivedPartitionCount = max(a.cluster.archivedPartitionCount, int(segment.Partition)+1)
	return nil
}

func (a archiveClient) CompareEnd(context.Context, ledger.End, *config.Cluster) (ledger.Comparison, error) {
	return ledger.Comparison{}, a.getReadError()
}

func (c *archivedCluster) startWithArchive(t *testing.T, cluster *config.Cluster) {
	cluster.ProtocolVersion = cmp.Or(cluster.ProtocolVersion, version.Supported.Newest)
	c.testCluster = &testCluster{t: t, scheduler: simloop.NewScheduler(1), config: cluster, hasRestartMarkers: c.keepsMarkers, keys: c.signingKeys}
	c.newArchive = func(m *machine) *checkpoint.Archive {
		return &checkpoint.Archive{
			Client: archiveClient{cluster: c, nodeID: m.id}, LocalLeafCount: 1000, MaxBacklogBytes: 1 << 30,
			RunTask: func(_ time.Duration, task func(context.Context)) {
				c.scheduler.Schedule(time.Millisecond+c.addedLatency, func() { task(t.Context()) })
			},
		}
	}
	// A check of the lease has about a third of the requests of a segment's write.
	c.getArchiveCheckDuration = func() time.Duration { return c.addedLatency / 3 }
	c.startMachines()
}

func (c *archivedCluster) countLaggingLeaders() (count int) {
	for _, m := range c.machines[1:] {
		count += len(slices.DeleteFunc(m.ListArchiveBacklogs(), func(backlog node.ArchiveBacklog) bool {
			return backlog.FrontierLag == 0 || !m.isConnected
		}))
	}
	return count
}

func TestFrontierReachesEveryLeaderOfALargeClusterWithLittleGossip(t *testing.T) {
	c := &archivedCluster{isFailing: func(group.NodeID) bool { return true }}
	c.startWithArchive(t, newLargeClusterConfig())
	c.scheduler.RunFor(time.Second)
	require.Equal(t, c.config.Placement.GetPartitionCount(), c.countLaggingLeaders())

	var frontierBytes, gossipBytes int
	c.observeMessage = func(_, _ group.NodeID, message network.Message) {
		if gossip := (&nodepb.Gossip{}); message.Kind == network.KindGossip && gossip.UnmarshalVT(message.Payload) == nil {
			frontierBytes += len(gossip.GetHeartbeat().GetArchivedPositions())
			gossipBytes += len(message.Payload)
		}
	}
	var lastWriteTime time.Duration
	c.isFailing = func(group.NodeID) bool {
		lastWriteTime = c.scheduler.GetElapsed()
		return false
	}
	for deadline := c.scheduler.GetElapsed() + simulatedTimeout; c.countLaggingLeaders() > 0; c.scheduler.RunFor(10 * time.Millisecond) {
		require.Less(t, c.scheduler.GetElapsed(), deadline)
	}
	t.Logf("stable %s after the last segment; the frontier took %d of %d bytes", c.scheduler.GetElapsed()-lastWriteTime, frontierBytes, gossipBytes)
	require.Less(t, frontierBytes, gossipBytes/5)
}

func TestRestartedNodeLearnsThePositionsOfIdlePartitions(t *testing.T) {
	c := &archivedCluster{}
	c.startWithArchive(t, newClusterConfig())
	c.deployModule()
	c.scheduler.RunFor(10 * time.Second)
	// Partition 1 loses its majority, so its position no longer changes. Node 1 has no replica of it.
	c.machines[4].killProcess()
	c.isDropped = func(_ group.NodeID, message network.Message) bool {
		return message.Kind == network.KindReplica && message.Group == 1
	}
	c.scheduler.RunFor(10 * time.Second)
	restarted := c.machines[1]
	restarted.killProcess()
	restarted.startProcess()
	c.waitUntil(func() bool { return restarted.GetLeader(0) == 1 })
	restarted.requireSuccess(c.newCommand())
	c.scheduler.RunFor(10 * time.Second)
	require.Less(t, restarted.ListArchiveBacklogs()[0].FrontierLag, 3*time.Second)
}

func TestLeaderHandsOverOnlyIfAnotherReplicaReachesTheArchive(t *testing.T) {
	c := &archivedCluster{}
	c.startWithArchive(t, newClusterConfig())
	c.deployModule()
	for _, m := range c.machines[1:4] {
		m.killProcess()
		m.archiveLeaseExpiry = 1
		m.startProcess()
		c.scheduler.RunFor(10 * time.Second)
	}
	requireLeader := func(duration time.Duration, expected group.NodeID) {
		t.Helper()
		require.False(t, c.scheduler.RunUntil(duration, func() bool { return c.machines[3].GetLeader(0) != expected }))
	}
	renewLease := func() {
		c.machines[2].archiveLeaseExpiry = c.machines[2].process.GetElapsed() + config.ArchiveLeaseDuration
	}

	renewLease()
	c.isFailing = func(group.NodeID) bool { return true }
	c.machines[1].requireSuccess(c.newCommand())
	requireLeader(time.Minute, 1)

	renewLease()
	c.isFailing = func(id group.NodeID) bool { return id == 1 }
	c.scheduler.RunFor(time.Second)
	requireLeader(time.Minute, 2)
	require.Zero(t, c.machines[2].ListArchiveBacklogs()[0].Lag)

	c.isFailing = nil
	c.waitUntil(func() bool { return c.machines[3].GetLeader(0) == 1 })
}

func TestArchiveThatIsEquallySlowForAllNodesMovesNoLeader(t *testing.T) {
	checkLeader := func(addedLatency time.Duration) error {
		c := &archivedCluster{}
		c.startWithArchive(t, newClusterConfig())
		c.deployModule()
		c.scheduler.RunFor(10 * time.Second)
		c.addedLatency = addedLatency
		for index := range 2 {
			c.machines[1].requireSuccess(c.newCommand())
			// The leaders' first writes may show the latency.
			if c.scheduler.RunUntil(20*time.Second, func() bool { return index == 1 && c.machines[3].GetLeader(0) != 1 }) {
				return fmt.Errorf("the leader has moved, although the writes of all nodes take %v", addedLatency)
			}
		}
		return nil
	}
	require.NoError(t, checkLeader(checkpoint.StallTimeout/2))
	require.NoError(t, checkLeader(checkpoint.StallTimeout+2*time.Second))
}

func TestLeaderThatLosesASlowArchiveHandsOver(t *testing.T) {
	c := &archivedCluster{}
	c.startWithArchive(t, newClusterConfig())
	c.deployModule()
	c.scheduler.RunFor(10 * time.Second)
	c.addedLatency, c.isFailing = checkpoint.StallTimeout+2*time.Second, func(id group.NodeID) bool { return id == 1 }
	c.machines[1].requireSuccess(c.newCommand())
	require.True(t, c.scheduler.RunUntil(5*c.addedLatency, func() bool { return c.machines[3].GetLeader(0) > 1 }))
}

func TestRestartOfAllNodesKeepsThePositionOfAPartitionWithoutReplicas(t *testing.T) {
	for _, isGraceful := range []bool{true, false} {
		c, cluster := &archivedCluster{keepsMarkers: true}, newClusterConfig()
		cluster.PartitionReplicas[1] = []group.NodeID{4}
		c.startWithArchive(t, cluster)
		c.deployModule()
		c.scheduler.RunFor(3 * time.Second)
		for _, m := range c.machines[1:] {
			if isGraceful {
				m.HandOver(func() {})
			}
		}
		c.scheduler.RunFor(map[bool]time.Duration{true: 100 * time.Millisecond, false: 20 * time.Second}[isGraceful])
		c.submitAfterRestartWithoutNode4()
		require.Zero(t, c.countLaggingLeaders(), "graceful: %t", isGraceful)
	}
}

// runCommandsAt submits commandsPerSecond to the homes for duration, and returns the greatest lag of a frontier.
func (c *archivedCluster) runCommandsAt(commandsPerSecond int, homes []string, duration time.Duration) (maxLag time.Duration) {
	for index := range commandsPerSecond * int(duration.Seconds()) {
		request := c.newCommand()
		request.GetCommand().Home = homes[index%len(homes)]
		c.machines[1].Handle(request, func(*wire.Response) {})
		if c.scheduler.RunFor(time.Second / time.Duration(commandsPerSecond)); index%(commandsPerSecond/10) == 0 {
			for _, backlog := range c.machines[1].ListArchiveBacklogs() {
				maxLag = max(maxLag, backlog.FrontierLag)
			}
		}
	}
	return maxLag
}

// startManyPartitions returns a cluster of three nodes, and a home on each partition.
func startManyPartitions(t *testing.T, partitionCount, replicaCount int) (*archivedCluster, []string) {
	cluster := &config.Cluster{
		ID: "test", Placement: placement.Table{RootPartitionCount: partitionCount}, DedupRetention: config.Duration(time.Hour),
		Nodes: []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}},
	}
	topology.PlaceReplicas(cluster, replicaCount, replicaCount)
	c := &archivedCluster{}
	c.startWithArchive(t, cluster)
	c.deployModule()
	homes := make([]string, partitionCount)
	for index := 0; slices.Contains(homes, ""); index++ {
		home := fmt.Sprint("account:", index)
		homes[cluster.Placement.GetPartition(home)] = home
	}
	return c, homes
}

// A new leader's first sample names recent entries of other partitions, although its intents have waited already.
func TestNoPartitionDefersItsSegmentAfterAChangeOfLeader(t *testing.T) {
	t.Parallel()
	c, homes := startManyPartitions(t, 64, 3)
	c.runCommandsAt(140, homes, 16*time.Second)
	c.machines[2].killProcess()
	c.runCommandsAt(140, homes, 3*time.Second)
	for _, backlog := range c.machines[1].ListArchiveBacklogs() {
		require.Less(t, backlog.Lag, 3*time.Second, "partition %d", backlog.Partition)
	}
}

func TestSegmentsFollowTheLoadOfTheCluster(t *testing.T) {
	t.Parallel()
	const partitionCount = 64
	c, homes := startManyPartitions(t, partitionCount, 1)
	segmentCount := 0
	c.isFailing = func(group.NodeID) bool {
		segmentCount++
		return false
	}
	c.runCommandsAt(140, homes, 12*time.Second)
	segmentCount = 0
	require.Less(t, c.runCommandsAt(140, homes, 24*time.Second), 13*time.Second)
	require.InDelta(t, 2*partitionCount, segmentCount, partitionCount/8)

	// One partition of node 1 stays nearly idle, and must keep the pace of those that may depend on it.
	idleIndex := c.machines[1].ListArchiveBacklogs()[0].Partition
	busyHomes := slices.Delete(slices.Clone(homes), int(idleIndex), int(idleIndex)+1)
	homes = append(slices.Repeat(busyHomes, 20), homes[idleIndex])
	c.runCommandsAt(4000, homes, 5*time.Second)
	require.Less(t, c.runCommandsAt(4000, homes, 7*time.Second), 5*time.Second)
}

func (c *archivedCluster) submitAfterRestartWithoutNode4() {
	for _, m := range c.machines[1:] {
		m.killProcess()
	}
	for _, id := range []int{1, 2, 3, 5} {
		c.machines[id].startProcess()
	}
	c.scheduler.RunFor(10 * time.Second)
	c.machines[1].requireSuccess(c.newCommand())
	c.scheduler.RunFor(10 * time.Second)
}
