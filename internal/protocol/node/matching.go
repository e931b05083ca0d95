package node

import (
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

func (n *Node) createMatcher() *matching.Matcher {
	return matching.New(matching.Config{
		Cluster: n, ClusterConfig: n.config.Cluster, Loop: n.config.Runtime.NewLoop("matching"),
		Client: n.config.GatewayClient, ListHoldingPartitions: n.directory.ListHoldingPartitions, Logger: n.config.Logger,
		Archive: n.config.Archive,
	})
}

// GetMatcher returns the receiver of operators' statements and releases.
func (n *Node) GetMatcher() *matching.Matcher { return n.matcher }
