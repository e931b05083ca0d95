package daemon

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/library/delay"
)

// catalogCheckInterval is how often a node looks, in memory, for versions that it has not recorded.
const catalogCheckInterval = 100 * time.Millisecond

// recordRequiredVersions keeps each deployed version that has Module.Required in the archive, until ctx ends.
func (i *instance) recordRequiredVersions(ctx context.Context) {
	isRecordedByCodeHash := map[string]bool{}
	for delay.SleepFor(ctx, catalogCheckInterval) {
		if err := i.recordNewVersions(ctx, isRecordedByCodeHash); err != nil {
			i.logger.Debug("cannot record a module version in the archive", "error", err)
			delay.SleepFor(ctx, archiveRetryInterval)
		}
	}
}

func (i *instance) recordNewVersions(ctx context.Context, isRecordedByCodeHash map[string]bool) error {
	current := i.node.GetCatalog()
	if current == nil {
		return nil
	}
	for _, module := range current.GetWireCatalog().GetModules() {
		for _, deployed := range module.Versions {
			if len(deployed.Manifest.GetRequired()) == 0 || isRecordedByCodeHash[string(deployed.CodeHash)] {
				continue
			}
			if err := i.ledgerArchive.RecordVersion(ctx, &i.config.Cluster, deployed); err != nil {
				return err
			}
			isRecordedByCodeHash[string(deployed.CodeHash)] = true
		}
	}
	return nil
}
