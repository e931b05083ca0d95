package report

import (
	"cmp"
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
	if r.ReadCPUUsage == nil || period <= 0 {
		return nil
	}
	usage := r.ReadCPUUsage()
	busyShare := min(max(usage.BusyShare, 0), 1)
	r.load.addSample(busyShare, now)
	r.ObserveLoad(busyShare, usage.ProcessShare)
	r.Ticker.SetLoad(tick.Load{Period: period, BusyShare: r.GetBusyShare(), ProcessCores: usage.ProcessShare * usage.Cores})
	report := &nodepb.LoadReport{
		ProcessorCount: uint32(math.Ceil(usage.Cores)), Cores: float32(usage.Cores), AvailableCores: float32(usage.AvailableCores),
		BusyShare: float32(busyShare), ProcessShare: float32(usage.ProcessShare),
	}
	report.DataBytes, report.FreeBytes = r.ReadDiskUsage()
	for hosted := range r.Directory.ListHosted {
		if entry := hosted.Entry; hosted.Partition != nil && !entry.IsRetired.Load() {
			work := hosted.Partition.TakeWork()
			report.Replicas = append(report.Replicas, &nodepb.ReplicaLoad{
				Partition: uint32(entry.ID), Leading: entry.Status.Load().Leading,
				Work: float32(work.EntryTime) / float32(period), QueryWork: float32(work.QueryTime) / float32(period),
				ExecutionTime: float32(work.ExecutionTime) / float32(period),
			})
		}
	}
	return report
}

func (r *Reporter) decodeLoad(report *nodepb.LoadReport) *topology.LoadReport {
	if report == nil {
		return nil
	}
	cores := cmp.Or(report.Cores, float32(report.ProcessorCount))
	load := &topology.LoadReport{DataBytes: report.DataBytes, FreeBytes: report.FreeBytes, CPUUsage: topology.CPUUsage{
		Cores: float64(cores), AvailableCores: float64(cmp.Or(report.AvailableCores, cores)),
		BusyShare: float64(report.BusyShare), ProcessShare: float64(report.ProcessShare),
	}}
	for _, replica := range report.Replicas {
		if int(replica.Partition) < len(r.Directory.GetPartitions()) {
			load.Replicas = append(load.Replicas, topology.ReplicaLoad{
				GroupIndex: int(replica.Partition), Work: float64(replica.Work),
				QueryWork: float64(replica.QueryWork), ExecutionTime: float64(replica.ExecutionTime),
			})
		}
	}
	return load
}
