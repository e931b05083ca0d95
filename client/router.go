package client

import (
	"math"
	"sync/atomic"
)

// Without a leader, a call's first maxReplicaAttempts go to its partition's replicas. Each
// other node would need a new connection from the client, and one to the next leader.
const maxReplicaAttempts = 4

// router holds the newest topology, and selects the node for each attempt. It is safe for concurrent use.
type router struct {
	// seeds are the nodes of Config.URLs.
	seeds                   []*node
	isDirectRoutingDisabled bool
	// topology is nil until a node has described the cluster.
	topology atomic.Pointer[topology]
	// rotation spreads the requests that have no preferred node.
	rotation atomic.Uint32
	// followerOffset is random, so that clients read from different followers.
	followerOffset int
	zones          zoneTable
}

func (r *router) getRoutableNodes() []*node {
	if current := r.topology.Load(); current != nil {
		return current.routable
	}
	return r.seeds
}

// selectPartitionNode returns the partition's leader or, failing that, another node, which
// forwards. It returns avoided only as a last resort, and nil if every node is down.
func (r *router) selectPartitionNode(partition, attemptCount int, avoided *node) *node {
	current := r.topology.Load()
	if partition < len(current.leaders) {
		leader := current.nodesByID[current.leaders[partition].Load()]
		if leader != nil && leader != avoided && !leader.isDown() {
			return leader
		}
	}
	if attemptCount < maxReplicaAttempts && !r.isDirectRoutingDisabled {
		if replica := r.selectCandidate(current.replicas[partition], avoided); replica != nil && replica != avoided {
			return replica
		}
	}
	return r.selectNode(avoided)
}

func (r *router) selectNode(avoided *node) *node {
	return r.selectCandidate(r.getRoutableNodes(), avoided)
}

func (r *router) selectCandidate(candidates []*node, avoided *node) *node {
	first := int(r.rotation.Add(1) % math.MaxInt16)
	var fallback *node
	for index := range candidates {
		candidate := candidates[getRotationIndex(first+index, len(candidates))]
		if candidate.isDown() {
			continue
		}
		if candidate != avoided {
			return candidate
		}
		fallback = candidate
	}
	return fallback
}
