package daemon

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// garbageBytes may accumulate between two collections. Go's default, as much as is live,
	// would collect a small heap constantly and double the memory of full caches.
	garbageBytes = 256 << 20
	// minGarbagePercent bounds the collector's work on a heap that is larger than expected.
	minGarbagePercent = 20
	maxGarbagePercent = 1000
	heapCheckInterval = 250 * time.Millisecond
)

// getGarbagePercent returns the GOGC that allows about garbageBytes. Setting
// it stops the world, so currentPercent stays while it is within a quarter.
func getGarbagePercent(liveBytes uint64, currentPercent int) int {
	percent := min(max(int(100*garbageBytes/max(liveBytes, 1<<20)), minGarbagePercent), maxGarbagePercent)
	if 4*max(percent, currentPercent) <= 5*min(percent, currentPercent) {
		return currentPercent
	}
	return percent
}

// limitGarbage adapts GOGC to the live heap until ctx ends. GOMEMLIMIT
// would instead collect without pause once the live heap exceeded a fixed size.
func limitGarbage(ctx context.Context) {
	percent := maxGarbagePercent
	debug.SetGCPercent(percent)
	watchLiveHeap(ctx, func(liveBytes uint64) {
		if next := getGarbagePercent(liveBytes, percent); next != percent {
			debug.SetGCPercent(next)
			percent = next
		}
	})
}

// watchLiveHeap calls onChange soon after each collection, until ctx ends.
func watchLiveHeap(ctx context.Context, onChange func(liveBytes uint64)) {
	samples, liveBytes := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, uint64(0)
	for ticks := time.Tick(heapCheckInterval); ; {
		if runtimemetrics.Read(samples); samples[0].Value.Uint64() != liveBytes {
			liveBytes = samples[0].Value.Uint64()
			onChange(liveBytes)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}
