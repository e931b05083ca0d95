package config

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// ListHostedGroups returns the groups that have a replica on node when the cluster is created.
func (c *Cluster) ListHostedGroups(node group.NodeID) (ids []group.ID) {
	for partition, replicas := range c.PartitionReplicas {
		if slices.Contains(replicas, node) {
			ids = append(ids, group.ID(partition))
		}
	}
	if slices.Contains(c.ControlReplicas, node) {
		ids = append(ids, group.ControlID)
	}
	return ids
}
