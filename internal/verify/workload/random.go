package workload

import (
	"math"
	"math/bits"
	"sort"
)

// randomStream is SplitMix64. Unlike the generators of math/rand/v2, it stays
// on the stack and gives independent streams for consecutive indexes.
type randomStream struct{ state uint64 }

// Each purpose has its own streams.
const (
	purposeOperation uint64 = iota + 1
	purposeClaim
	purposeEnrollment
)

func newRandomStream(seed, purpose, index uint64) randomStream {
	return randomStream{state: mixBits(mixBits(mixBits(seed)+purpose) + index)}
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xBF58476D1CE4E5B9
	value = (value ^ value>>27) * 0x94D049BB133111EB
	return value ^ value>>31
}

func (r *randomStream) drawUint64() uint64 {
	r.state += 0x9E3779B97F4A7C15
	return mixBits(r.state)
}

// drawInt returns a value in [0, limit).
func (r *randomStream) drawInt(limit int) int {
	value, _ := bits.Mul64(r.drawUint64(), uint64(limit))
	return int(value)
}

// drawFraction returns a value in [0, 1).
func (r *randomStream) drawFraction() float64 { return float64(r.drawUint64()>>11) / (1 << 53) }

// zipfDistribution holds cumulative weights. rand.Zipf cannot be used: it requires an exponent above 1.
type zipfDistribution []float64

func newZipfDistribution(rankCount int, exponent float64) zipfDistribution {
	cumulativeWeights := make(zipfDistribution, rankCount)
	total := 0.0
	for rank := range cumulativeWeights {
		total += math.Pow(float64(rank+1), -exponent)
		cumulativeWeights[rank] = total
	}
	return cumulativeWeights
}

// drawRank returns a rank in [0, rankCount); rank 0 is the most frequent.
func (z zipfDistribution) drawRank(random *randomStream, rankCount int) int {
	return sort.SearchFloat64s(z[:rankCount], random.drawFraction()*z[rankCount-1])
}
