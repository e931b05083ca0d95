package topology

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// loadShape is a cluster in three regions and its standard workload.
type loadShape struct {
	nodeCount, partitionCount int
	commandRate               float64
	// hotShare of the commands go to one further provider.
	hotShare float64
}

func (s loadShape) startCluster(t testing.TB, seed uint64) *loadedCluster {
	c := addLoadModel(newOrderedCluster(t, s.nodeCount, s.partitionCount), seed)
	c.zones, c.distances = NewZoneHistory(int(5*time.Minute/planInterval)), &Distances{}
	reportRoundTrips(c, []string{"0", "1", "2"}, 25, 45, 65)
	c.runFor(5 * time.Second)
	c.random = rand.New(rand.NewPCG(seed, 1))
	c.setZipfLoad((1 - s.hotShare) * s.commandRate)
	c.followerCores[c.random.IntN(s.partitionCount)] += s.hotShare * s.commandRate * commandSeconds
	return c
}

// BenchmarkLeaderPlacement reports the means of journal/leader-placement.md, with one seed for each iteration.
// A ratio is the utilization of the most loaded node over getHandoverBound.
func BenchmarkLeaderPlacement(b *testing.B) {
	for _, shape := range []loadShape{{15, 64, 100_000, 0}, {30, 64, 100_000, 0}, {30, 64, 250_000, 0}, {30, 64, 100_000, 0.4}, {300, 1024, 500_000, 0}} {
		b.Run(fmt.Sprint(shape), func(b *testing.B) {
			sums, worstRatio := map[string]float64{}, 0.0
			for seed := range uint64(b.N) {
				c := shape.startCluster(b, seed)
				addRatio := func(name, zone string) { sums[name] += c.getMaxUtilization() / c.getHandoverBound(zone) }
				addRatio("0-ratio-before", "0")
				sums["1-moves"] += float64(c.runFor(10 * time.Second))
				addRatio("2-ratio-10s", "0")
				sums["1-moves"] += float64(c.runFor(2 * time.Minute))
				addRatio("3-ratio-settled", "0")
				worstRatio = max(worstRatio, c.getMaxUtilization()/c.getHandoverBound("0"))
				sums["3-ratio-to-any-placement"] += c.getMaxUtilization() / c.getUtilizationBound("0")
				sums["3-utilization"] += c.getMaxUtilization()
				sums["4-late-moves"] += float64(c.runFor(2 * time.Minute))
				c.setZoneLiveness("0", Silent)
				addRatio("5-ratio-at-loss", "1")
				c.setZoneLiveness("0", Alive)
				c.stolenCores[c.listZoneNodes("1")[0]] = 4
				c.runFor(2 * time.Minute)
				c.setZoneLiveness("0", Silent)
				c.runFor(5 * time.Second)
				addRatio("6-ratio-5s-after-loss-with-theft", "1")
				sums["7-replica-moves"] += float64(c.replicaMoveCount)
			}
			b.ReportMetric(worstRatio, "3-ratio-worst")
			for name, sum := range sums {
				b.ReportMetric(sum/float64(b.N), name)
			}
		})
	}
}
