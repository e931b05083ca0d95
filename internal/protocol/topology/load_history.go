package topology

import (
	"slices"
	"time"
)

const (
	// DefaultSettleCount is the number of reports for which a node's roles must be unchanged before its load counts,
	// and for which it must be overloaded before a leader moves. The averages span a third of that.
	DefaultSettleCount = 30
	// A replica costs a snapshot, so it moves only after replicaSettleFactor times as long. That is also the
	// first cooldown of a group that has moved. Each move that follows soon doubles it, up to maxCooldownShift times.
	replicaSettleFactor = 4
	maxCooldownShift    = 8
	// overloadedShare is the share of a node's processors from which it gives up work, if it also answers with a delay.
	overloadedShare = 0.6
)

// LoadReport is a node's measurement of the time since its previous report.
type LoadReport struct {
	ProcessorCount int
	// BusyShare of the processors was used by any process, and ProcessShare by the node's.
	BusyShare, ProcessShare float64
	// Delay is that with which the node answers, as its neighbors measure it.
	Delay time.Duration
	// DataBytes is the size of the data directory, and FreeBytes the space left on its disk. Both are unknown if DataBytes is 0.
	DataBytes, FreeBytes uint64
	// Replicas are the node's replicas of partitions, in ascending order.
	Replicas []ReplicaLoad
}

// ReplicaLoad is one replica in a LoadReport.
type ReplicaLoad struct {
	GroupIndex int
	IsLeading  bool
	// Work is the time that the replica has spent on commands and queries, in seconds per second.
	Work float64
}

// LoadHistory is what one control leader has learned of the nodes' loads.
type LoadHistory struct {
	settleCount int
	nodes       map[uint32]*nodeLoad
	// cooldowns is keyed by group index.
	cooldowns map[int]cooldown
	// intervalCount is the time, in report intervals.
	intervalCount int
}

// nodeLoad holds the moving averages of a node's reports since its roles last changed.
type nodeLoad struct {
	LoadReport
	reportCount int
	// overloadedCount is the number of the latest reports after which BusyShare was at least overloadedShare, and Delay at least minDelay.
	overloadedCount int
}

// cooldown keeps a group from moving before the history's intervalCount reaches end.
type cooldown struct{ end, shift int }

// NewLoadHistory takes DefaultSettleCount, or a lower count in a simulation.
func NewLoadHistory(settleCount int) *LoadHistory {
	return &LoadHistory{settleCount: settleCount, nodes: map[uint32]*nodeLoad{}, cooldowns: map[int]cooldown{}}
}

// RecordReport takes ownership of report, which has arrived intervalCount report intervals after the history began.
func (h *LoadHistory) RecordReport(id uint32, report LoadReport, intervalCount int) {
	h.intervalCount = intervalCount
	load := h.nodes[id]
	hasSameRole := func(a, b ReplicaLoad) bool { return a.GroupIndex == b.GroupIndex && a.IsLeading == b.IsLeading }
	if load == nil || !slices.EqualFunc(load.Replicas, report.Replicas, hasSameRole) {
		load = &nodeLoad{LoadReport: report}
		h.nodes[id] = load
	}
	load.reportCount++
	weight := 1 / float64(min(load.reportCount, max(h.settleCount/3, 1)))
	load.ProcessorCount = max(report.ProcessorCount, 1)
	load.BusyShare += weight * (report.BusyShare - load.BusyShare)
	load.ProcessShare += weight * (report.ProcessShare - load.ProcessShare)
	load.Delay += time.Duration(weight * float64(report.Delay-load.Delay))
	for index, replica := range report.Replicas {
		load.Replicas[index].Work += weight * (replica.Work - load.Replicas[index].Work)
	}
	if load.overloadedCount++; load.BusyShare < overloadedShare || min(load.Delay, report.Delay) < minDelay {
		load.overloadedCount = 0
	}
}

// recordMove discards the averages of both nodes, and begins the group's cooldown.
func (h *LoadHistory) recordMove(move Move) {
	delete(h.nodes, move.From)
	delete(h.nodes, move.To)
	length, shift := replicaSettleFactor*h.settleCount, 0
	if last, found := h.cooldowns[move.GroupIndex]; found && h.intervalCount < last.end+length<<last.shift {
		shift = min(last.shift+1, maxCooldownShift)
	}
	h.cooldowns[move.GroupIndex] = cooldown{end: h.intervalCount + length<<shift, shift: shift}
}

func (h *LoadHistory) isCoolingDown(groupIndex int) bool {
	return h.intervalCount < h.cooldowns[groupIndex].end
}
