package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/group"
)

// recordDrain returns the entries with the results of all pending payouts.
func (r *logRecorder) recordDrain() (entries []partitionEntry, resultCount int) {
	firstIndex := len(r.entries)
	for previousCount := -1; previousCount < resultCount; r.applyRound() {
		previousCount = resultCount
		r.runOnLoop(func() error {
			for partition := range group.ID(len(r.leaders)) {
				itemCount := len(r.leaders[partition].items)
				r.addPayoutResults(partition)
				resultCount += len(r.leaders[partition].items) - itemCount
			}
			return nil
		})
	}
	return r.entries[firstIndex:], resultCount
}

// BenchmarkDrain reports what one follower spends on the result of a payout that an outage
// has left on disk. Run it with -benchtime 1x.
func BenchmarkDrain(b *testing.B) {
	table, loader := newApplyCluster(b, 8)
	recorder := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
	recorder.isGatewayDown = true
	queued := slices.Concat(recorder.recordWorkload())
	drain, resultCount := recorder.recordDrain()
	for b.Loop() {
		follower := newApplyNode(b, table, loader)
		follower.replayEntries("setup", queued)
		time.Sleep(6 * time.Second) // The store moves its dirty rows to the engine every 4 s.
		before := follower.store.GetStatistics()
		cpuTime := follower.replayEntries("drain", drain)
		after := follower.store.GetStatistics()
		require.Zero(b, follower.machines[0].GetOutboxes().ListOutboxes()[0].PendingCount)
		for unit, total := range map[string]uint64{
			"ns/op":           uint64(cpuTime),
			"engine-reads/op": after.EngineReadCount - before.EngineReadCount,
			"cached-B/op":     after.ReadCacheAllocatedBytes - before.ReadCacheAllocatedBytes,
		} {
			b.ReportMetric(float64(total)/float64(resultCount), unit)
		}
	}
}
