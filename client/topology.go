package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/placement"
)

const (
	// describeFanout nodes are asked at once, so that a silent one costs nothing.
	describeFanout  = 5
	describeTimeout = 3 * time.Second
	// A node's clock that is this close to the local one needs no second opinion.
	clockAgreement   = 500 * time.Millisecond
	maxResponseBytes = 128 << 20
)

// topology is the cluster's description. Only leaders and pacers change after it is published.
type topology struct {
	clusterID string
	catalog   *catalog.Catalog
	// isCatalogUnconfirmed is true if the last reload could not establish that catalog is current.
	isCatalogUnconfirmed bool
	placement            placement.Table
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

// refresh is one reload of the topology, shared by the callers that asked before it began.
type refresh struct {
	done    chan struct{}
	failure *Error
}

type describeReply struct {
	description *wire.ClusterDescription
	failure     *Error
}

// GetPartition returns the partition that holds the entities with entityID.
func (c *Client) GetPartition(ctx context.Context, entityID string) (int, error) {
	current, err := c.getTopology(ctx)
	if err != nil {
		return 0, err
	}
	return int(current.placement.GetPartition(placement.FormatEntity("", entityID))), nil
}

// GetPartitionCount returns the number of partitions. Unlike GetStatus, it accepts the token of a tenant.
func (c *Client) GetPartitionCount(ctx context.Context) (int, error) {
	current, err := c.getTopology(ctx)
	if err != nil {
		return 0, err
	}
	return current.placement.GetPartitionCount(), nil
}

func (c *Client) getTopology(ctx context.Context) (*topology, error) {
	if current := c.router.topology.Load(); current != nil {
		return current, nil
	}
	err := c.retry(ctx, CommandID{}, c.config.RequestTimeout, c.refreshTopology)
	return c.router.topology.Load(), err
}

// startRefresh returns the refresh that has yet to begin, or nil if the client is closed.
func (c *Client) startRefresh() *refresh {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextRefresh == nil && c.lifetime.Err() == nil {
		c.nextRefresh = &refresh{done: make(chan struct{})}
		c.goroutines.Go(c.runRefresh)
	}
	return c.nextRefresh
}

// refreshTopology returns once a description that was requested after this call is loaded.
func (c *Client) refreshTopology(ctx context.Context) *Error {
	joined := c.startRefresh()
	if joined == nil {
		return newError(CodeUnavailable, "%v", ErrClosed)
	}
	select {
	case <-joined.done:
		return joined.failure
	case <-ctx.Done():
		return newError(CodeUnavailable, "no node described the cluster in time")
	}
}

func (c *Client) runRefresh() {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	c.mutex.Lock()
	current := c.nextRefresh
	c.nextRefresh = nil
	c.mutex.Unlock()
	current.failure = c.loadTopology()
	close(current.done)
}

func (c *Client) loadTopology() (failure *Error) {
	ctx, cancel := context.WithTimeout(c.lifetime, describeTimeout)
	defer cancel()
	candidates, first := c.router.getRoutableNodes(), int(c.router.rotation.Add(describeFanout)%math.MaxInt16)
	replies := make(chan describeReply, min(len(candidates), describeFanout))
	for index := range cap(replies) {
		go func() { replies <- c.fetchDescription(ctx, candidates[getRotationIndex(first+index, len(candidates))]) }()
	}
	var description *wire.ClusterDescription
	for range cap(replies) {
		reply := <-replies
		if reply.failure != nil {
			if failure == nil || failure.Code.IsRetryable() {
				failure = reply.failure
			}
			continue
		}
		if description == nil {
			defer time.AfterFunc(silenceTimeout, cancel).Stop()
		}
		if description.GetCatalog() == nil || description.IsCatalogUnconfirmed && !isOlderCatalog(reply.description.Catalog, description.Catalog) {
			description = reply.description
		}
		if description.Catalog != nil && !description.IsCatalogUnconfirmed && time.Since(time.Unix(0, reply.description.ServerUnixNanos)).Abs() < clockAgreement {
			break
		}
	}
	if description == nil {
		return failure
	}
	c.clock.updateOffset()
	return c.publishTopology(description)
}

func isOlderCatalog(a, b *wire.Catalog) bool {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetLogIndex(), b.GetLogIndex())) < 0
}

