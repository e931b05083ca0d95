package daemon

import (
	"bytes"
	"os"
	"runtime/debug"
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
