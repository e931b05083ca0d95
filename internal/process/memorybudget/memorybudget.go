// Package memorybudget keeps a process that has a store within one budget.
//
// Each use of memory has a bound for the node, but the bounds add up to more than a node's budget, since they are rarely reached
// together. When they are, the two uses that no answer depends on give way: first the collector's garbage, and then the caches.
package memorybudget

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// A node's budget is baseBudgetBytes, and scaledCacheBytes for each step of cache_scale above 1.
	baseBudgetBytes  = 2 << 30
	scaledCacheBytes = 1056 << 20
	// budgetMarginBytes is for the program's text, and for growth until the evictions take effect.
	budgetMarginBytes = 320 << 20
	// minGarbageBytes bounds the collector's work.
	minGarbageBytes = 128 << 20
	sampleInterval  = 100 * time.Millisecond
)

// memoryUsage is a sample of the process.
type memoryUsage struct {
	// cacheBytes is a part of liveBytes. runtimeBytes counts stacks, metadata and fragmentation, and
	// foreignBytes the resident memory outside the Go runtime: Pebble's caches, and the instances of modules.
	liveBytes, cacheBytes, runtimeBytes, foreignBytes int64
}

// divideBudget returns the runtime's memory limit, and the memory that remains for the caches. The
// limit stays above the live heap, where the collector would otherwise run without pause.
func (u memoryUsage) divideBudget(budgetBytes int64) (runtimeLimitBytes, cacheLimitBytes int64) {
	availableBytes := budgetBytes - budgetMarginBytes - u.foreignBytes
	requiredBytes := u.runtimeBytes + u.liveBytes + max(minGarbageBytes, u.liveBytes/12)
	return max(availableBytes, requiredBytes), u.cacheBytes + availableBytes - requiredBytes
}

func sampleMemory(store *storage.Store) memoryUsage {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	runtimemetrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	mappedBytes := getBytes(1) - getBytes(2)
	return memoryUsage{
		liveBytes: getBytes(0), cacheBytes: store.GetCacheBytes(), runtimeBytes: mappedBytes - getBytes(3) - getBytes(4),
		foreignBytes: max(readAnonymousBytes()-mappedBytes, 0),
	}
}

// readAnonymousBytes returns the resident memory that no file backs, or 0 on a system without procfs.
func readAnonymousBytes() int64 {
	var totalPages, residentPages, filePages int64
	content, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages, &filePages); err != nil {
		return 0
	}
	return (residentPages - filePages) * int64(os.Getpagesize())
}

// StartEnforcement sets the runtime's memory limit and the size of the caches of store, until stop. It does nothing if IsCollectorTuned.
func StartEnforcement(store *storage.Store, cacheScale int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	if !IsCollectorTuned() {
		running.Go(func() { enforceBudget(ctx, store, cacheScale) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func enforceBudget(ctx context.Context, store *storage.Store, cacheScale int) {
	const minChangeBytes = 16 << 20 // A change of the limit stops the world.
	currentLimitBytes := int64(0)
	defer debug.SetMemoryLimit(math.MaxInt64)
	var usage memoryUsage
	for ticks := time.Tick(sampleInterval); ; {
		previous := usage
		if usage = sampleMemory(store); usage.liveBytes == previous.liveBytes {
			usage.cacheBytes = previous.cacheBytes // Only a collection measures the live heap.
		}
		runtimeLimitBytes, cacheLimitBytes := usage.divideBudget(getAffordableBytes(cacheScale))
		if store.LimitCaches(cacheLimitBytes); max(runtimeLimitBytes-currentLimitBytes, currentLimitBytes-runtimeLimitBytes) >= minChangeBytes {
			debug.SetMemoryLimit(runtimeLimitBytes)
			currentLimitBytes = runtimeLimitBytes
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func getBudgetBytes(cacheScale int) int64 {
	return baseBudgetBytes + int64(cacheScale-1)*scaledCacheBytes
}

// HasSpareMemory reports whether the process may make further pages resident that it does not need yet.
func HasSpareMemory(cacheScale int) bool {
	return IsCollectorTuned() || readAnonymousBytes() < getAffordableBytes(cacheScale)-budgetMarginBytes
}

// IsCollectorTuned reports whether the operator has set GOGC or GOMEMLIMIT.
func IsCollectorTuned() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }
