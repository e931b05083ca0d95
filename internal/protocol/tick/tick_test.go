package tick

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// fixture is a Ticker with MaxInterval at the start of an interval. sent holds the payloads that each node has been sent.
type fixture struct {
	*simloop.Scheduler
	*Ticker
	sent map[group.NodeID]string
}

type recordingNetwork map[group.NodeID]string

func (n recordingNetwork) Send(to group.NodeID, _ network.Lane, message network.Message) bool {
	n[to] += string(message.Payload)
	return true
}

func newFixture() *fixture {
	f := &fixture{Scheduler: simloop.NewScheduler(1), sent: map[group.NodeID]string{}}
	f.Ticker = New(f.NewProcess().NewLoop("tick"), recordingNetwork(f.sent))
	f.SetLoad(Load{Period: time.Second, BusyShare: 1, ProcessCores: 1})
	return f
}

func newMessage(payload string) network.Message { return network.Message{Payload: []byte(payload)} }

func TestIntervalGrowsWithTheBusyShareThatTheProcessCanInfluence(t *testing.T) {
	for load, expected := range map[Load]time.Duration{
		{BusyShare: 0.07, ProcessCores: 0.12}: 0,
		{BusyShare: 0.1, ProcessCores: 0.2}:   0,
		{BusyShare: 0.2, ProcessCores: 0.2}:   MaxInterval / 4,
		{BusyShare: 0.45, ProcessCores: 0.9}:  MaxInterval / 2,
		{BusyShare: 1, ProcessCores: 8}:       MaxInterval,
		{BusyShare: 1, ProcessCores: 0.05}:    0,
	} {
		require.Equal(t, expected, computeInterval(load, 8), "%+v", load)
	}
}

func TestIntervalGrowsWithTheEntriesOfATick(t *testing.T) {
	f := newFixture()
	for _, step := range []struct {
		entryRate int
		expected  time.Duration
	}{{0, MaxInterval / 4}, {1600, MaxInterval / 2}, {7000, MaxInterval}, {5000, MaxInterval}, {200, MaxInterval / 4}} {
		for range step.entryRate {
			f.RecordEntry(1)
		}
		f.SetLoad(Load{Period: time.Second, BusyShare: 0.4, ProcessCores: 1})
		require.Equal(t, step.expected, f.GetInterval(), "entryRate %d", step.entryRate)
	}
}

func TestTasksOfOneIntervalRunTogetherAtItsEnd(t *testing.T) {
	f := newFixture()
	var runTimes []time.Duration
	for _, postMillis := range []time.Duration{1, 2, 9, 11, 35} {
		f.Schedule(postMillis*time.Millisecond, func() {
			f.PostAtTick(f.loop, func() { runTimes = append(runTimes, f.GetElapsed()/time.Millisecond) })
		})
	}
	f.RunFor(time.Second)
	require.Equal(t, []time.Duration{1, 10, 10, 20, 35}, runTimes)
}

func TestDeferredMessagesJoinTheNextFrameOrLeaveAfterAWholeInterval(t *testing.T) {
	f := newFixture()
	f.RunFor(MaxInterval / 2)
	f.SendLater(2, newMessage("a"))
	f.SendLater(3, newMessage("b"))
	f.Send(2, network.LaneUrgent, newMessage("c"))
	f.Send(2, network.LaneNormal, newMessage("d"))
	f.RunFor(MaxInterval)
	require.Equal(t, map[group.NodeID]string{2: "cad"}, f.sent)
	f.RunFor(MaxInterval / 2)
	require.Equal(t, "b", f.sent[3])

	f.SendLater(3, newMessage("e"))
	f.SetLoad(Load{})
	f.SendLater(3, newMessage("f"))
	require.Equal(t, "bef", f.sent[3], "nothing waits without an interval")
}

func TestWritesOfOneTickShareASync(t *testing.T) {
	f, syncTime := newFixture(), MaxInterval/gatherDivisor
	require.Equal(t, syncTime, f.GetSyncDelay(0, true))
	require.Equal(t, time.Millisecond, f.GetSyncDelay(syncTime-time.Millisecond, false))
	require.Zero(t, f.GetSyncDelay(syncTime+time.Millisecond, true))
	require.Equal(t, MaxInterval-time.Millisecond, f.GetSyncDelay(syncTime+time.Millisecond, false))
}

func TestRankingPrefersSuccessorsUnlessOthersAreNearer(t *testing.T) {
	voters := []group.NodeID{1, 2, 3, 4, 5}
	for _, test := range []struct {
		// majorities confirm in turn.
		majorities [][2]group.NodeID
		expected   []group.NodeID
	}{
		{[][2]group.NodeID{{1, 5}, {2, 3}}, []group.NodeID{1, 5}},
		{[][2]group.NodeID{{5, 2}, {5, 3}}, []group.NodeID{3, 5}},
	} {
		var ranking Ranking
		for index := range 4 * shareDivisor {
			majority := test.majorities[index%2]
			ranking.RecordEntry(ranking.SortFollowers(4, voters), func(node group.NodeID) bool { return node == majority[0] || node == majority[1] })
		}
		require.ElementsMatch(t, test.expected, ranking.SortFollowers(4, voters)[:2])
	}
}