func (c *Client) fetchDescription(ctx context.Context, source *node) describeReply {
	request := connect.NewRequest(&wire.DescribeRequest{})
	c.authorize(request.Header())
	if c.router.topology.Load() != nil {
		request.Header().Set(protocol.HeaderRefreshCatalog, "true")
	}
	response, err := newServiceClient(c.httpClient, source.url).Describe(ctx, request)
	if err != nil {
		return describeReply{failure: convertTransportError(source, err)}
	}
	source.recordConnection(nil)
	if count := response.Msg.PartitionCount; count == 0 || count >= uint32(group.ControlID) {
		return describeReply{failure: newError(CodeUnavailable, "node %s reports %d partitions", source.url, count)}
	}
	c.clock.addSample(source, response.Msg.ServerUnixNanos)
	return describeReply{description: response.Msg}
}

func newServiceClient(httpClient connect.HTTPClient, nodeURL string) wireconnect.QuorateServiceClient {
	return wireconnect.NewQuorateServiceClient(httpClient, nodeURL, connect.WithCodec(protocol.Codec{}),
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseBytes))
}

// convertTransportError describes err for a request that was not sent.
func convertTransportError(source *node, err error) *Error {
	isMisconfigured := source.recordConnection(err)
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return newError(CodeUnauthenticated, "node %s refused the token", source.url)
	}
	message := err.Error()
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		message = connectError.Message()
	}
	failure := newError(CodeUnavailable, "node %s: %s", source.url, message)
	failure.isMisconfiguration = isMisconfigured
	return failure
}

// GetClusterID returns the cluster's random ID. A restored cluster has the original ID, a hyphen and the time of the restore.
func (c *Client) GetClusterID(ctx context.Context) (string, error) {
	current, err := c.getTopology(ctx)
	if err != nil {
		return "", err
	}
	return current.clusterID, nil
}

// MayPrecedeCatalog reports whether id may be older than the control group's last cold start or restore, which can lose
// deployments. A command with id may then have run under a lost version, even if its retry is refused as invalid.
func (c *Client) MayPrecedeCatalog(id CommandID) bool {
	current := c.router.topology.Load()
	if current == nil || current.catalog == nil {
		return true
	}
	return current.catalog.MayPrecedeEpoch(id.GetTime())
}

func (c *Client) publishTopology(description *wire.ClusterDescription) *Error {
	next := &topology{
		clusterID: description.ClusterId,
		placement: placement.Table{RootPartitionCount: int(description.PartitionCount), NamedGroups: map[string]group.ID{}},
		routable:  slices.Clone(c.router.seeds),
		nodesByID: map[uint32]*node{},
		replicas:  map[int][]*node{},
		leaders:   make([]atomic.Uint32, description.PartitionCount),
	}
	next.isCatalogUnconfirmed = description.IsCatalogUnconfirmed
	if previous := c.router.topology.Load(); previous != nil {
		// The catalogs of two restores of one backup have no order.
		if next.pacers = previous.pacers; next.clusterID == previous.clusterID {
			next.catalog = previous.catalog
		}
	}
	if len(next.pacers) < len(next.leaders) {
		next.pacers = make([]partitionPacer, len(next.leaders))
		for index := range next.pacers {
			next.pacers[index].reservedSlots = make(slotPool, cap(c.slots)/len(next.pacers))
			next.pacers[index].reservedBatchSlots = make(slotPool, cap(c.batchSlots)/len(next.pacers))
		}
	}
	if next.catalog.IsNewer(description.Catalog) {
		var err error
		if next.catalog, err = catalog.Compile(description.Catalog); err != nil {
			return newError(CodeUnavailable, "compile the module catalog: %v", err)
		}
	}
	for name, partition := range description.PlacementGroups {
		next.placement.NamedGroups[name] = group.ID(partition)
	}
	for _, described := range description.Nodes {
		target := c.getNode(described.Url)
		target.isDescribed.Store(true)
		target.zone.Store(&described.Zone)
		if !slices.Contains(c.router.seeds, target) {
			if c.config.DisableDirectRouting {
				continue
			}
			next.routable = append(next.routable, target)
		}
		next.nodesByID[described.Id] = target
	}
	for _, partition := range description.Partitions {
		next.setLeader(int(partition.Id), partition.LeaderNode)
		for _, id := range partition.ReplicaNodes {
			if replica := next.nodesByID[id]; replica != nil {
				next.replicas[int(partition.Id)] = append(next.replicas[int(partition.Id)], replica)
			}
		}
	}
	c.router.topology.Store(next)
	return nil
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
			c.router.topology.Load().hasUnreachableLeader() {
			c.startRefresh()
		}
	}
}

// hasUnreachableLeader reports whether a leader was added, or may have got another URL, after t was loaded. t may be nil.
func (t *topology) hasUnreachableLeader() bool {
	for index := 0; t != nil && index < len(t.leaders); index++ {
		if leader := t.leaders[index].Load(); leader != 0 && (t.nodesByID[leader] == nil || t.nodesByID[leader].isDown()) {
			return true
		}
	}
	return false
}
