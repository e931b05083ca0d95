package daemon

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// mapCodeOnHugePages asks the kernel to cache the executable's code and constants in huge pages, which all its processes
// then share. Each entry runs through hundreds of small pages, and in a virtual machine a miss in the TLB costs more than
// most functions (journal/apply-path.md). Copying the code to anonymous memory would work on more kernels, but
// each process would have its own copy, and profilers would lose its symbols.
func mapCodeOnHugePages() {
	executable, err := os.Executable()
	if err != nil {
		return
	}
	mappings, _ := os.ReadFile("/proc/self/maps") // Without it, the pages stay small.
	for _, mapping := range listReadOnlyMappings(string(mappings), executable) {
		// It fails before Linux 6.1, and on a file system without huge pages. It changes no content.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.start, mapping.end-mapping.start, unix.MADV_COLLAPSE)
	}
}

type addressRange struct{ start, end uintptr }

// listReadOnlyMappings takes the content of /proc/self/maps.
func listReadOnlyMappings(mappings, path string) (ranges []addressRange) {
	for line := range strings.Lines(mappings) {
		var mapping addressRange
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &mapping.start, &mapping.end, &permissions)
		if err == nil && strings.HasPrefix(permissions, "r-") && strings.HasSuffix(line, " "+path+"\n") {
			ranges = append(ranges, mapping)
		}
	}
	return ranges
}
