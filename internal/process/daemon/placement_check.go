package daemon

import (
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
)

var errPlacementEdited = errors.New("cluster.placement differs from that of the data directory; it is fixed when the cluster is created, so undo the edit. " +
	"If the directory was created under the wrong one, which the peers refused, delete it instead")

// checkPlacement refuses a table other than the one under which the store's rows and dedup records were written.
// A store without entries has none, as after a start in which every peer refused the node's table.
func (i *instance) checkPlacement() error {
	stored, err := i.store.GetNodeValue(provision.PlacementValueName)
	if err != nil {
		return fmt.Errorf("read the placement's digest: %w", err)
	}
	digest := i.config.Cluster.Placement.ComputeDigest()
	if len(stored) == 0 || !i.store.HasEntries() {
		i.store.SetNodeValue(provision.PlacementValueName, []byte(digest), nil)
	} else if string(stored) != digest {
		return errPlacementEdited
	}
	return nil
}

// checkStoredConfig refuses a restart that checkPlacement would end. A file that this build cannot read may suit the next one.
func (i *instance) checkStoredConfig() error {
	if stored, err := config.ReadNode(i.configPath); err == nil && stored.Cluster.Placement.ComputeDigest() != i.config.Cluster.Placement.ComputeDigest() {
		return errPlacementEdited
	}
	return nil
}
