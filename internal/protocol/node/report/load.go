package report

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/tick"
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
func (r *Reporter) GetBusyShare() float64 { return r.load.getBusyShare() }

// sampleLoad runs on the gossiper's loop, once per control.ReportInterval. It returns nil if there is nothing to report.
func (r *Reporter) sampleLoad() *nodepb.LoadReport {
	now := r.Loop.GetElapsed()
	period := now - r.load.sampleTime
	if r.ReadCPUShares == nil || period <= 0 {
		return nil
	}
	busyShare, processShare := r.ReadCPUShares()
	busyShare = min(max(busyShare, 0), 1)
	r.load.addSample(busyShare, now)
	r.ObserveLoad(busyShare, processShare)
	r.Ticker.SetLoad(tick.Load{Period: period, BusyShare: r.GetBusyShare(), ProcessCores: processShare * float64(max(r.ProcessorCount, 1))})
	report := &nodepb.LoadReport{
		ProcessorCount: uint32(r.ProcessorCount),
		BusyShare:      float32(busyShare), ProcessShare: float32(processShare),
	}
	report.DataBytes, report.FreeBytes = r.ReadDiskUsage()
	for hosted := range r.Directory.ListHosted {
		if entry := hosted.Entry; hosted.Partition != nil && !entry.IsRetired.Load() {
			report.Replicas = append(report.Replicas, &nodepb.ReplicaLoad{
				Partition: uint32(entry.ID), Leading: entry.Status.Load().Leading,
				Work: float32(hosted.Partition.TakeWorkTime()) / float32(period),
			})
		}
	}
	return report
}

func (r *Reporter) decodeLoad(report *nodepb.LoadReport) *topology.LoadReport {
	if report == nil {
		return nil
	}
	load := &topology.LoadReport{
		ProcessorCount: int(report.ProcessorCount), DataBytes: report.DataBytes, FreeBytes: report.FreeBytes,
		BusyShare: float64(report.BusyShare), ProcessShare: float64(report.ProcessShare),
	}
	for _, replica := range report.Replicas {
		if int(replica.Partition) < len(r.Directory.GetPartitions()) {
			load.Replicas = append(load.Replicas, topology.ReplicaLoad{
				GroupIndex: int(replica.Partition), IsLeading: replica.Leading, Work: float64(replica.Work),
			})
		}
	}
	return load
}
