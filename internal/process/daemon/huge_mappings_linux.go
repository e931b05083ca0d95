package daemon

// A tick runs through the program, the compiled module, the guest's memory and the runtime's own tables, and a TLB
// miss in a virtual machine costs as much as 100 instructions. Their owners have no setting for huge pages, so this
// file finds them in the process's mappings. A private copy of the program would gain less: the nodes of one
// machine would no longer share its cache lines. See journal/engine-tuning.md.

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	// A range is collapsed once 1/minResidentDivisor of it is resident, which bounds the memory that this adds.
	minResidentDivisor = 8
	// The interval between two searches doubles, since a node maps little after its modules are loaded.
	minCollapseInterval = time.Second
	maxCollapseInterval = 5 * time.Minute
)

// addressRange is the addresses from start to before end.
type addressRange struct{ start, end uintptr }

// collapseMappings backs what is in use outside excluded with huge pages, until ctx ends. That fails before Linux 6.1.
func collapseMappings(ctx context.Context, excluded addressRange) {
	// MADV_COLLAPSE itself ignores this setting.
	if setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); bytes.Contains(setting, []byte("[never]")) {
		return
	}
	for interval := minCollapseInterval; delay.SleepFor(ctx, interval); interval = min(2*interval, maxCollapseInterval) {
		for _, address := range listCollapsibleAddresses(excluded) {
			adviseHugePage(address, hugePageBytes, unix.MADV_COLLAPSE, growthPauseFactor)
		}
	}
}

// listCollapsibleAddresses returns the start of each such range of hugePageBytes, in the program's file or in anonymous memory.
func listCollapsibleAddresses(excluded addressRange) (addresses []uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	executable, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	// A hardened service unit may answer mincore by killing the process.
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	defer pageMap.Close()
	for _, mapping := range mappings {
		if !mapping.Perms.Read || mapping.Perms.Shared || mapping.Pathname != "" && mapping.Pathname != executable {
			continue
		}
		for address := (mapping.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); address+hugePageBytes <= mapping.EndAddr; address += hugePageBytes {
			if (address < excluded.start || address >= excluded.end) && isRangeInUse(pageMap, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

func isRangeInUse(pageMap *os.File, address uintptr) bool {
	const entryBytes, presentBit = 8, 63
	pageCount, presentCount := hugePageBytes/os.Getpagesize(), 0
	entries := make([]byte, pageCount*entryBytes)
	_, _ = pageMap.ReadAt(entries, int64(address)/int64(os.Getpagesize())*entryBytes) // Pages that are not read count as absent.
	for entry := range slices.Chunk(entries, entryBytes) {
		presentCount += int(binary.NativeEndian.Uint64(entry) >> presentBit)
	}
	return presentCount >= pageCount/minResidentDivisor
}

// adviseHugePage takes one page, since a call holds the lock of the address space. advice must
// change no content, because the range may have been mapped again. A failure leaves small pages.
func adviseHugePage(address, byteCount, advice uintptr, pauseFactor time.Duration) {
	startTime := time.Now()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, advice)
	if duration := time.Since(startTime); duration > time.Millisecond {
		time.Sleep(pauseFactor * duration)
	}
}
