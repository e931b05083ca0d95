package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

// listSegmentWaits runs 64 leaders that share entryRate entries a second by Zipf's law for a minute, and then log no more.
// It returns, for each segment after the first half of that minute, how long its oldest entry has waited.
func listSegmentWaits(entryRate float64) (waits []time.Duration) {
	const partitionCount, loadDuration, step, harmonicSum = 64, time.Minute, 100 * time.Millisecond, 4.744
	frontier := NewFrontier(partitionCount)
	var leaders [partitionCount]struct {
		schedule      segmentSchedule
		archivedIndex uint64
		backlogTime   time.Duration
	}
	for now := step; now < loadDuration+2*maxSegmentInterval; now += step {
		for id := range leaders {
			l, index := &leaders[id], 1+uint64(min(now, loadDuration).Seconds()*entryRate/float64(id+1)/harmonicSum)
			if l.schedule.frontier = frontier; index == l.archivedIndex {
				l.backlogTime = now
			} else if l.schedule.isDue(now, index-l.archivedIndex, l.archivedIndex != 0) {
				if l.schedule.recordSegment(now); now > loadDuration/2 {
					waits = append(waits, now-l.backlogTime)
				}
				l.archivedIndex, l.backlogTime = index, now
				frontier.PublishPositions(session.Position{Partition: group.ID(id), Epoch: 1, Index: index})
			}
		}
	}
	return waits
}

func TestBusyClusterDefersNoSegmentEvenWhenItsLoadEnds(t *testing.T) {
	for _, entryRate := range []float64{1500, 3000, 20_000} {
		waits := listSegmentWaits(entryRate)
		require.NotEmpty(t, waits)
		for _, wait := range waits {
			require.LessOrEqual(t, wait, minSegmentInterval, "entryRate %v", entryRate)
		}
	}
}

func TestLightlyLoadedClusterDefersItsSegments(t *testing.T) {
	// 64 partitions write three segments each in the last 30 s and after them, and the busiest a few more.
	require.Less(t, len(listSegmentWaits(340)), 64*4)
}
