package daemon

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestAllocateUninitializedLeavesReusedPagesUnmapped(t *testing.T) {
	const size = 512 << 20
	// The second allocation reuses the pages of the first.
	for range 2 {
		debug.FreeOSMemory()
		reserve, pageFlags := allocateUninitialized(size), make([]byte, size/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE,
			uintptr(unsafe.Pointer(&reserve[0])), size, uintptr(unsafe.Pointer(&pageFlags[0])))
		if errno != 0 {
			t.Fatalf("mincore: %v", errno)
		}
		if residentCount := bytes.Count(pageFlags, []byte{1}); residentCount > len(pageFlags)/2 {
			t.Fatalf("%d of %d pages are resident, expected at most half", residentCount, len(pageFlags))
		}
	}
}

func TestHugeHeapDoesNotPostponeCollections(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	getHeapGoal := func() uint64 {
		samples := []runtimemetrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		runtimemetrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	debug.FreeOSMemory()
	previousGoal := getHeapGoal()
	startHugeHeap(t.Context(), func() bool { return true })
	runtime.GC()
	if goal := getHeapGoal(); goal > previousGoal+hugeHeapBytes {
		t.Fatalf("the heap goal is %d bytes, expected about %d", goal, previousGoal)
	}
}
