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

// SupplyStatement makes this node match the payments of gateway against statement.
func (n *Node) SupplyStatement(gateway string, statement *matching.Statement, done func(error)) {
	n.matcher.SupplyStatement(gateway, statement, done)
}
