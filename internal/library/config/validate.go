package config

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Limits of a cluster.
const (
	MaxNodeCount      = 1000
	MaxPartitionCount = 1024
	MaxReplicaCount   = 7
	MinDedupRetention = time.Second
	MinReplaceAfter   = time.Second
	MaxZoneBytes      = 64
)

// GetPeer returns the node with the given ID.
func (c *Cluster) GetPeer(id group.NodeID) (Peer, bool) {
	index := slices.IndexFunc(c.Nodes, func(peer Peer) bool { return peer.ID == id })
	if index < 0 {
		return Peer{}, false
	}
	return c.Nodes[index], true
}

// GetReplicas returns the nodes that host a group, or nil if there is no such group.
func (c *Cluster) GetReplicas(id group.ID) []group.NodeID {
	if id == group.ControlID {
		return c.ControlReplicas
	}
	if int(id) >= len(c.PartitionReplicas) {
		return nil
	}
	return c.PartitionReplicas[id]
}

// Validate returns an error that names the first invalid field.
func (c *Cluster) Validate() error {
	if c.ID == "" {
		return errors.New("id is empty")
	}
	if retention := time.Duration(c.DedupRetention); retention < MinDedupRetention {
		return fmt.Errorf("dedup_retention is %s, expected at least %s", retention, MinDedupRetention)
	}
	if delay := time.Duration(c.ReplaceAfter); delay != 0 && delay < MinReplaceAfter {
		return fmt.Errorf("replace_after is %s, expected at least %s", delay, MinReplaceAfter)
	}
	for _, validate := range []func() error{c.validateNodes, c.validatePlacement, c.validateGateways, c.validateTenants} {
		if err := validate(); err != nil {
			return err
		}
	}
	return nil
}

// CheckPreferredZone requires that Nodes lists all nodes, which the config of an added node does not.
func (c *Cluster) CheckPreferredZone() error {
	if c.PreferredZone != "" && !slices.ContainsFunc(c.Nodes, func(peer Peer) bool { return peer.Zone == c.PreferredZone }) {
		return fmt.Errorf("preferred_zone is %q, expected the zone of a node", c.PreferredZone)
	}
	return nil
}

// GetZoneRank returns the index of zone in ZoneOrder, or 0 if it is not there.
func (c *Cluster) GetZoneRank(zone string) uint32 {
	return uint32(max(slices.Index(c.ZoneOrder, zone), 0))
}

// CheckZoneOrder requires that Nodes lists all nodes, like CheckPreferredZone.
func (c *Cluster) CheckZoneOrder() error {
	if len(c.ZoneOrder) == 0 {
		return nil
	}
	var zones []string
	for _, peer := range c.Nodes {
		zones = append(zones, peer.Zone)
	}
	slices.Sort(zones)
	if zones = slices.Compact(zones); !slices.Equal(zones, slices.Sorted(slices.Values(c.ZoneOrder))) || zones[0] == "" {
		return fmt.Errorf("zone_order is %q, expected each of the nodes' zones once: %q", c.ZoneOrder, zones)
	}
	if c.PreferredZone != "" && c.PreferredZone != c.ZoneOrder[0] {
		return fmt.Errorf("zone_order begins with %q, expected the preferred_zone %q", c.ZoneOrder[0], c.PreferredZone)
	}
	return nil
}

func (c *Cluster) validateNodes() error {
	if len(c.Nodes) < 1 || len(c.Nodes) > MaxNodeCount {
		return fmt.Errorf("nodes has %d entries, expected 1 to %d", len(c.Nodes), MaxNodeCount)
	}
	for index, peer := range c.Nodes {
		isDuplicate := func(other Peer) bool { return other.ID == peer.ID || other.URL == peer.URL }
		if peer.ID == 0 || slices.ContainsFunc(c.Nodes[:index], isDuplicate) {
			return fmt.Errorf("nodes[%d] has id %d and url %q, expected both unique and id above 0", index, peer.ID, peer.URL)
		}
		if err := peer.Validate(); err != nil {
			return fmt.Errorf("nodes[%d].%w", index, err)
		}
		if (peer.Zone == "") != (c.Nodes[0].Zone == "") {
			return fmt.Errorf("nodes[%d].zone is %q and nodes[0].zone is %q, expected a zone for all nodes or for none", index, peer.Zone, c.Nodes[0].Zone)
		}
	}
	return nil
}

// Validate checks the URL and the zone.
func (p Peer) Validate() error {
	isInvalid := func(r rune) bool { return r <= ' ' || r > '~' }
	if len(p.Zone) > MaxZoneBytes || strings.ContainsFunc(p.Zone, isInvalid) {
		return fmt.Errorf("zone is %.80q, expected at most %d printable ASCII characters without spaces", p.Zone, MaxZoneBytes)
	}
	return p.ValidateURL()
}

func (c *Cluster) validatePlacement() error {
	partitionCount := c.Placement.RootPartitionCount
	if partitionCount < 1 || partitionCount > MaxPartitionCount {
		return fmt.Errorf("placement.partition_count is %d, expected 1 to %d", partitionCount, MaxPartitionCount)
	}
	for name, partition := range c.Placement.NamedGroups {
		if int(partition) >= partitionCount {
			return fmt.Errorf("placement.named_groups.%s is %d, expected below %d", name, partition, partitionCount)
		}
	}
	if c.AddedPartitionCount < 0 || c.AddedPartitionCount > MaxTotalPartitionCount-partitionCount {
		return fmt.Errorf("added_partition_count is %d, expected 0 to %d", c.AddedPartitionCount, MaxTotalPartitionCount-partitionCount)
	}
	if c.PartitionReplicas == nil && c.ControlReplicas == nil {
		return nil
	}
	if len(c.PartitionReplicas) != c.GetTotalPartitionCount() {
		return fmt.Errorf("partition_replicas has %d entries, expected %d", len(c.PartitionReplicas), c.GetTotalPartitionCount())
	}
	for partition, replicas := range c.PartitionReplicas {
		if err := c.validateReplicas(replicas); err != nil {
			return fmt.Errorf("partition_replicas[%d] %w", partition, err)
		}
	}
	if err := c.validateReplicas(c.ControlReplicas); err != nil {
		return fmt.Errorf("control_replicas %w", err)
	}
	return nil
}

func (c *Cluster) validateReplicas(replicas []group.NodeID) error {
	if len(replicas) < 1 || len(replicas) > MaxReplicaCount {
		return fmt.Errorf("has %d entries, expected 1 to %d", len(replicas), MaxReplicaCount)
	}
	for index, id := range replicas {
		if _, found := c.GetPeer(id); !found || slices.Contains(replicas[:index], id) {
			return fmt.Errorf("has node %d, which is repeated or not in nodes", id)
		}
	}
	return nil
}

func isHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
