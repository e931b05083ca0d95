package node

import "github.com/nivara-health/quorate/internal/library/version"

// GetProtocolVersion returns the cluster's protocol version, as far as this node knows.
func (n *Node) GetProtocolVersion() uint32 {
	active := max(n.config.Cluster.ProtocolVersion, version.First)
	if current := n.GetCatalog(); current != nil {
		active = max(active, current.GetWireCatalog().GetProtocolVersion())
	}
	return active
}

// upgradeStorageFormat waits for the protocol version that ends the rollback to an earlier release.
func (n *Node) upgradeStorageFormat() {
	if active := n.GetProtocolVersion(); version.StagedLogEntries.AppliesAt(active) {
		n.config.Store.EnableStagedEntries()
	} else if version.SegmentFiles.AppliesAt(active) {
		n.config.Store.UpgradeFormat()
	}
}
