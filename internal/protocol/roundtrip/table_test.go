package roundtrip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const testSilenceTimeout = 225 * time.Millisecond

type testTable struct {
	*Table
	now time.Duration
}

func newTestTable() *testTable {
	t := &testTable{}
	t.Table = NewTable(func() time.Duration { return t.now })
	return t
}

// fillWindow records the samples, in milliseconds, in turn.
func (t *testTable) fillWindow(node group.NodeID, samples ...time.Duration) {
	for index := range windowSampleCount {
		t.RecordSample(node, samples[index%len(samples)]*time.Millisecond)
	}
	t.Publish(func(group.NodeID) bool { return true }, testSilenceTimeout)
}

func TestEstimateIgnoresLoadAndOutagesButNotLoss(t *testing.T) {
	for name, test := range map[string]struct {
		samples  []time.Duration
		expected time.Duration
	}{
		"near and busy":   {[]time.Duration{1, 80, 200, 90}, 0},
		"distant":         {[]time.Duration{25, 30, 40, 26}, 25},
		"one stall":       {[]time.Duration{900, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25, 25}, 25},
		"lossy":           {[]time.Duration{25, 25, 25, 225}, 75},
		"after an outage": {[]time.Duration{5000, 4000, 3000, 25}, 0},
	} {
		table := newTestTable()
		table.fillWindow(2, test.samples...)
		require.Equal(t, test.expected*time.Millisecond, table.GetRoundTrip(2), name)
	}
}

func TestQuorumLeavesOutSilentVoters(t *testing.T) {
	table, voters := newTestTable(), []group.NodeID{1, 2, 3, 4, 5}
	table.fillWindow(2, 1)
	require.Nil(t, table.ListRoundTrips())
	table.fillWindow(3, 25)
	table.fillWindow(4, 25)
	table.fillWindow(5, 45)
	require.Equal(t, 25*time.Millisecond, table.GetQuorumRoundTrip(voters))
	require.Equal(t, 45*time.Millisecond, table.GetFarthestRoundTrip(voters))

	table.now += testSilenceTimeout + 1
	table.RecordContact(2)
	table.RecordContact(5)
	require.True(t, table.IsSilent(3))
	require.Equal(t, 45*time.Millisecond, table.GetQuorumRoundTrip(voters))

	table.Publish(func(node group.NodeID) bool { return node == 2 }, testSilenceTimeout)
	require.Zero(t, table.GetFarthestRoundTrip(voters))
	require.Zero(t, (*Table)(nil).GetQuorumRoundTrip(voters))
}

func TestNearPeerStaysNearThroughAnOverload(t *testing.T) {
	table := newTestTable()
	table.fillWindow(2, 1)
	table.now += nearPeriod - 1
	table.fillWindow(2, 30)
	require.False(t, table.HasDistantPeer())
	table.now++
	table.fillWindow(2, 30)
	require.Equal(t, 30*time.Millisecond, table.GetRoundTrip(2))
}

func TestSamplesAboveTheLimitCountOnceTheyKeepArriving(t *testing.T) {
	table := newTestTable()
	table.fillWindow(2, 25)
	table.fillWindow(2, 2000)
	require.Equal(t, 25*time.Millisecond, table.GetRoundTrip(2))
	table.now += maxSample + 1
	table.fillWindow(2, 2000)
	require.Equal(t, maxSample, table.GetRoundTrip(2))
}

func TestDelayExcludesTheDistanceOfTheZone(t *testing.T) {
	table := newTestTable()
	table.fillWindow(5, 25)
	table.now += delayPeriod + 1
	table.fillWindow(2, 25)
	table.fillWindow(3, 26, 36)
	table.fillWindow(4, 125)
	delays := table.ListDelays(func(group.NodeID) string { return "b" })
	require.Equal(t, map[group.NodeID]time.Duration{2: 0, 3: 5 * time.Millisecond, 4: 100 * time.Millisecond}, delays)
}
