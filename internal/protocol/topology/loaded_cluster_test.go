package topology

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	planInterval = 250 * time.Millisecond
	// The model's machines are those of docs/performance.md: each has modelCores, of which its process uses fixedCores
	// without any work, and the kernel adds kernelFactor of the process's time. A command costs a follower commandSeconds.
	modelCores     = 8
	fixedCores     = 0.5
	kernelFactor   = 0.25
	commandSeconds = 44e-6
)

// loadedCluster derives each node's report from the placement. Its true costs differ from the planner's model.
type loadedCluster struct {
	*testCluster
	random *rand.Rand
	now    time.Duration
	// followerCores holds what each partition costs a follower, and a leader costs leaderFactor times as much.
	followerCores []float64
	leaderFactor  float64
	// slowdowns and stolenCores are keyed by node. A node is slower by the factor 1+slowdown.
	slowdowns, stolenCores map[uint32]float64
	// distances and delays may be nil.
	distances *Distances
	delays    *Delays
	// replicaMoveCount counts the moves of runFor.
	replicaMoveCount int
}

func newLoadedCluster(t testing.TB, nodeCount, partitionCount int) *loadedCluster {
	return addLoadModel(newTestCluster(t, nodeCount, partitionCount), 1)
}

func addLoadModel(cluster *testCluster, seed uint64) *loadedCluster {
	cluster.loads = &Loads{}
	return &loadedCluster{
		testCluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), followerCores: make([]float64, len(cluster.Groups)-1),
		leaderFactor: 2, slowdowns: map[uint32]float64{}, stolenCores: map[uint32]float64{},
	}
}

// setZipfLoad draws a partition for each of 40,000 providers, whose shares of commandRate have the exponent 0.99.
func (c *loadedCluster) setZipfLoad(commandRate float64) {
	clear(c.followerCores)
	totalWeight := 0.0
	for rank := range 40_000 {
		weight := math.Pow(float64(rank+1), -0.99)
		c.followerCores[c.random.IntN(len(c.followerCores))] += weight
		totalWeight += weight
	}
	for index := range c.followerCores {
		c.followerCores[index] *= commandRate * commandSeconds / totalWeight
	}
}

func (c *loadedCluster) setEvenLoad(commandRate float64) {
	for index := range c.followerCores {
		c.followerCores[index] = commandRate * commandSeconds / float64(len(c.followerCores))
	}
}

// listLeaders returns the first voter of each partition that is alive and current.
func (c *loadedCluster) listLeaders() []uint32 {
	leaders := make([]uint32, len(c.followerCores))
	for index := range leaders {
		voters := ListTargetVoters(c.Groups[index])
		leaders[index] = voters[slices.IndexFunc(voters, func(id uint32) bool { return c.liveness[id] == Alive && !c.isLagging[id] })]
	}
	return leaders
}

func (c *loadedCluster) countLedPartitions(id uint32) int {
	return len(slices.DeleteFunc(c.listLeaders(), func(leader uint32) bool { return leader != id }))
}

// sumDemands returns the cores that each node's process needs.
func (c *loadedCluster) sumDemands() map[uint32]float64 {
	demands := map[uint32]float64{}
	for index, leader := range c.listLeaders() {
		demands[leader] += (c.leaderFactor - 1) * c.followerCores[index]
		for _, id := range c.Groups[index].Target {
			demands[id] += c.followerCores[index]
		}
	}
	for _, node := range c.Nodes {
		demands[node.Id] = (fixedCores + demands[node.Id]) * (1 + c.slowdowns[node.Id])
	}
	return demands
}

// getMaxUtilization returns the greatest demand of a node that is alive, over the cores that its host leaves it.
func (c *loadedCluster) getMaxUtilization() (utilization float64) {
	for id, demand := range c.sumDemands() {
		if c.liveness[id] == Alive {
			utilization = max(utilization, demand/(modelCores-c.stolenCores[id]))
		}
	}
	return utilization
}

