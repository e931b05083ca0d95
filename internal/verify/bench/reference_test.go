package bench

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/verify/workload"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// createFeeSchedule returns the sample fees, and further codes with the same fees up to rowCount.
func createFeeSchedule(b *testing.B, rowCount int) model.FeeSchedule {
	fees, err := workload.LoadFeeSchedule()
	require.NoError(b, err)
	for sampleCodes := slices.Sorted(maps.Keys(fees)); len(fees) < rowCount; {
		fees[fmt.Sprintf("%c%04d", 'A'+len(fees)/10_000, len(fees)%10_000)] = fees[sampleCodes[len(fees)%len(sampleCodes)]]
	}
	return fees
}

// recordSetFees returns the entries of one set_fees, until no partition has anything to propose.
func (r *logRecorder) recordSetFees(fees model.FeeSchedule) []partitionEntry {
	var elements [][]byte
	for _, code := range slices.Sorted(maps.Keys(fees)) {
		elements = append(elements, fmt.Appendf(nil, `{"procedure_code":%q,"fee_cents":%d}`, code, fees[code]))
	}
	firstIndex := len(r.entries)
	r.submitCommand("set_fees", fmt.Appendf(nil, `{"fees":[%s]}`, bytes.Join(elements, []byte(","))))
	for entryCount := -1; entryCount < len(r.entries); r.applyRound() {
		entryCount = len(r.entries)
	}
	return r.entries[firstIndex:]
}

// BenchmarkReferenceRead reports the CPU time of BenchmarkApply with 8 partitions: with the compiled fees, and
// after set_fees has loaded every fee that the claims use. The followers take turns, so that other load on the
// machine slows them alike. Run it with -benchtime 1x.
func BenchmarkReferenceRead(b *testing.B) {
	const turnCount = 100
	table, loader := newApplyCluster(b, 8)
	rowCounts := []int{0, 30, 20_000}
	setups, claims := make([][]partitionEntry, len(rowCounts)), make([][]partitionEntry, len(rowCounts))
	for index, rowCount := range rowCounts {
		recorder := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
		fees := createFeeSchedule(b, rowCount)
		if rowCount > 0 {
			recorder.recordSetFees(fees)
		}
		setups[index], claims[index] = recorder.recordWorkloadWithFees(fees)
	}
	for b.Loop() {
		followers, cpuTimes := make([]*applyNode, len(rowCounts)), make([]time.Duration, len(rowCounts))
		for index := range followers {
			followers[index] = newApplyNode(b, table, loader)
			followers[index].replayEntries("setup", setups[index])
		}
		for turn := range turnCount {
			for index, entries := range claims {
				entries = entries[turn*len(entries)/turnCount : (turn+1)*len(entries)/turnCount]
				cpuTimes[index] += followers[index].replayEntries(fmt.Sprint("rows-", rowCounts[index]), entries)
			}
		}
		for index, rowCount := range rowCounts {
			b.ReportMetric(float64(cpuTimes[index])/applyClaimCount, fmt.Sprintf("ns/claim-with-%d-rows", rowCount))
		}
	}
}

// BenchmarkReferenceLoad reports what one replica of every partition, together, spends on one set_fees,
// the CPU time of the longest entry, and the heap that remains in use. Run it with -benchtime 1x.
func BenchmarkReferenceLoad(b *testing.B) {
	for _, partitionCount := range []int{8, 64} {
		for _, rowCount := range []int{30, 20_000} {
			b.Run(fmt.Sprintf("partitions=%d/rows=%d", partitionCount, rowCount), func(b *testing.B) {
				table, loader := newApplyCluster(b, partitionCount)
				recorder := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
				deployment := recorder.entries
				update := recorder.recordSetFees(createFeeSchedule(b, rowCount))
				for b.Loop() {
					follower := newApplyNode(b, table, loader)
					follower.replayEntries("setup", deployment)
					follower.measureUpdate(update)
				}
				runtime.KeepAlive(recorder)
			})
		}
	}
}

func readLiveHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func (n *applyNode) measureUpdate(entries []partitionEntry) {
	n.counts = applyCounts{}
	initialHeapBytes := readLiveHeapBytes()
	var totalTime, longestTime time.Duration
	for index := range entries {
		cpuTime := n.replayEntries("update", entries[index:index+1])
		totalTime, longestTime = totalTime+cpuTime, max(longestTime, cpuTime)
	}
	n.b.ReportMetric(float64(totalTime), "ns/op")
	n.b.ReportMetric(float64(longestTime), "longest-entry-ns")
	n.b.ReportMetric(float64(len(entries)), "entries/op")
	n.b.ReportMetric(float64(n.counts.writtenBytes), "written-B/op")
	n.b.ReportMetric(readLiveHeapBytes()-initialHeapBytes, "heap-B/op")
}
