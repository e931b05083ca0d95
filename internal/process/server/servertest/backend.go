// Package servertest runs real servers on loopback over an in-memory backend.
package servertest

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Epoch is the epoch of every partition. It does not fit a float64.
const Epoch = 1<<60 + 1

// Interceptor replaces a Node's handling of requests.
type Interceptor func(request *wire.Request, respond func(*wire.Response))

// ledger is the state that a cluster's nodes share.
type ledger struct {
	mutex   sync.Mutex
	trees   [PartitionCount]*audit.Tree
	records map[string]*wire.Response
}

// Node is a server.Backend whose handlers return their requests.
type Node struct {
	URL string
	// Catalog is the node's own, which RefreshCatalog replaces with the cluster's.
	Catalog atomic.Pointer[catalog.Catalog]
	// IsControlUnreachable keeps Catalog from being refreshed or confirmed.
	IsControlUnreachable atomic.Bool
	// ClockOffset is added to the node's clock, in nanoseconds.
	ClockOffset atomic.Int64
	// IsClockUntrusted makes the node report time 0.
	IsClockUntrusted atomic.Bool
	// IsCutOff ends the token lease, and makes all other nodes count as down.
	IsCutOff     atomic.Bool
	RequestCount atomic.Int64
	// TickIntervalNanos is only reported; the node answers at once.
	TickIntervalNanos atomic.Int64
	// LastRequest is the newest request that reached Handle.
	LastRequest atomic.Pointer[wire.Request]
	// LastDeployment is the newest such deployment.
	LastDeployment atomic.Pointer[wire.DeployRequest]

	process
	cluster      *Cluster
	restartCount atomic.Int32
	interceptor  atomic.Pointer[Interceptor]
	leaderTable  atomic.Pointer[wire.LeaderTable]
}

// Intercept passes later requests to interceptor; nil restores Execute.
func (n *Node) Intercept(interceptor Interceptor) { n.interceptor.Store(&interceptor) }

// Refuse answers later requests with code.
func (n *Node) Refuse(code wire.Code) {
	n.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { respond(wire.NewErrorResponse(code, "refused")) })
}

// Handle implements server.Backend.
func (n *Node) Handle(request *wire.Request, respond func(*wire.Response)) {
	n.LastRequest.Store(request)
	if deploy := request.GetDeploy(); deploy != nil {
		n.LastDeployment.Store(deploy)
	}
	n.RequestCount.Add(1)
	if interceptor := n.interceptor.Load(); interceptor != nil && *interceptor != nil {
		(*interceptor)(request, respond)
		return
	}
	respond(n.cluster.Execute(request))
}

// Describe implements server.Backend.
func (n *Node) Describe() *wire.ClusterDescription {
	description := &wire.ClusterDescription{PartitionCount: PartitionCount, PlacementGroups: map[string]uint32{}, ServerUnixNanos: n.GetUnixNanos()}
	description.Gateways = []string{"card", "bank", "ach"}
	if current := n.GetCatalog(); current != nil {
		description.Catalog = current.GetWireCatalog()
	}
	for name, partition := range placementTable.NamedGroups {
		description.PlacementGroups[name] = uint32(partition)
	}
	var replicas []uint32
	for index, node := range n.cluster.Nodes[:len(n.cluster.Nodes)-int(n.cluster.UnlistedCount.Load())] {
		replicas = append(replicas, uint32(index+1))
		description.Nodes = append(description.Nodes, &wire.NodeDescription{Id: uint32(index + 1), Url: node.URL})
	}
	replicas = replicas[:len(replicas)-int(n.cluster.NonReplicaCount.Load())]
	for partition := range uint32(PartitionCount) {
		description.Partitions = append(description.Partitions,
			&wire.GroupDescription{Id: partition, LeaderNode: n.cluster.Leaders[partition].Load(), ReplicaNodes: replicas})
	}
	return description
}

// GetLeaderTable implements server.Backend.
func (n *Node) GetLeaderTable() *wire.LeaderTable { return n.leaderTable.Load() }

// AnnounceLeader makes this node alone send notice.
func (n *Node) AnnounceLeader(notice *wire.LeaderNotice) {
	next := n.GetLeaderTable().CloneTable()
	next.Notices[notice.Partition] = notice
	close(n.leaderTable.Swap(next).Replaced)
}

// GetCatalog implements server.Backend.
func (n *Node) GetCatalog() *catalog.Catalog { return n.Catalog.Load() }

// RefreshCatalog implements server.Backend.
func (n *Node) RefreshCatalog(done func()) {
	if !n.IsControlUnreachable.Load() {
		n.Catalog.Store(n.cluster.Catalog.Load())
	}
	done()
}

// ConfirmCatalog implements server.Backend.
func (n *Node) ConfirmCatalog(done func(isConfirmed bool)) {
	n.RefreshCatalog(func() { done(!n.IsControlUnreachable.Load()) })
}

// AnnounceRestart implements server.Backend.
func (n *Node) AnnounceRestart(done func(stayingNodes []group.NodeID)) {
	n.restartCount.Add(1)
	var stayingNodes []group.NodeID
	for index, node := range n.cluster.Nodes {
		if node.restartCount.Load() == 0 {
			stayingNodes = append(stayingNodes, group.NodeID(index+1))
		}
	}
	done(stayingNodes)
}

// WithdrawRestart implements server.Backend.
func (n *Node) WithdrawRestart() { n.restartCount.Add(-1) }

