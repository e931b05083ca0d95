package daemon

// The archive lease shows only that a sole location answers reads, and an idle node writes nothing to it.

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

// soleProbeInterval is also the timeout of a probe.
const soleProbeInterval = 10 * time.Second

// probeSoleLocation returns when ctx ends. Only assessArchive uses its result, and never trusts a location without a zone.
func (i *instance) probeSoleLocation(ctx context.Context) {
	for interval := time.Duration(0); i.config.Archive.Zone != "" && delay.SleepFor(ctx, interval); {
		probeContext, cancel := context.WithTimeout(ctx, soleProbeInterval)
		err := i.ledgerArchive.ProbeWrite(probeContext, &i.config.Cluster, i.config.ID)
		cancel()
		i.isSoleLocationWritable.Store(err == nil)
		if interval = soleProbeInterval; err != nil {
			interval = degradedProbeInterval
		}
	}
}
