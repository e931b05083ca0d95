package topology

// This file averages the nodes' reports into the inputs of the leader controller: the cost of each partition and the
// capacity of each node. Neither depends on who leads, so a move changes no input and needs no time to settle.

import (
	"cmp"
	"slices"
)

const (
	// workWindow and capacityWindow are the numbers of reports, of which there are two a second, that the moving averages span.
	// Hosts stall for seconds at a time, so a capacity has the longer one.
	workWindow     = 10
	capacityWindow = 120
	// leaderCostFactor is the processor time of a leader over that of a follower.
	leaderCostFactor = 2
	// maxCostScale bounds the measured ratio of processor time to work. In an idle cluster, fixed costs dominate that ratio.
	maxCostScale = 2
	// livenessRoundCount rounds without a change of any node's liveness precede a move by load. The nodes of a zone fail and return within that time.
	livenessRoundCount = 8
)

// CPUUsage is a node's measurement of its processors.
type CPUUsage struct {
	// Cores is the number of CPUs on which the process may run, or its CPU quota if that is less.
	Cores float64
	// AvailableCores is what the host and other programs leave of Cores.
	AvailableCores float64
	// BusyShare of Cores was used by any process, and ProcessShare by the node's.
	BusyShare, ProcessShare float64
}

// LoadReport is a node's measurement of the time since its previous report.
type LoadReport struct {
	CPUUsage
	// DataBytes is the size of the data directory, and FreeBytes the space left on its disk. Both are unknown if DataBytes is 0.
	DataBytes, FreeBytes uint64
	// Replicas are the node's replicas of partitions.
	Replicas []ReplicaLoad
}

// ReplicaLoad is one replica in a LoadReport. Its values are in seconds per second.
type ReplicaLoad struct {
	GroupIndex int
	// Work is the estimated processor time for log entries, and QueryWork that for queries.
	Work, QueryWork float64
	// ExecutionTime is the measured part of Work. The rest is proportional to the number of log items.
	ExecutionTime float64
}

// Loads is what one control leader has learned of the nodes' loads. Its zero value is ready for use, and a nil one describes an idle cluster.
type Loads struct {
	nodes map[uint32]*nodeLoad
	// partitions is indexed like Topology.Groups.
	partitions []partitionCost
	// aliveIDs have been the alive nodes for stableRoundCount rounds.
	aliveIDs         []uint32
	stableRoundCount int
	roundCount       int
	saturations      map[uint32]saturation
}

// nodeLoad holds the moving averages of a node's reports.
type nodeLoad struct {
	LoadReport
	reportCount int
	// ownTime is the node's execution time, and medianTime what the median replicas need for the same items.
	ownTime, medianTime float64
}

// partitionCost is in cores.
type partitionCost struct {
	// follower is paid by every replica, and leader by the leader in addition.
	follower, leader float64
}

// addSample moves average toward sample. The first samples, up to window, have equal weights.
func addSample(average *float64, sample float64, sampleCount, window int) {
	*average += (sample - *average) / float64(min(sampleCount, window))
}

// RecordReport takes ownership of report. It ignores one without cores.
func (l *Loads) RecordReport(id uint32, report LoadReport) {
	if report.Cores <= 0 || report.AvailableCores <= 0 {
		return
	}
	if l.nodes == nil {
		l.nodes = map[uint32]*nodeLoad{}
	}
	load := l.nodes[id]
	if load == nil || load.Cores != report.Cores {
		load = &nodeLoad{LoadReport: report}
		l.nodes[id] = load
	}
	load.reportCount++
	addSample(&load.AvailableCores, report.AvailableCores, load.reportCount, capacityWindow)
	addSample(&load.BusyShare, report.BusyShare, load.reportCount, workWindow)
	addSample(&load.ProcessShare, report.ProcessShare, load.reportCount, workWindow)
	compareIndex := func(a, b ReplicaLoad) int { return cmp.Compare(a.GroupIndex, b.GroupIndex) }
	slices.SortFunc(report.Replicas, compareIndex)
	for index, sample := range report.Replicas {
		if position, found := slices.BinarySearchFunc(load.Replicas, sample, compareIndex); found {
			average := load.Replicas[position]
			addSample(&average.Work, sample.Work, load.reportCount, workWindow)
			addSample(&average.QueryWork, sample.QueryWork, load.reportCount, workWindow)
			addSample(&average.ExecutionTime, sample.ExecutionTime, load.reportCount, workWindow)
			report.Replicas[index] = average
		}
	}
	load.DataBytes, load.FreeBytes, load.Replicas = report.DataBytes, report.FreeBytes, report.Replicas
}

