// Package config defines the files that describe a cluster and a node.
package config

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/placement"
)

// Duration is a time.Duration that JSON holds as a string such as "168h".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// DefaultReplaceAfter is the value of a zero Cluster.ReplaceAfter.
const DefaultReplaceAfter = 5 * time.Minute

// Cluster is what every node knows from the cluster's creation. Nodes and the
// replica lists are only initial values: the control group holds the current
// ones. A node that was added later has itself and its seeds, and no replica lists.
type Cluster struct {
	// ID is random; nodes of different clusters refuse each other.
	ID        string          `json:"id"`
	Nodes     []Peer          `json:"nodes"`
	Placement placement.Table `json:"placement"`
	// AddedPartitionCount is set by a restore, to the partitions that its predecessors have added beyond the
	// root table. PartitionReplicas and AuditMemberships cover them.
	AddedPartitionCount int `json:"added_partition_count,omitempty"`
	// PartitionReplicas lists the nodes of each partition; the first is its preferred leader.
	PartitionReplicas [][]group.NodeID `json:"partition_replicas,omitempty"`
	ControlReplicas   []group.NodeID   `json:"control_replicas,omitempty"`
	DedupRetention    Duration         `json:"dedup_retention"`
	Gateways          []Gateway        `json:"gateways"`
	// AuditMemberships holds each partition's founding membership, signed by the audit authority.
	AuditMemberships []string `json:"audit_memberships"`
	// ProtocolVersion is the version at creation; 0 means version.First. The control group records upgrades.
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	// CreatedAt precedes every command of this cluster and of those that it continues. Older releases set none.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// IsRestored holds each gateway's payments until they have been matched once under this ID.
	IsRestored bool `json:"restored,omitempty"`
	// HoldCauses is set by a restore. Unless it is empty, only an operator ends that hold.
	HoldCauses []HoldCause `json:"hold_causes,omitempty"`
	// LostGateways was set by a restore of an earlier release, for the gateways that its lost history may have had and its backup lacks.
	LostGateways map[string]*LostScopes `json:"lost_gateways,omitempty"`
	// PredecessorRequestTimeout is set by a restore. Its hold outlasts a call with this timeout, whatever Gateways say.
	PredecessorRequestTimeout Duration `json:"predecessor_request_timeout,omitzero"`
	// ReplaceAfter is the silence after which a node's replicas are rebuilt on other nodes.
	ReplaceAfter Duration `json:"replace_after,omitzero"`
	// OIDC is zero unless the nodes accept an issuer's tokens.
	OIDC OIDC `json:"oidc,omitzero"`
	// TenantRequestsPerSecond bounds the requests of one tenant to one node.
	TenantRequestsPerSecond int `json:"tenant_requests_per_second,omitempty"`
	// StrictReadLog answers a read only once the archive has its record. It is off by default, because each read then waits for a write
	// there, and an outage of the archive stops all reads. Set it where no record may be lost (journal/read-log.md).
	StrictReadLog bool `json:"strict_read_log,omitempty"`
	// PreferredZone, if set, has the leaders unless it is down, overloaded, or 100 ms slower than another zone.
	PreferredZone string `json:"preferred_zone,omitempty"`
	// ZoneOrder, if set, lists all zones of a new cluster from the best for its leaders to the worst. Measured round trips replace it.
	ZoneOrder []string `json:"zone_order,omitempty"`
	// DisableBalancing keeps replicas and preferred leaders where they are, unless a node is
	// dead or drained. It is off by default; set it for a hand-made placement (journal/placement.md).
	DisableBalancing bool `json:"disable_balancing,omitempty"`
}

// Peer is a node's address. One port serves clients and peers.
type Peer struct {
	ID  group.NodeID `json:"id"`
	URL string       `json:"url"`
	// Zone names the machines that can fail together. All nodes have one, or none has.
	Zone string `json:"zone,omitempty"`
}
