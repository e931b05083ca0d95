package client

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/catalog"
	"github.com/nivara-health/quorate/internal/placement"
)

// topology is the cluster's description. Only leaders and pacers change after it is published.
type topology struct {
	clusterID string
	catalog   *catalog.Catalog
	placement placement.Table
	// routable lists the nodes that may receive requests, and nodesByID those of them with a known ID.
	routable  []*node
	nodesByID map[uint32]*node
	// leaders holds each partition's leader; 0 if unknown.
	leaders []atomic.Uint32
	// replicas holds each partition's routable nodes.
	replicas map[int][]*node
	// pacers is indexed by partition, and shared with earlier topologies.
	pacers []partitionPacer
}

// GetPartition returns the partition that holds the entities with entityID.
func (c *Client) GetPartition(ctx context.Context, entityID string) (int, error) {
	current, err := c.refresher.getTopology(ctx)
	if err != nil {
		return 0, err
	}
	return int(current.placement.GetPartition(placement.FormatEntity("", entityID))), nil
}

// GetClusterID returns the cluster's random ID, which a restore from a backup keeps.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	current, err := c.refresher.getTopology(ctx)
	if err != nil {
		return "", err
	}
	return current.clusterID, nil
}

func (t *topology) setLeader(partition int, leader uint32) {
	if partition < len(t.leaders) && t.leaders[partition].Load() != leader {
		t.leaders[partition].Store(leader)
	}
}

// runMonitor detects silent nodes and overdue attempts, and follows the servers' clock.
func (c *Client) runMonitor() {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for tickCount := 1; ; tickCount++ {
		select {
		case <-c.lifetime.Done():
			return
		case <-ticker.C:
		}
		c.mutex.Lock()
		nodes := slices.Collect(maps.Values(c.nodes))
		c.mutex.Unlock()
		for _, monitored := range nodes {
			monitored.checkSilence()
			if monitored.hasFallenSilent() {
				c.router.topology.Load().connectSuccessors(monitored)
			}
			if tickCount%int(time.Second/monitorInterval) == 0 {
				monitored.expireAttempts()
			}
		}
		c.clock.updateOffset()
		if tickCount%int(time.Second/monitorInterval) == 0 && !c.config.DisableDirectRouting &&
			c.router.topology.Load().hasUnknownLeader() {
			c.refresher.startRefresh()
		}
	}
}

// hasUnknownLeader reports whether a node that was added after t was loaded leads a partition. t may be nil.
func (t *topology) hasUnknownLeader() bool {
	for index := 0; t != nil && index < len(t.leaders); index++ {
		if leader := t.leaders[index].Load(); leader != 0 && t.nodesByID[leader] == nil {
			return true
		}
	}
	return false
}
