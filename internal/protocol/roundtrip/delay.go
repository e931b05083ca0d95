package roundtrip

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// delayPeriod is the age up to which a sample counts in ListDelays.
const delayPeriod = 2 * time.Second

// ListDelays returns how much longer each peer's recent replies have taken, on average, than the fastest one from its zone. That is what
// the peer's machine and its own links add to the distance. Only the table's writer may call it.
func (t *Table) ListDelays(getZone func(group.NodeID) string) map[group.NodeID]time.Duration {
	zoneMinimums := map[string]time.Duration{}
	for node, known := range t.peers {
		if known.sampleCount >= minSampleCount {
			zone, least := getZone(node), slices.Min(known.listSamples())
			if minimum, found := zoneMinimums[zone]; !found || least < minimum {
				zoneMinimums[zone] = least
			}
		}
	}
	delays, oldestTime := map[group.NodeID]time.Duration{}, t.getElapsed()-delayPeriod
	for node, known := range t.peers {
		if known.sampleCount < minSampleCount {
			continue
		}
		least, excess, recentCount := slices.Min(known.listSamples()), time.Duration(0), 0
		for index, sample := range known.listSamples() {
			if known.sampleTimes[index] >= oldestTime {
				excess += min(sample-least, maxSampleExcess)
				recentCount++
			}
		}
		if recentCount == 0 {
			continue
		}
		delays[node] = excess / time.Duration(recentCount)
		if offset := least - zoneMinimums[getZone(node)]; offset >= NearLimit {
			delays[node] += offset
		}
	}
	return delays
}