// recordRound derives the costs and speeds from the reports of aliveIDs. All replicas of a partition execute the same
// entries, so their median is not raised by a slow node or by one that is catching up.
func (l *Loads) recordRound(aliveIDs []uint32, partitionCount int) {
	if l == nil {
		return
	}
	l.roundCount++
	if l.stableRoundCount++; !slices.Equal(aliveIDs, l.aliveIDs) {
		// A node may return on another machine.
		for _, id := range subtractIDs(l.aliveIDs, aliveIDs) {
			delete(l.nodes, id)
		}
		l.aliveIDs, l.stableRoundCount = aliveIDs, 0
	}
	works, slowdowns := make([][]float64, partitionCount), make([][]float64, partitionCount)
	l.partitions = make([]partitionCost, partitionCount)
	processCores := 0.0
	for _, id := range aliveIDs {
		load := l.getNode(id)
		processCores += load.ProcessShare * load.Cores
		for _, replica := range load.Replicas {
			if index := replica.GroupIndex; index < partitionCount {
				works[index], l.partitions[index].leader = append(works[index], replica.Work), l.partitions[index].leader+replica.QueryWork
				if itemWork := replica.getItemWork(); itemWork > 0 {
					slowdowns[index] = append(slowdowns[index], replica.ExecutionTime/itemWork)
				}
			}
		}
	}
	totalWork := 0.0
	for index := range l.partitions {
		cost := &l.partitions[index]
		cost.follower = ComputeMedian(works[index])
		cost.leader += (leaderCostFactor - 1) * cost.follower
		totalWork += cost.leader + cost.follower*float64(len(works[index]))
	}
	if totalWork == 0 {
		return
	}
	scale := min(processCores/totalWork, maxCostScale)
	for index := range l.partitions {
		l.partitions[index].follower *= scale
		l.partitions[index].leader *= scale
	}
	for _, id := range aliveIDs {
		if load := l.nodes[id]; load != nil {
			load.recordSpeed(slowdowns)
		}
	}
}

// getItemWork returns a value that is proportional to the number of log items, or 0 if the node has not reported ExecutionTime.
func (r ReplicaLoad) getItemWork() float64 {
	if r.ExecutionTime == 0 {
		return 0
	}
	return r.Work - r.ExecutionTime
}

// recordSpeed takes, for each partition, its replicas' ratios of ExecutionTime to getItemWork.
func (n *nodeLoad) recordSpeed(slowdowns [][]float64) {
	var ownTime, medianTime float64
	for _, replica := range n.Replicas {
		if itemWork := replica.getItemWork(); itemWork > 0 && replica.GroupIndex < len(slowdowns) {
			ownTime += replica.ExecutionTime
			medianTime += itemWork * ComputeMedian(slowdowns[replica.GroupIndex])
		}
	}
	// There are two rounds for each report.
	addSample(&n.ownTime, ownTime, 2*n.reportCount, 2*capacityWindow)
	addSample(&n.medianTime, medianTime, 2*n.reportCount, 2*capacityWindow)
}

// getNode returns zeros for a node that has not reported.
func (l *Loads) getNode(id uint32) nodeLoad {
	if l == nil || l.nodes[id] == nil {
		return nodeLoad{}
	}
	return *l.nodes[id]
}

// getCapacity returns the node's capacity in cores of the median speed, or 0 if it is unknown. Stolen time also lengthens
// the execution, so only the greater of the two losses counts.
func (l *Loads) getCapacity(id uint32) float64 {
	load := l.getNode(id)
	if load.ownTime > load.medianTime {
		// A few preemptions, as while a node catches up, dominate a short measurement.
		confidence := min(float64(load.reportCount)/capacityWindow, 1)
		return min(load.AvailableCores, load.Cores*(1-confidence*(1-load.medianTime/load.ownTime)))
	}
	return load.AvailableCores
}

func (l *Loads) getCost(groupIndex int) partitionCost {
	if l == nil || groupIndex >= len(l.partitions) {
		return partitionCost{}
	}
	return l.partitions[groupIndex]
}

func (l *Loads) isLivenessStable() bool { return l == nil || l.stableRoundCount >= livenessRoundCount }

// getMeanReplicaBytes returns 0 if the node has not reported its disk.
func (l *Loads) getMeanReplicaBytes(id uint32) uint64 {
	load := l.getNode(id)
	return load.DataBytes / uint64(max(len(load.Replicas), 1))
}
