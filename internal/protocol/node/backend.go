package node

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/router"
	"github.com/nivara-health/quorate/internal/protocol/partition"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// Handle takes a client's request to the replica that can answer it, and sets
// request.Group where the operation implies it. It calls respond exactly once,
// from any goroutine, within 2 s for anything but a deployment, and never with
// CODE_NOT_LEADER. respond must not block.
func (n *Node) Handle(request *wire.Request, respond func(*wire.Response)) {
	switch operation := request.Operation.(type) {
	case *wire.Request_Command:
		request.Group = uint32(n.config.Cluster.Placement.GetPartition(operation.Command.GetHome()))
	case *wire.Request_FindReceipt:
		n.findReceipt(request, respond)
		return
	case *wire.Request_Query:
		request.Group = uint32(n.config.Cluster.Placement.GetPartition(operation.Query.GetHome()))
		if !operation.Query.GetSessionConsistency() {
			respond = n.timeBarrier.WrapResponder(respond)
		}
		n.indexQueries.HandleQuery(request, respond)
		return
	case *wire.Request_Administration, *wire.Request_ChangeNode, *wire.Request_Deploy:
		request.Group = uint32(group.ControlID)
	case *wire.Request_StageModule, *wire.Request_ActivateModule:
		router.RespondWithError(request, respond, wire.Code_CODE_FORBIDDEN, "only the control group may stage or activate a module")
		return
	case nil:
		router.RespondWithError(request, respond, wire.Code_CODE_INVALID_REQUEST, "operation is not set")
		return
	default:
		if request.Group == uint32(group.ControlID) {
			router.RespondWithError(request, respond, wire.Code_CODE_NOT_FOUND, "group is the control group, expected a partition")
			return
		}
	}
	if needsArchiveCheck(request) {
		n.routeAfterArchiveCheck(request, respond)
		return
	}
	n.router.Handle(request, respond)
}

// GetLeader returns the node that leads a group, or 0 if none is known.
func (n *Node) GetLeader(id group.ID) group.NodeID {
	if entry := n.directory.FindGroup(uint32(id)); entry != nil {
		return entry.GetLeader()
	}
	return 0
}

// Describe returns the cluster as this node knows it.
func (n *Node) Describe() *wire.ClusterDescription {
	cluster := n.config.Cluster
	description := &wire.ClusterDescription{
		ClusterId:       cluster.ID,
		PartitionCount:  uint32(cluster.Placement.RootPartitionCount),
		PlacementGroups: make(map[string]uint32, len(cluster.Placement.NamedGroups)),
		Control:         n.directory.GetControl().Describe(),
		ServerUnixNanos: n.GetUnixNanos(),
	}
	if current := n.GetCatalog(); current != nil {
		description.Catalog = current.GetWireCatalog()
	}
	for _, gateway := range cluster.Gateways {
		description.Gateways = append(description.Gateways, gateway.Name)
	}
	for name, partition := range cluster.Placement.NamedGroups {
		description.PlacementGroups[name] = uint32(partition)
	}
	for _, member := range topology.ListMembers(n.topology.Load()) {
		description.Nodes = append(description.Nodes, &wire.NodeDescription{Id: member.Id, Url: member.Url, Zone: member.Zone})
	}
	for _, entry := range n.directory.GetPartitions() {
		if !entry.IsSpare() {
			description.Partitions = append(description.Partitions, entry.Describe())
		} else if !entry.IsFounding.Load() {
			description.Spares = append(description.Spares, entry.Describe())
		}
	}
	return description
}

// GetCatalog returns the newest catalog that this node has seen, or nil.
func (n *Node) GetCatalog() *catalog.Catalog { return n.catalogs.GetCatalog() }

// RefreshCatalog calls done, within 0.5 s, once GetCatalog includes every deployment
// that had succeeded before the call, or the control group has not answered. done must not block.
func (n *Node) RefreshCatalog(done func()) { n.catalogs.Refresh(done) }

// ConfirmCatalog calls done with true once GetCatalog includes every change that had
// succeeded before the call, or with false if that cannot be established. done must not block.
func (n *Node) ConfirmCatalog(done func(isConfirmed bool)) { n.catalogs.ConfirmCatalog(done) }

// ConfirmDistribution calls done with true once more than half of the members have
// this node's current catalog, or with false after a second. done must not block.
func (n *Node) ConfirmDistribution(done func(isOnMajority bool)) {
	n.catalogs.ConfirmDistribution(n.config.ID, n.topology.Load, done)
}

// IsReady reports whether the hosted voters have a leader, have caught up and apply
// entries, and the node has a catalog and a token lease and awaits no check of the archive.
func (n *Node) IsReady() bool {
	return n.directory.IsReady(n.config.Runtime.GetElapsed()-n.creationTime) &&
		n.GetCatalog() != nil && n.HasTokenLease() && !n.isAwaitingArchiveCheck() && !n.isStopping.Load()
}

// GetUnixNanos returns the time that clients should follow, or 0 while the clock is untrusted.
func (n *Node) GetUnixNanos() int64 {
	if unixNanos, isTrusted := n.guard.ReadTrustedClock(); isTrusted {
		return unixNanos
	}
	return 0
}

// ConfirmClock records an operator's statement that this node's wall clock is right.
func (n *Node) ConfirmClock() error {
	n.gossipLoop.Post(n.guard.Confirm)
	return nil
}

// ForceRecovery lets this node's replica continue behind the archive if that has halted it,
// and otherwise cold-start its group with a bare majority.
func (n *Node) ForceRecovery(id group.ID) error {
	hosted := n.directory.FindHosted(id)
	if hosted == nil {
		return fmt.Errorf("node %s hosts no replica of %s", n.config.ID, directory.DescribeGroup(id))
	}
	if hosted.Partition != nil && hosted.Partition.GetColdStartCheck().IsBehindArchive() {
		hosted.Partition.GetColdStartCheck().AcceptDataLoss()
	} else {
		hosted.Replica.ForceRecovery()
	}
	return nil
}

// ReplicaReport describes one hosted replica.
type ReplicaReport struct {
	Group      group.ID
	Status     group.Status
	Details    replica.Details
	Divergence partition.Divergence
	ApplyDelay time.Duration
	// IsBehindArchive is true while the replica is halted because the archive holds entries that it lacks.
	IsBehindArchive bool
}

// ListReplicas describes the hosted replicas that are not retired, in order of group.
func (n *Node) ListReplicas() []ReplicaReport {
	var reports []ReplicaReport
	for hosted := range n.directory.ListHosted {
		report := ReplicaReport{Group: hosted.Entry.ID, Status: *hosted.Entry.Status.Load(), Details: hosted.Replica.GetDetails()}
		report.ApplyDelay = hosted.Replica.GetApplyDelay()
		if hosted.Partition != nil {
			report.Divergence, report.IsBehindArchive = hosted.Partition.GetDivergence(), hosted.Partition.GetColdStartCheck().IsBehindArchive()
		}
		if report.Details.Phase != replica.PhaseRetired {
			reports = append(reports, report)
		}
	}
	return reports
}

// GetTickInterval returns the time between two proposals of the node's leaders; 0 if they propose at once.
func (n *Node) GetTickInterval() time.Duration { return n.ticker.GetInterval() }

// GetTickDelay returns the time until the next tick.
func (n *Node) GetTickDelay() time.Duration {
	now := n.gossipLoop.GetElapsed()
	return n.ticker.GetNextTickTime(now) - now
}

// GetBusyShare returns the share of the node's processors that was in use in about the last 2 s; 0 if it is unknown.
func (n *Node) GetBusyShare() float64 { return n.reporter.GetBusyShare() }
