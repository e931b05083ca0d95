package leaders

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawInput(random *rand.Rand, nodeCount, partitionCount int, tierCount uint32) (input Input) {
	for range nodeCount {
		input.Nodes = append(input.Nodes, Node{Tier: 3 * random.Uint32N(tierCount), Capacity: 4 + 4*random.Float64(), MaxLeaderCount: partitionCount})
	}
	for rank := range partitionCount {
		candidates := random.Perm(nodeCount)[:2]
		partition := Partition{Leader: candidates[0], Candidates: candidates, Cost: 1.5 * random.Float64() / math.Sqrt(float64(rank+1))}
		for _, node := range candidates {
			input.Nodes[node].FollowerCost += partition.Cost / 2
		}
		input.Partitions = append(input.Partitions, partition)
	}
	return input
}

// findOptimum returns the least greatest utilization of all assignments of two candidates.
func findOptimum(input Input) float64 {
	optimum := math.Inf(1)
	for choices := range 1 << len(input.Partitions) {
		utilizations := make([]float64, len(input.Nodes))
		for index, node := range input.Nodes {
			utilizations[index] = node.FollowerCost / node.Capacity
		}
		for index, partition := range input.Partitions {
			leader := partition.Candidates[choices>>index&1]
			utilizations[leader] += partition.Cost / input.Nodes[leader].Capacity
		}
		optimum = min(optimum, slices.Max(utilizations))
	}
	return optimum
}

func TestResultIsNearTheExhaustiveOptimum(t *testing.T) {
	const inputCount = 200
	var excessSum, maxExcess float64
	for seed := range uint64(inputCount) {
		input := drawInput(rand.New(rand.NewPCG(seed, 0)), 5, 12, 1)
		excess := slices.Max(Assign(input).Utilizations) - findOptimum(input)
		excessSum, maxExcess = excessSum+excess, max(maxExcess, excess)
	}
	t.Logf("mean excess %.3f, greatest %.3f", excessSum/inputCount, maxExcess)
	require.Less(t, excessSum/inputCount, 2*finalMargin)
	require.Less(t, maxExcess, 3*triggerMargin)
}

func TestResultIsAFixedPoint(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		input := drawInput(random, 2+random.IntN(10), 1+random.IntN(60), 1+random.Uint32N(3))
		assignment := Assign(input)
		for index, leader := range assignment.Leaders {
			require.Contains(t, input.Partitions[index].Candidates, leader)
			input.Partitions[index].Leader = leader
		}
		require.Equal(t, assignment.Leaders, Assign(input).Leaders, "seed %d", seed)
	}
}

func TestReceiverPassesItsLeadershipsOn(t *testing.T) {
	input := Input{Nodes: []Node{{Capacity: 1}, {Capacity: 1}, {Capacity: 1}}, Partitions: []Partition{
		{Leader: 0, Candidates: []int{0}, Cost: 0.3}, {Leader: 0, Candidates: []int{0, 1}, Cost: 0.3}, {Leader: 1, Candidates: []int{1, 2}, Cost: 0.3},
	}}
	require.Equal(t, []int{0, 1, 2}, Assign(input).Leaders)
	input.DefersRelief = true
	require.Equal(t, []int{0, 0, 1}, Assign(input).Leaders)
}

func TestSaturatedNodeKeepsItsHottestPartitionInTheBestTier(t *testing.T) {
	input := Input{Nodes: []Node{{Capacity: 1, FollowerCost: 0.3}, {Tier: 3, Capacity: 1}}, Partitions: []Partition{
		{Candidates: []int{0, 1}, Cost: 0.45}, {Candidates: []int{0, 1}, Cost: 0.1},
	}}
	require.Equal(t, []int{0, 1}, Assign(input).Leaders)
}
