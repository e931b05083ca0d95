package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestLimitRevertedMemoryLosesAnAcknowledgedEntry(t *testing.T) {
	c := startClusterWithMarkers(t, 3)
	c.history.mayFork = true
	leader, reverted, lagging := c.machines[0], c.machines[1], c.machines[2]
	c.isolateMachines(lagging)
	reverted.killProcess()
	oldDisk, oldMarker := reverted.disk.Clone(), slices.Clone(reverted.markerRegion)
	reverted.startProcess()
	c.waitForCommit()
	acknowledged := c.history.lastAcknowledged

	leader.killProcess()
	reverted.replaceDisk(oldDisk)
	c.RunFor(time.Second)
	reverted.markerRegion = oldMarker
	reverted.startProcess()
	c.healNetwork()
	c.RunFor(15 * time.Second)
	knownbug.ExpectLimit(t, "K6", func() error {
		if term := c.history.terms[acknowledged.Index]; term != acknowledged.Term {
			return fmt.Errorf("acknowledged entry %d has term %d, expected %d", acknowledged.Index, term, acknowledged.Term)
		}
		return nil
	})
}
