package daemon

import (
	"context"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugeHeapBytes hold a heap with full caches, and initialHugeHeapBytes that of a small state.
	hugeHeapBytes        = 1792 << 20
	initialHugeHeapBytes = 384 << 20
	hugePageBytes        = 2 << 20
	// maxHeapBytes bounds the addresses of the heap, which grows upwards.
	maxHeapBytes = 1 << 40
	// While the node serves, a slow fault is followed by a pause of growthPauseFactor times its duration.
	// The allocator needs the new pages only at the end of the next cycle of the collector.
	growthPauseFactor = 4
	pagesPerCheck     = 16
)

// startHugeHeap backs the lowest addresses of the heap, which the allocator prefers, with huge
// pages. Go has no setting for that. It must run before the process has allocated much.
//
// In a virtual machine the first fault on a huge page can take 9 ms. So one goroutine
// takes these faults ahead of the allocator, until ctx ends. Those include the pages that the
// runtime has released to keep its limit, so it stops wherever hasSpareMemory is false.
func startHugeHeap(ctx context.Context, hasSpareMemory func() bool) {
	reserve := allocateUninitialized(hugeHeapBytes)
	err := unix.Madvise(reserve, unix.MADV_HUGEPAGE)
	// Go never unmaps its heap, and populating changes no content, so the range may hold other objects.
	address := uintptr(unsafe.Pointer(&reserve[0]))
	// While reserve counts as live, the next collection waits for as much garbage or more.
	runtime.GC()
	if err != nil {
		return // The kernel has no transparent huge pages.
	}
	populatePages := func(size uint64, pauseFactor time.Duration) {
		// This fails before Linux 5.14.
		for offset := uintptr(0); offset < uintptr(min(size, hugeHeapBytes)); offset += hugePageBytes {
			if offset%(pagesPerCheck*hugePageBytes) == 0 && !hasSpareMemory() {
				return
			}
			adviseHugePage(address+offset, 1, unix.MADV_POPULATE_WRITE, pauseFactor)
		}
	}
	// Above the reserve, the runtime returns unused pages to the kernel.
	go collapseMappings(ctx, addressRange{address, address + maxHeapBytes})
	go func() {
		populatePages(initialHugeHeapBytes, 0)
		watchLiveHeap(ctx, func(liveBytes uint64) { populatePages(liveBytes+garbageBytes*5/4, growthPauseFactor) })
	}()
}

// allocateUninitialized touches only the first of size bytes. make would clear them all, and so make
// them resident, whenever the allocation begins in a page that the process has used before.
func allocateUninitialized(size int) []byte {
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), size)
}
