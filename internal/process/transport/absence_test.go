package transport

import (
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

func hasQueuedMessages(transport *Transport, to group.NodeID) bool {
	sender := transport.getPeers()[to].senders[network.LaneUrgent]
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	return sender.queuedBytes > 0
}

func addRunningTime(transport *Transport, duration time.Duration) {
	transport.absences.mutex.Lock()
	defer transport.absences.mutex.Unlock()
	transport.absences.runningTime += duration
}

func TestAbsenceIsCountedBeforeANewConnectionCarriesAMessage(t *testing.T) {
	for _, isDialer := range []bool{true, false} {
		reverted, other := startPair(t, func(config *Config) { config.MaxAbsence = 2 * time.Minute })
		from, to := other, reverted
		if isDialer {
			from, to = reverted, other
		}
		require.True(t, from.Send(to.config.NodeID, network.LaneBulk, newMessage("before")))
		receiveValue(t, to.messages)
		require.Zero(t, reverted.GetAbsenceCount())

		addRunningTime(other.Transport, time.Hour)
		if isDialer {
			require.True(t, from.Send(to.config.NodeID, network.LaneUrgent, newMessage("from the reverted state")))
			require.Eventually(t, func() bool { return !hasQueuedMessages(from.Transport, to.config.NodeID) }, testTimeout, pollInterval)
		}
		require.Eventually(t, func() bool {
			return from.Send(to.config.NodeID, network.LaneUrgent, newMessage("after"))
		}, testTimeout, pollInterval)
		require.Equal(t, newMessage("after"), receiveValue(t, to.messages))
		require.EqualValues(t, 1, reverted.GetAbsenceCount(), "isDialer: %t", isDialer)
	}
}

func TestRevertToBeforeTheFirstHandshakeIsAnAbsence(t *testing.T) {
	for _, isDialer := range []bool{true, false} {
		reverted, other := startPair(t, func(config *Config) { config.MaxAbsence = 2 * time.Minute })
		from, to := other, reverted
		if isDialer {
			from, to = reverted, other
		}
		deliverMessage := func(lane network.Lane) {
			require.Eventually(t, func() bool {
				from.Send(to.config.NodeID, lane, newMessage(fmt.Sprint(lane)))
				return len(to.messages) > 0 && reflect.DeepEqual(<-to.messages, newMessage(fmt.Sprint(lane)))
			}, testTimeout, pollInterval)
		}
		deliverMessage(network.LaneBulk)

		reverted.absences.mutex.Lock()
		clear(reverted.absences.samples)
		clear(reverted.absences.firstSamples)
		reverted.absences.mutex.Unlock()
		addRunningTime(other.Transport, time.Hour)
		for _, lane := range []network.Lane{network.LaneUrgent, network.LaneNormal} {
			deliverMessage(lane)
			require.EqualValues(t, 1, reverted.GetAbsenceCount(), "isDialer: %t", isDialer)
			require.Zero(t, other.GetAbsenceCount())
		}
	}
}

func TestOnlyTimeThatOnePeerProcessRanAloneIsAnAbsence(t *testing.T) {
	const hour, year = time.Hour, 365 * 24 * time.Hour
	detector := newAbsenceDetector()
	for _, step := range []struct {
		name     string
		id       group.NodeID
		sample   runningTimeSample
		expected time.Duration
	}{
		{"first contact", 2, runningTimeSample{"a", 0, hour}, 0},
		{"other process", 2, runningTimeSample{"b", 0, 2 * hour}, 0},
		{"paused peer", 2, runningTimeSample{"b", 2 * hour, 2 * hour}, 0},
		{"drift", 2, runningTimeSample{"b", year - hour/2, year}, 0},
		{"second peer", 3, runningTimeSample{"c", year - hour/2, 0}, 0},
		{"absence", 2, runningTimeSample{"b", year, year + hour}, hour / 2},
		{"same absence", 3, runningTimeSample{"c", year, hour}, 0},
	} {
		require.Equal(t, step.expected, detector.recordSample(step.id, step.sample, runningTimeSample{}, time.Minute), step.name)
	}
}

func TestPeerRecordShowsNoAbsenceThatWasCounted(t *testing.T) {
	detector, first := newAbsenceDetector(), runningTimeSample{"a", time.Second, time.Second}
	for _, id := range []group.NodeID{2, 3} {
		detector.recordSample(id, first, runningTimeSample{}, time.Minute)
	}
	for _, id := range []group.NodeID{2, 3} {
		detector.recordSample(id, runningTimeSample{"a", time.Minute, time.Hour}, first, time.Minute)
		require.EqualValues(t, 1, detector.absenceCount.Load())
	}
}

func TestGapOfTheWallClockIsAnAbsenceBesideAProcessThatBeganMeanwhile(t *testing.T) {
	for name, test := range map[string]struct {
		gap       time.Duration
		processID string
		// peerTime is the peer's running time, 10 s after the gap.
		peerTime      time.Duration
		expectedCount uint64
	}{
		"peer restarted during the gap":   {time.Hour, "b", time.Minute, 1},
		"old peer first met after a step": {time.Hour, "b", 24 * time.Hour, 0},
		"short gap":                       {time.Minute, "b", time.Minute, 0},
		"all clocks have stepped":         {time.Hour, "a", 12 * time.Second, 0},
		"peer restarted after a step":     {time.Hour, "b", 9 * time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			detector := newAbsenceDetector()
			detector.recordSample(2, runningTimeSample{"a", detector.readRunningTime(), time.Second}, runningTimeSample{}, 2*time.Minute)
			time.Sleep(time.Second)
			detector.lastWallTime = detector.lastWallTime.Add(-test.gap)
			own := detector.readRunningTime() + 10*time.Second
			for _, id := range []group.NodeID{2, 2, 3}[:2+test.expectedCount] {
				detector.recordSample(id, runningTimeSample{test.processID, own, test.peerTime}, runningTimeSample{}, 2*time.Minute)
			}
			require.Equal(t, test.expectedCount, detector.absenceCount.Load(), name)
		})
	}
}

func TestRunningTimeOmitsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector absenceDetector
		start := detector.readRunningTime()
		time.Sleep(time.Hour)
		require.Equal(t, maxRunningTimeStep, detector.readRunningTime()-start)
		go detector.trackRunningTime(t.Context())
		time.Sleep(time.Hour)
		require.Equal(t, maxRunningTimeStep+time.Hour, detector.readRunningTime()-start)
	})
}
