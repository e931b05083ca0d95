package node

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

func (n *Node) createMatcher() *matching.Matcher {
	return matching.New(matching.Config{
		Cluster: n, ClusterConfig: n.config.Cluster, Loop: n.config.Runtime.NewLoop("matching"),
		Client: n.config.GatewayClient, ListHoldingPartitions: n.listHoldingPartitions, Logger: n.config.Logger,
		Archive: n.config.Archive,
	})
}

func (n *Node) listHoldingPartitions() (partitions []group.ID) {
	for hosted := range n.listHosted {
		if hosted.partition != nil && hosted.partition.IsHoldingPayments() {
			partitions = append(partitions, hosted.entry.id)
		}
	}
	return partitions
}

// GetMatcher returns the receiver of operators' statements and releases.
func (n *Node) GetMatcher() *matching.Matcher { return n.matcher }
