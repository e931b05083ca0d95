package clockguard_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
)

const (
	bootUnixNanos = 1_800_000_000 * int64(time.Second)
	threeDays     = 72 * time.Hour
)

type testNode struct {
	*clockguard.Guard
	wallError     time.Duration
	savedBaseline int64
}

type testCluster struct {
	uptime time.Duration
	nodes  []*testNode
}

func newCluster(wallErrors ...time.Duration) *testCluster {
	cluster := &testCluster{}
	for _, wallError := range wallErrors {
		cluster.nodes = append(cluster.nodes, &testNode{wallError: wallError})
	}
	for _, node := range cluster.nodes {
		cluster.startNode(node)
	}
	return cluster
}

func newTrustedCluster(t *testing.T) *testCluster {
	cluster := newCluster(0, 0, 0, 0, 0)
	require.Equal(t, []int{0, 1, 2, 3, 4}, cluster.exchangeReadings(time.Millisecond))
	return cluster
}

func (c *testCluster) startNode(node *testNode) {
	node.Guard = clockguard.New(clockguard.Config{
		GetUnixNanos:   func() int64 { return bootUnixNanos + int64(c.uptime+node.wallError) },
		GetUptime:      func() time.Duration { return c.uptime },
		PeerCount:      len(c.nodes) - 1,
		SampleLifetime: time.Minute,
		SavedBaseline:  node.savedBaseline,
		SaveBaseline:   func(baseline int64) { node.savedBaseline = baseline },
		Logger:         slog.New(slog.DiscardHandler),
	})
}

// exchangeReadings delays every answer by delay, and returns the indexes of the trusted nodes.
func (c *testCluster) exchangeReadings(delay time.Duration) []int {
	askedAt := c.uptime
	var readings []clockguard.Reading
	for _, node := range c.nodes {
		readings = append(readings, node.GetReading())
	}
	c.uptime += delay
	for index, node := range c.nodes {
		for peerIndex, reading := range readings {
			if peerIndex != index {
				node.RecordReading(group.NodeID(peerIndex+1), askedAt, reading)
			}
		}
		node.Evaluate()
	}
	return c.listTrusted()
}

