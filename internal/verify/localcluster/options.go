package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
)

// Defaults of a new cluster.
const (
	DefaultNodeCount      = 5
	DefaultPartitionCount = 8
	DefaultReplicaCount   = 5
	DefaultDedupRetention = 168 * time.Hour

	DefaultGatewayName              = "bank"
	DefaultGatewayKeyRetention      = 24 * time.Hour
	DefaultGatewayRequestTimeout    = 10 * time.Second
	DefaultGatewayRequestsPerSecond = 100_000
	DefaultGatewayMaxConcurrency    = 4_096
)

const maxPort = 65535

// Options describe a cluster. A zero field selects the value of the cluster
// that Directory already holds, or else the default.
type Options struct {
	// Directory holds all files. If it is empty, the cluster gets a temporary
	// directory that Close removes.
	Directory string
	// Executable is the quorate binary. The default is the running program.
	Executable string
	// OverloadTimeout is that of Cluster.Client. The default is the users', so a caller that raises it states why.
	OverloadTimeout time.Duration

	// These five are fixed when the cluster is created.
	NodeCount      int
	PartitionCount int
	ReplicaCount   int
	DedupRetention time.Duration
	// BasePort is the port of n1; the gateway stub uses BasePort-1.
	BasePort int
	// DefaultBasePort replaces a zero BasePort in a new cluster. If it is zero too, free ports are reserved.
	DefaultBasePort int

	// UseTLS gives a new cluster https URLs and certificates.
	UseTLS bool

	// ArchiveLocationCount is 1 or 3 for a new cluster. The default is 1.
	ArchiveLocationCount int

	// ZoneCount gives the nodes of a new cluster the zones z1, z2 and so on, in turn.
	ZoneCount    int
	ReplaceAfter time.Duration
	// PreferredZone is that of config.Cluster.
	PreferredZone string
	// RoundTrips, unless zero, put a new cluster into three emulated regions, each with an archive location.
	RoundTrips RoundTrips

	// Gateway is how nodes call the stub. Its URLs are ignored.
	Gateway config.Gateway
	// AddModuleGateways lets the stub also stand in for each other gateway that the module in ModuleDirectory names.
	AddModuleGateways bool
	// UseBulkCalls gives the gateway of a new cluster the stub's bulk URL.
	UseBulkCalls bool
	// UseACH makes the stub accept payouts, and send signed events to the nodes. The cluster keeps that mode.
	UseACH bool
	// ModuleDirectory is a module to build and deploy. If it is empty, the
	// claims module is deployed, unless the cluster already has a module.
	ModuleDirectory string
	// LogHandlers makes nodes write the files that Cluster.FollowHandlerLogs reads.
	LogHandlers bool
	// NodeCPUs, if not empty, are the only CPUs on which nodes run. Regions divide them. It requires Linux.
	NodeCPUs []int
	// ConfigureNode edits each node's config when the cluster is created.
	ConfigureNode func(node *config.Node)
	// OnUnexpectedExit is called, from any goroutine, when a process ends other than by Kill or Stop.
	OnUnexpectedExit func(error)
}

func (o *Options) applyDefaults() {
	if o.RoundTrips != (RoundTrips{}) {
		o.NodeCount, o.ArchiveLocationCount = cmp.Or(o.NodeCount, DefaultRegionNodeCount), cmp.Or(o.ArchiveLocationCount, len(RegionNames))
	}
	o.NodeCount = cmp.Or(o.NodeCount, DefaultNodeCount)
	o.PartitionCount = cmp.Or(o.PartitionCount, DefaultPartitionCount)
	o.ReplicaCount = cmp.Or(o.ReplicaCount, min(o.NodeCount, DefaultReplicaCount))
	o.DedupRetention = cmp.Or(o.DedupRetention, DefaultDedupRetention)
	o.BasePort = cmp.Or(o.BasePort, o.DefaultBasePort)
}

func (o *Options) validatePorts() error {
	if o.NodeCount < 1 || o.NodeCount > config.MaxNodeCount {
		return fmt.Errorf("node count is %d, expected 1 to %d", o.NodeCount, config.MaxNodeCount)
	}
	if maximum := maxPort - o.NodeCount + 1; o.BasePort != 0 && (o.BasePort < 2 || o.BasePort > maximum) {
		return fmt.Errorf("base port is %d, expected 2 to %d for %d nodes", o.BasePort, maximum, o.NodeCount)
	}
	return nil
}

func (o *Options) validateRegions() error {
	if o.RoundTrips != (RoundTrips{}) && (o.NodeCount < len(RegionNames) || o.ZoneCount != 0 || o.ArchiveLocationCount != len(RegionNames)) {
		return fmt.Errorf("regions have %d nodes, %d other zones and %d archive locations, expected at least 3, none and 3",
			o.NodeCount, o.ZoneCount, o.ArchiveLocationCount)
	}
	return nil
}

// checkConflicts returns an error for each option that contradicts the existing cluster.
func (o *Options) checkConflicts(existing *config.Cluster, nodeCount, basePort int) error {
	// The config of a node that was added later has no replica lists.
	replicaCount := cmp.Or(len(existing.GetReplicas(0)), o.ReplicaCount)
	err := errors.Join(
		checkConflict("nodes", o.NodeCount, nodeCount),
		checkConflict("partitions", o.PartitionCount, existing.Placement.GetPartitionCount()),
		checkConflict("replicas", o.ReplicaCount, replicaCount),
		checkConflict("dedup-retention", o.DedupRetention, time.Duration(existing.DedupRetention)),
		checkConflict("base-port", o.BasePort, basePort),
		checkConflict("tls", o.UseTLS, existing.Nodes[0].UsesTLS()),
	)
	if err != nil {
		return fmt.Errorf("%s holds a cluster with other settings; omit these flags or use another directory:\n%w", o.Directory, err)
	}
	return nil
}

func checkConflict[T comparable](flag string, requested, existing T) error {
	var zero T
	if requested == zero || requested == existing {
		return nil
	}
	return fmt.Errorf("--%s is %v, but the cluster was created with %v", flag, requested, existing)
}

// CompleteGateway fills the zero name and limits of gateway with the defaults.
func CompleteGateway(gateway config.Gateway) config.Gateway {
	return mergeGateway(gateway, config.Gateway{
		Name:              DefaultGatewayName,
		URL:               gateway.URL,
		BulkURL:           gateway.BulkURL,
		LookupURL:         gateway.LookupURL,
		ListURL:           gateway.ListURL,
		AllowsPlainHTTP:   gateway.AllowsPlainHTTP,
		KeyRetention:      config.Duration(DefaultGatewayKeyRetention),
		RequestTimeout:    config.Duration(DefaultGatewayRequestTimeout),
		RequestsPerSecond: DefaultGatewayRequestsPerSecond,
		MaxConcurrency:    DefaultGatewayMaxConcurrency,
	})
}

// mergeGateway returns base with the non-zero name and limits of requested.
func mergeGateway(requested, base config.Gateway) config.Gateway {
	base.Name = cmp.Or(requested.Name, base.Name)
	base.KeyRetention = cmp.Or(requested.KeyRetention, base.KeyRetention)
	base.RequestTimeout = cmp.Or(requested.RequestTimeout, base.RequestTimeout)
	base.RequestsPerSecond = cmp.Or(requested.RequestsPerSecond, base.RequestsPerSecond)
	base.MaxConcurrency = cmp.Or(requested.MaxConcurrency, base.MaxConcurrency)
	return base
}
