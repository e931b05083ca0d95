package daemon

import (
	"errors"
	"fmt"
)

const placementValueName = "placement/1"

// checkPlacement refuses a table other than the one under which the store's rows and dedup records were written.
func (i *instance) checkPlacement() error {
	stored, err := i.store.GetNodeValue(placementValueName)
	if err != nil {
		return fmt.Errorf("read the placement's digest: %w", err)
	}
	digest := i.config.Cluster.Placement.ComputeDigest()
	if len(stored) == 0 {
		i.store.SetNodeValue(placementValueName, []byte(digest), nil)
	} else if string(stored) != digest {
		return errors.New("cluster.placement differs from that of the data directory; it is fixed when the cluster is created, so undo the edit")
	}
	return nil
}