// reportLoads multiplies each measurement by a random factor within a quarter of 1.
func (c *loadedCluster) reportLoads() {
	addNoise := func(value float64) float64 { return value * (0.75 + c.random.Float64()/2) }
	replicas := map[uint32][]ReplicaLoad{}
	for index, cores := range c.followerCores {
		// All replicas have the same items. The planner's constant for an item is not the true cost.
		itemWork := addNoise(cores)
		for _, id := range c.Groups[index].Target {
			executionTime := addNoise(0.7 * itemWork * (1 + c.slowdowns[id]))
			replicas[id] = append(replicas[id], ReplicaLoad{GroupIndex: index, Work: itemWork + executionTime, ExecutionTime: executionTime})
		}
	}
	demands := c.sumDemands()
	for _, node := range c.Nodes {
		if c.liveness[node.Id] != Alive {
			continue
		}
		stolenCores := addNoise(c.stolenCores[node.Id])
		processCores := min(addNoise(demands[node.Id]), (modelCores-stolenCores)/(1+kernelFactor))
		c.loads.RecordReport(node.Id, LoadReport{Replicas: replicas[node.Id], CPUUsage: CPUUsage{
			Cores: modelCores, AvailableCores: modelCores - stolenCores,
			BusyShare: ((1+kernelFactor)*processCores + stolenCores) / modelCores, ProcessShare: processCores / modelCores,
		}})
	}
}

// runRound plans once, like a control leader, and returns the leaders before it.
func (c *loadedCluster) runRound() (previousLeaders []uint32) {
	if c.now += planInterval; c.now%(2*planInterval) == 0 {
		c.reportLoads()
	}
	previousLeaders, observation := c.listLeaders(), c.observe()
	observation.Distances, observation.Delays = c.distances, c.delays
	c.replicaMoveCount += len(Plan(c.Topology, observation).Moves)
	return previousLeaders
}

// runFor returns the number of handovers.
func (c *loadedCluster) runFor(duration time.Duration) (handoverCount int) {
	for range duration / planInterval {
		previousLeaders := c.runRound()
		for index, leader := range c.listLeaders() {
			if leader != previousLeaders[index] {
				handoverCount++
			}
		}
	}
	return handoverCount
}

func (c *loadedCluster) requireNoChangeFor(duration time.Duration) {
	c.t.Helper()
	replicaMoveCount := c.replicaMoveCount
	if handoverCount := c.runFor(duration); handoverCount > 0 || c.replicaMoveCount > replicaMoveCount {
		c.t.Fatalf("%d leaders and %d replicas moved in %v, expected none", handoverCount, c.replicaMoveCount-replicaMoveCount, duration)
	}
}

// getUtilizationBound returns a lower bound of getMaxUtilization while zone has all leaders, for any placement of its replicas:
// the greater of the zone's mean, and of the hottest leader on a machine of its own.
func (c *loadedCluster) getUtilizationBound(zone string) float64 {
	var demand, capacity float64
	for index, cores := range c.followerCores {
		demand += cores * (c.leaderFactor - 1 + float64((&placer{topology: c.Topology}).countByZone(c.Groups[index].Target)[zone]))
	}
	for _, id := range c.listZoneNodes(zone) {
		demand, capacity = demand+fixedCores, capacity+(modelCores-c.stolenCores[id])/(1+c.slowdowns[id])
	}
	return max(demand/capacity, (fixedCores+c.leaderFactor*slices.Max(c.followerCores))/modelCores)
}

// getHandoverBound is getUtilizationBound for the present replicas: each node pays for those, and one of them for each leader.
func (c *loadedCluster) getHandoverBound(zone string) float64 {
	demands, bound := c.sumDemands(), c.getUtilizationBound(zone)
	getLeaderDemand := func(id uint32, index int) float64 {
		return (c.leaderFactor - 1) * c.followerCores[index] * (1 + c.slowdowns[id])
	}
	for index, id := range c.listLeaders() {
		demands[id] -= getLeaderDemand(id, index)
	}
	for index := range c.followerCores {
		least := math.Inf(1)
		for _, id := range c.Groups[index].Target {
			if capacity := modelCores - c.stolenCores[id]; FindNode(c.Topology, id).Zone == zone {
				least, bound = min(least, (demands[id]+getLeaderDemand(id, index))/capacity), max(bound, demands[id]/capacity)
			}
		}
		bound = max(bound, least)
	}
	return bound
}
