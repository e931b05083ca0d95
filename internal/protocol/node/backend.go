package node

import (
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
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
	case *wire.Request_Administration, *wire.Request_ChangeNode, *wire.Request_Deploy:
		request.Group = uint32(group.ControlID)
	case *wire.Request_StageModule, *wire.Request_ActivateModule:
		respondWithError(request, respond, wire.Code_CODE_FORBIDDEN, "only the control group may stage or activate a module")
		return
	case nil:
		respondWithError(request, respond, wire.Code_CODE_INVALID_REQUEST, "operation is not set")
		return
	default:
		if request.Group == uint32(group.ControlID) {
			respondWithError(request, respond, wire.Code_CODE_NOT_FOUND, "group is the control group, expected a partition")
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
	if entry := n.directory.findGroup(uint32(id)); entry != nil {
		return entry.getLeader()
	}
	return 0
}

// Describe returns the cluster as this node knows it.
func (n *Node) Describe() *wire.ClusterDescription {
	cluster := n.config.Cluster
	description := &wire.ClusterDescription{
		ClusterId:       cluster.ID,
		PartitionCount:  uint32(cluster.Placement.PartitionCount),
		PlacementGroups: make(map[string]uint32, len(cluster.Placement.NamedGroups)),
		Control:         n.directory.getControl().describe(),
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
		description.Nodes = append(description.Nodes, &wire.NodeDescription{Id: member.Id, Url: member.Url})
	}
	for _, entry := range n.directory.getPartitions() {
		description.Partitions = append(description.Partitions, entry.describe())
	}
	return description
}

func (e *groupEntry) describe() *wire.GroupDescription {
	return &wire.GroupDescription{Id: uint32(e.id), LeaderNode: uint32(e.getLeader()), ReplicaNodes: e.placement.Load().GetReplicas()}
}

// GetCatalog returns the newest catalog that this node has seen, or nil.
func (n *Node) GetCatalog() *catalog.Catalog { return n.catalogs.current.Load() }

// RefreshCatalog calls done, within 0.5 s, once GetCatalog includes every deployment
// that had succeeded before the call, or the control group has not answered. done must not block.
func (n *Node) RefreshCatalog(done func()) { n.catalogs.refresh(done) }

// IsReady reports whether the hosted voters have caught up and apply entries, every group's
// leader is known and past its fence, and the node has a catalog and a token lease and awaits no check of the archive.
func (n *Node) IsReady() bool {
	for _, entry := range n.directory {
		if !entry.isReady() {
			return false
		}
	}
	return n.GetCatalog() != nil && n.HasTokenLease() && !n.isAwaitingArchiveCheck() && !n.isStopping.Load()
}

// maxReadyApplyDelay is several times the longest run under the default fuel limit.
const maxReadyApplyDelay = 5 * time.Second

func (h *hostedGroup) isReady() bool {
	return h.replica.GetApplyDelay() < maxReadyApplyDelay && !h.entry.hasMissedColdStart() &&
		h.entry.status.Load().CaughtUp && h.replica.GetDetails().HasAppliedBacklog &&
		(h.partition == nil || h.partition.IsReady())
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
	n.gossiper.loop.Post(n.guard.Confirm)
	return nil
}

// ForceRecovery lets this node's replica continue behind the archive if that has halted it,
// and otherwise cold-start its group with a bare majority.
func (n *Node) ForceRecovery(id group.ID) error {
	hosted := n.findHosted(id)
	if hosted == nil {
		return fmt.Errorf("node %s hosts no replica of %s", n.config.ID, describeGroup(id))
	}
	if hosted.partition != nil && hosted.partition.GetColdStartCheck().IsBehindArchive() {
		hosted.partition.GetColdStartCheck().AcceptDataLoss()
	} else {
		hosted.replica.ForceRecovery()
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
	for hosted := range n.listHosted {
		report := ReplicaReport{Group: hosted.entry.id, Status: *hosted.entry.status.Load(), Details: hosted.replica.GetDetails()}
		report.ApplyDelay = hosted.replica.GetApplyDelay()
		if hosted.partition != nil {
			report.Divergence, report.IsBehindArchive = hosted.partition.GetDivergence(), hosted.partition.GetColdStartCheck().IsBehindArchive()
		}
		if report.Details.Phase != replica.PhaseRetired {
			reports = append(reports, report)
		}
	}
	return reports
}