// ConfirmDistribution implements server.Backend.
func (n *Node) ConfirmDistribution(done func(isOnMajority bool)) { done(!n.IsCutOff.Load()) }

// IsReady implements server.Backend.
func (n *Node) IsReady() bool { return n.GetCatalog() != nil }

// GetLiveness implements server.Backend.
func (n *Node) GetLiveness() map[group.NodeID]bool {
	isUp := map[group.NodeID]bool{}
	for index, node := range n.cluster.Nodes {
		isUp[group.NodeID(index+1)] = node == n || !n.IsCutOff.Load()
	}
	return isUp
}

// HasTokenLease implements server.Backend.
func (n *Node) HasTokenLease() bool { return !n.IsCutOff.Load() }

// GetUnixNanos implements server.Backend.
func (n *Node) GetUnixNanos() int64 {
	if n.IsClockUntrusted.Load() {
		return 0
	}
	return time.Now().UnixNano() + n.ClockOffset.Load()
}

// GetTickInterval implements server.Backend.
func (n *Node) GetTickInterval() time.Duration { return time.Duration(n.TickIntervalNanos.Load()) }

// GetTickDelay implements server.Backend.
func (n *Node) GetTickDelay() time.Duration {
	interval := max(n.TickIntervalNanos.Load(), 1)
	return time.Duration(interval - time.Now().UnixNano()%interval)
}

// ForceRecovery implements server.Backend. It accepts only the control group and partition 1.
func (n *Node) ForceRecovery(id group.ID) error {
	if id != group.ControlID && id != 1 {
		return errors.New("node has no replica of the group")
	}
	return nil
}

// ConfirmClock implements server.Backend. It clears ClockOffset.
func (n *Node) ConfirmClock() error {
	n.ClockOffset.Store(0)
	return nil
}

// GetExecutionCount counts the commands that have run.
func (c *Cluster) GetExecutionCount() int {
	c.ledger.mutex.Lock()
	defer c.ledger.mutex.Unlock()
	return len(c.ledger.records)
}

// Execute answers request from the cluster's state.
func (c *Cluster) Execute(request *wire.Request) *wire.Response {
	c.ledger.mutex.Lock()
	defer c.ledger.mutex.Unlock()
	response := &wire.Response{CodeHash: c.Catalog.Load().GetWireCatalog().Modules[0].ActiveCodeHash}
	partition := group.ID(request.Group)
	switch operation := request.Operation.(type) {
	case *wire.Request_Command:
		partition = placementTable.GetPartition(operation.Command.Home)
		c.ledger.runCommand(partition, operation.Command, response)
	case *wire.Request_Query:
		partition, response.Result = placementTable.GetPartition(operation.Query.Home), operation.Query.Payload
	case *wire.Request_Proof:
		proof, err := c.ledger.trees[partition].Prove(operation.Proof.LeafIndex, operation.Proof.TreeSize)
		if err != nil {
			return wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "%v", err)
		}
		response.Detail = &wire.Response_Proof{Proof: proof}
	case *wire.Request_Root:
		tree := c.ledger.trees[partition]
		response.Detail = &wire.Response_Root{Root: &wire.Root{TreeSize: tree.GetSize(), AuditRoot: tree.GetRoot()}}
	case *wire.Request_PartitionStatus:
		response.Detail = &wire.Response_PartitionStatus{PartitionStatus: &wire.PartitionStatus{
			Serving: true, Epoch: Epoch, Outboxes: []*wire.OutboxState{{Gateway: "bank", PendingCount: 3}},
		}}
	case *wire.Request_ListEffects:
		response.Detail = &wire.Response_Effects{Effects: &wire.EffectList{Intents: []*wire.Intent{
			{Gateway: operation.ListEffects.Gateway, Sequence: operation.ListEffects.FirstSequence, State: wire.IntentState_INTENT_STATE_NEEDS_REVIEW},
		}}}
	case *wire.Request_Administration:
		return &wire.Response{}
	case *wire.Request_Deploy:
		return &wire.Response{CodeHash: schematest.GetCodeHash(1)}
	}
	response.LeaderNode = c.Leaders[partition].Load()
	response.SessionToken = session.Vector{{Partition: partition, Epoch: Epoch, Index: c.ledger.trees[partition].GetSize()}}.Encode()
	return response
}

func (l *ledger) runCommand(partition group.ID, command *wire.Command, response *wire.Response) {
	if record := l.records[string(command.Id)]; record != nil {
		if !bytes.Equal(record.Result, command.Payload) {
			response.Code = wire.Code_CODE_ID_CONFLICT
			return
		}
		response.Result, response.Receipt, response.Replayed = record.Result, record.Receipt, true
		return
	}
	tree := l.trees[partition]
	leafIndex, _ := tree.Append(&audit.Leaf{
		Kind: audit.KindCommand, Partition: uint16(partition), Epoch: Epoch, LogIndex: tree.GetSize() + 1,
		CommandID: [16]byte(command.Id), CodeHash: audit.Hash(response.CodeHash),
	})
	tree.Commit()
	response.Result, response.Receipt = command.Payload, &wire.Receipt{
		CommandId: command.Id, Partition: uint32(partition), Epoch: Epoch, LogIndex: leafIndex + 1,
		LeafIndex: leafIndex, TreeSize: tree.GetSize(), AuditRoot: tree.GetRoot(), CodeHash: response.CodeHash,
	}
	l.records[string(command.Id)] = &wire.Response{Result: response.Result, Receipt: response.Receipt}
}
