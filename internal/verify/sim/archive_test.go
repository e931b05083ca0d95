//go:build long && !race

package sim

import "testing"

func TestArchiveHasNoGapAfterItsMountDrops(t *testing.T) {
	runFaultAlone(t, "archive_mount_dropped", 10)
}
