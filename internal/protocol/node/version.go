package node

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/library/version"
)

// GetProtocolVersion returns the protocol version that this node proposes: the cluster's, as far as it knows, but at least version.OldestServed.
func (n *Node) GetProtocolVersion() uint32 {
	return max(n.GetRecordedProtocolVersion(), n.getMinProtocolVersion())
}

// GetRecordedProtocolVersion returns the version of the config or the catalog. It is below version.OldestServed
// on the data of an earlier release, until the control group has raised it.
func (n *Node) GetRecordedProtocolVersion() uint32 {
	recorded := n.config.Cluster.ProtocolVersion
	if current := n.GetCatalog(); current != nil {
		recorded = max(recorded, current.GetWireCatalog().GetProtocolVersion())
	}
	return recorded
}

func (n *Node) getMinProtocolVersion() uint32 {
	return cmp.Or(n.config.MinProtocolVersion, version.OldestServed)
}

// upgradeStorageFormat waits for the record of the protocol version that ends the rollback to an earlier release.
func (n *Node) upgradeStorageFormat() {
	if version.StagedLogEntries.AppliesAt(n.GetRecordedProtocolVersion()) {
		n.config.Store.EnableStagedEntries()
	}
}
