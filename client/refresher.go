package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/catalog"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/server/protocol"
	"github.com/nivara-health/quorate/internal/wire"
	"github.com/nivara-health/quorate/internal/wire/wireconnect"
)

const (
	// describeFanout nodes are asked at once, so that a silent one costs nothing.
	describeFanout  = 5
	describeTimeout = 3 * time.Second
	// A node's clock that is this close to the local one needs no second opinion.
	clockAgreement   = 500 * time.Millisecond
	maxResponseBytes = 128 << 20
)

// refresher loads the topology from the nodes, and publishes it to the router.
type refresher struct {
	client *Client
	// mutex guards nextRefresh. It is acquired before Client.mutex.
	mutex sync.Mutex
	// nextRefresh is the refresh that new callers join; it has not begun.
	nextRefresh *refresh
	// refreshMutex is held while a refresh runs.
	refreshMutex sync.Mutex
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

func (r *refresher) getTopology(ctx context.Context) (*topology, error) {
	c := r.client
	if current := c.router.topology.Load(); current != nil {
		return current, nil
	}
	err := c.runWithRetries(ctx, CommandID{}, c.config.RequestTimeout, r.refreshTopology)
	return c.router.topology.Load(), err
}

// startRefresh returns the refresh that has yet to begin, or nil if the client is closed.
func (r *refresher) startRefresh() *refresh {
	c := r.client
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nextRefresh == nil && c.startGoroutine(r.runRefresh) {
		r.nextRefresh = &refresh{done: make(chan struct{})}
	}
	return r.nextRefresh
}

// refreshTopology returns once a description that was requested after this call is loaded.
func (r *refresher) refreshTopology(ctx context.Context) *Error {
	joined := r.startRefresh()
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

func (r *refresher) runRefresh() {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	r.mutex.Lock()
	current := r.nextRefresh
	r.nextRefresh = nil
	r.mutex.Unlock()
	current.failure = r.loadTopology()
	close(current.done)
}

func (r *refresher) loadTopology() (failure *Error) {
	c := r.client
	ctx, cancel := context.WithTimeout(c.lifetime, describeTimeout)
	defer cancel()
	candidates, first := c.router.getRoutableNodes(), int(c.router.rotation.Add(describeFanout)%math.MaxInt16)
	replies := make(chan describeReply, min(len(candidates), describeFanout))
	for index := range cap(replies) {
		go func() { replies <- r.fetchDescription(ctx, candidates[getRotationIndex(first+index, len(candidates))]) }()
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
		if description.GetCatalog() == nil {
			description = reply.description
		}
		if description.Catalog != nil &&
			time.Since(time.Unix(0, reply.description.ServerUnixNanos)).Abs() < clockAgreement {
			break
		}
	}
	if description == nil {
		return failure
	}
	c.clock.updateOffset()
	return r.publishTopology(description)
}

func (r *refresher) fetchDescription(ctx context.Context, source *node) describeReply {
	c := r.client
	request := connect.NewRequest(&wire.DescribeRequest{})
	c.sender.setAuthorization(request.Header())
	if c.router.topology.Load() != nil {
		request.Header().Set(protocol.HeaderRefreshCatalog, "true")
	}
	response, err := newServiceClient(c.sender.httpClient, source.url).Describe(ctx, request)
	if err != nil {
		return describeReply{failure: convertTransportError(source, err)}
	}
	if count := response.Msg.PartitionCount; count == 0 || count >= uint32(group.ControlID) {
		return describeReply{failure: newError(CodeUnavailable, "node %s reports %d partitions", source.url, count)}
	}
	c.clock.addSample(source, response.Msg.ServerUnixNanos)
	return describeReply{description: response.Msg}
}

func (r *refresher) publishTopology(description *wire.ClusterDescription) *Error {
	c := r.client
	next := &topology{
		clusterID: description.ClusterId,
		placement: placement.Table{PartitionCount: int(description.PartitionCount), NamedGroups: map[string]group.ID{}},
		routable:  slices.Clone(c.router.seeds),
		nodesByID: map[uint32]*node{},
		replicas:  map[int][]*node{},
		leaders:   make([]atomic.Uint32, description.PartitionCount),
	}
	if previous := c.router.topology.Load(); previous != nil {
		next.catalog, next.pacers = previous.catalog, previous.pacers
	}
	if len(next.pacers) < len(next.leaders) {
		next.pacers = make([]partitionPacer, len(next.leaders))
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

func newServiceClient(httpClient connect.HTTPClient, nodeURL string) wireconnect.QuorateServiceClient {
	return wireconnect.NewQuorateServiceClient(httpClient, nodeURL, connect.WithCodec(protocol.Codec{}),
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseBytes))
}

// convertTransportError describes err for a request that was not sent.
func convertTransportError(source *node, err error) *Error {
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return newError(CodeUnauthenticated, "node %s refused the token", source.url)
	}
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		return newError(CodeUnavailable, "node %s: %s", source.url, connectError.Message())
	}
	return newError(CodeUnavailable, "node %s: %v", source.url, err)
}
