package localcluster

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/linkfile"
)

func TestPathDelaysWritesAndHoldsThemWhileSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 30 * time.Millisecond
		path, start := newRegionPath(), time.Now()
		path.setCondition(linkfile.Condition{Delay: delay})
		reader, destination := io.Pipe()
		var goroutines sync.WaitGroup
		writer := startDelayedWriter(destination, path, true, &goroutines)
		requireArrival := func(expected string, arrivalTime time.Duration) {
			buffer := make([]byte, len(expected))
			_, err := io.ReadFull(reader, buffer)
			require.NoError(t, err)
			require.Equal(t, expected, string(buffer))
			require.Equal(t, arrivalTime, time.Since(start))
		}
		_, _ = writer.Write([]byte("a"))
		_, _ = writer.Write([]byte("b"))
		requireArrival("ab", delay)

		_, _ = writer.Write([]byte("c"))
		path.setCondition(linkfile.Condition{IsSilent: true})
		time.AfterFunc(time.Second, func() { path.setCondition(linkfile.Condition{Delay: delay, LossPercent: 100}) })
		requireArrival("c", delay+time.Second)

		_, _ = writer.Write([]byte("d"))
		require.NoError(t, writer.Close())
		requireArrival("d", 4*delay+time.Second+retransmissionTimeout)
		_, err := reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		goroutines.Wait()
		require.EqualValues(t, 4, path.nodeBytes.Load())
	})
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	for pair, expected := range map[string]time.Duration{"aa": 0, "ab": 25, "ba": 25, "ac": 45, "ca": 45, "bc": 65, "cb": 65} {
		require.Equal(t, expected*time.Millisecond, DefaultRoundTrips.GetRoundTrip(pair[:1], pair[1:]), pair)
	}
}

func TestRegionsShareNoCPU(t *testing.T) {
	cpus := []int{1, 2, 3, 4, 5, 6}
	for region, expected := range map[string][]int{"a": {1, 2}, "b": {3, 4}, "c": {5, 6}} {
		require.Equal(t, expected, selectRegionCPUs(cpus, region))
		require.Equal(t, cpus[:4], selectRegionCPUs(cpus[:4], region))
	}
}
