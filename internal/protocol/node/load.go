package node

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// busySmoothingDivisor is the inverse weight of a sample in the moving average of the busy share.
const busySmoothingDivisor = 4

// loadMeter averages the share of the node's processors that is in use, by any process.
type loadMeter struct {
	busyShareBits atomic.Uint64
	// sampleTime belongs to the gossiper's loop.
	sampleTime time.Duration
}

func (m *loadMeter) getBusyShare() float64 { return math.Float64frombits(m.busyShareBits.Load()) }

func (m *loadMeter) addSample(busyShare float64, now time.Duration) {
	m.sampleTime = now
	average := m.getBusyShare()
	average += (busyShare - average) / busySmoothingDivisor
	m.busyShareBits.Store(math.Float64bits(average))
}

// GetBusyShare returns the share of the node's processors that was in use in about the last 2 s; 0 if it is unknown.
func (n *Node) GetBusyShare() float64 { return n.load.getBusyShare() }

// GetDelegate returns the node that makes this node's gateway calls, or 0 if it makes them itself.
func (n *Node) GetDelegate() group.NodeID {
	if !n.isStarted.Load() {
		return 0
	}
	return n.dispatcher.GetDelegate()
}

// sampleLoad runs on the gossiper's loop, once per control.ReportInterval. It returns nil if there is nothing to report.
func (n *Node) sampleLoad() *nodepb.LoadReport {
	now := n.config.Runtime.GetElapsed()
	period := now - n.load.sampleTime
	if n.config.ReadCPUShares == nil || period <= 0 {
		return nil
	}
	busyShare, processShare := n.config.ReadCPUShares()
	busyShare = min(max(busyShare, 0), 1)
	n.load.addSample(busyShare, now)
	report := &nodepb.LoadReport{
		ProcessorCount: uint32(n.config.ProcessorCount),
		BusyShare:      float32(busyShare), ProcessShare: float32(processShare),
	}
	for hosted := range n.listHosted {
		if entry := hosted.entry; hosted.partition != nil && !entry.isRetired.Load() {
			report.Replicas = append(report.Replicas, &nodepb.ReplicaLoad{
				Partition: uint32(entry.id), Leading: entry.status.Load().Leading,
				Work: float32(hosted.partition.TakeWorkTime()) / float32(period),
			})
		}
	}
	// A control leader of the first release would undo every move by its counts.
	if !version.SecondReleasePeers.AppliesAt(n.GetProtocolVersion()) {
		return nil
	}
	return report
}

func (n *Node) decodeLoad(report *nodepb.LoadReport) *topology.LoadReport {
	if report == nil {
		return nil
	}
	load := &topology.LoadReport{
		ProcessorCount: int(report.ProcessorCount),
		BusyShare:      float64(report.BusyShare), ProcessShare: float64(report.ProcessShare),
	}
	for _, replica := range report.Replicas {
		if int(replica.Partition) < len(n.directory.getPartitions()) {
			load.Replicas = append(load.Replicas, topology.ReplicaLoad{
				GroupIndex: int(replica.Partition), IsLeading: replica.Leading, Work: float64(replica.Work),
			})
		}
	}
	return load
}

// listFollowers implements executor.DispatcherConfig.ListFollowers. Protocol 1 has no delegation.
func (n *Node) listFollowers() (followers []group.NodeID) {
	if !version.SecondReleasePeers.AppliesAt(n.GetProtocolVersion()) {
		return nil
	}
	for _, entry := range n.directory.getPartitions() {
		if status := entry.status.Load(); status.Leading {
			followers = append(followers, status.CurrentNodes...)
		}
	}
	slices.Sort(followers)
	return slices.DeleteFunc(slices.Compact(followers), func(id group.NodeID) bool { return id == n.config.ID })
}
