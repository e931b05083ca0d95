package daemon

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// garbageBytes may accumulate between two collections. Go's default, as much as is live,
	// would collect a small heap constantly and double the memory of full caches.
	garbageBytes = 256 << 20
	// minGarbagePercent bounds the collector's work on a heap that is larger than expected.
	minGarbagePercent    = 20
	garbageCheckInterval = time.Second
)

// getGarbagePercent returns the GOGC that allows about garbageBytes. Setting
// it stops the world, so currentPercent stays while it is within a quarter.
func getGarbagePercent(liveBytes uint64, currentPercent int) int {
	percent := max(int(100*garbageBytes/max(liveBytes, garbageBytes)), minGarbagePercent)
	if 4*max(percent, currentPercent) <= 5*min(percent, currentPercent) {
		return currentPercent
	}
	return percent
}

// startGarbageLimiter adapts GOGC to the live heap until stop is called. GOMEMLIMIT
// would instead collect without pause once the live heap exceeded a fixed size.
func startGarbageLimiter() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	// The ballast is never touched, so it occupies no memory. With it, a small heap needs no change of GOGC.
	ballast := make([]byte, garbageBytes)
	go func() {
		defer runtime.KeepAlive(ballast)
		samples, percent := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, 100
		for ticks := time.Tick(garbageCheckInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			runtimemetrics.Read(samples)
			if next := getGarbagePercent(samples[0].Value.Uint64(), percent); next != percent {
				debug.SetGCPercent(next)
				percent = next
			}
		}
	}()
	return stop
}