func (c *testCluster) listTrusted() (indexes []int) {
	for index, node := range c.nodes {
		if node.IsTrusted() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *testCluster) setAllWallErrors(wallError time.Duration) {
	for _, node := range c.nodes {
		node.wallError = wallError
	}
}

func TestTrustNeedsPeersUnlessAlone(t *testing.T) {
	require.Empty(t, newCluster(0, 0, 0).listTrusted())
	require.Equal(t, []int{0}, newCluster(0).listTrusted())
}

func TestOneAgreeingPeerOfFourIsNotEnough(t *testing.T) {
	cluster := newCluster(threeDays, threeDays, 0, 0, 0)
	cluster.nodes[0].RecordReading(2, 0, cluster.nodes[1].GetReading())
	cluster.nodes[0].Evaluate()
	require.Empty(t, cluster.listTrusted())
}

func TestMinorityWrongFromStartIsUntrustedUntilCorrected(t *testing.T) {
	cluster := newCluster(threeDays, threeDays, 0, 100*time.Millisecond, -100*time.Millisecond)
	require.Equal(t, []int{2, 3, 4}, cluster.exchangeReadings(time.Millisecond))
	require.Equal(t, clockguard.StateDisagreeing, cluster.nodes[0].GetState())
	cluster.nodes[0].wallError = 0
	require.Equal(t, []int{0, 2, 3, 4}, cluster.exchangeReadings(time.Millisecond))
}

func TestStepIsSeenBeforeAnyEvaluation(t *testing.T) {
	for _, step := range []time.Duration{threeDays, -threeDays, clockguard.MaxStep + time.Millisecond} {
		cluster := newTrustedCluster(t)
		cluster.nodes[0].wallError = step
		require.Equal(t, []int{1, 2, 3, 4}, cluster.listTrusted())
		require.Equal(t, []int{1, 2, 3, 4}, cluster.exchangeReadings(0))
		cluster.nodes[0].wallError = 0
		require.Len(t, cluster.listTrusted(), 5)
	}
}

func TestSteppedMajorityDoesNotOutvoteRightClocks(t *testing.T) {
	cluster := newTrustedCluster(t)
	for _, node := range cluster.nodes[:3] {
		node.wallError = threeDays
	}
	require.Equal(t, []int{3, 4}, cluster.exchangeReadings(time.Millisecond))
}

func TestCommonStepSurvivesRestartsUntilConfirmed(t *testing.T) {
	cluster := newTrustedCluster(t)
	cluster.setAllWallErrors(threeDays)
	require.Empty(t, cluster.exchangeReadings(time.Millisecond))

	cluster.nodes[4].savedBaseline = 0 // This machine reboots.
	for _, node := range cluster.nodes {
		cluster.startNode(node)
	}
	require.Empty(t, cluster.exchangeReadings(time.Millisecond))

	cluster.nodes[0].Confirm()
	require.Equal(t, []int{0}, cluster.listTrusted())
	cluster.nodes[1].Confirm()
	require.Len(t, cluster.exchangeReadings(time.Millisecond), 5)
}

func TestRepeatedSmallStepsAddUp(t *testing.T) {
	cluster := newTrustedCluster(t)
	cluster.setAllWallErrors(200 * time.Millisecond)
	require.Len(t, cluster.exchangeReadings(time.Millisecond), 5)
	cluster.setAllWallErrors(400 * time.Millisecond)
	require.Empty(t, cluster.exchangeReadings(time.Millisecond))
}

func TestSlowRoundTripDecidesNothing(t *testing.T) {
	require.Len(t, newTrustedCluster(t).exchangeReadings(30*time.Second), 5)
	require.Empty(t, newCluster(0, 0, 0).exchangeReadings(30*time.Second))
}

func TestDriftIsFoundByPeersAndCorrectingStepIsAccepted(t *testing.T) {
	cluster := newTrustedCluster(t)
	for range 100 {
		cluster.uptime += time.Minute
		cluster.nodes[0].wallError += 10 * time.Millisecond
		cluster.exchangeReadings(time.Millisecond)
	}
	require.Equal(t, []int{1, 2, 3, 4}, cluster.listTrusted())
	cluster.nodes[0].wallError = -100 * time.Millisecond
	require.Len(t, cluster.exchangeReadings(time.Millisecond), 5)
}

func TestConfirmationOverridesPeersUntilNextStep(t *testing.T) {
	cluster := newCluster(threeDays, 0, 0)
	cluster.exchangeReadings(time.Millisecond)
	cluster.nodes[0].Confirm()
	require.Equal(t, []int{0, 1, 2}, cluster.exchangeReadings(time.Millisecond))
	cluster.nodes[0].wallError += time.Hour
	require.Equal(t, []int{1, 2}, cluster.exchangeReadings(time.Millisecond))
}

func TestOnePeerSufficesOnlyForAClockThatWasTrustedBeforeTheRestart(t *testing.T) {
	for name, scenario := range map[string]struct {
		prepare         func(*testCluster)
		expectedIndexes []int
	}{
		"trusted":  {func(*testCluster) {}, []int{0, 1}},
		"rebooted": {func(c *testCluster) { c.nodes[0].savedBaseline, c.nodes[1].savedBaseline = 0, 0 }, nil},
		"stepped":  {func(c *testCluster) { c.nodes[0].wallError, c.nodes[1].wallError = threeDays, threeDays }, nil},
		"disagreeing": {func(c *testCluster) {
			for _, node := range c.nodes[2:] {
				node.wallError = threeDays
				node.Confirm()
			}
			require.Equal(t, []int{2, 3, 4}, c.exchangeReadings(time.Millisecond))
		}, nil},
	} {
		cluster := newTrustedCluster(t)
		scenario.prepare(cluster)
		cluster.startNode(cluster.nodes[0])
		cluster.startNode(cluster.nodes[1])
		cluster.nodes = cluster.nodes[:2]
		require.Empty(t, cluster.exchangeReadings(time.Millisecond), name)
		cluster.uptime += time.Minute
		require.Equal(t, scenario.expectedIndexes, cluster.exchangeReadings(time.Millisecond), name)
	}
}
