// Package router takes each request to its group's leader, and retries it across changes of leader.
package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
)

const (
	// requestTimeout leaves slack below the promise of an answer within 2 s.
	requestTimeout = 1800 * time.Millisecond
	// minorityMargin shortens requestTimeout in a minority, where no answer is likely to come. A starved node needs that slack.
	minorityMargin = 300 * time.Millisecond
	// holdTimeout is how long a request waits for a leader.
	holdTimeout = 1500 * time.Millisecond
	// renewableHoldTimeout leaves a new leader more time. A timeout would make the outcome unknown, and so prevent a renewal.
	renewableHoldTimeout = time.Second
	deploymentTimeout    = 5 * time.Minute
	// resendInterval recovers a deployment's lost request or response. Other requests end sooner.
	resendInterval = 10 * time.Second
	// After followerTimeout and the two round trips that its check may take, the leader also gets a session read that was
	// forwarded to a follower. maxFollowerTimeout leaves the leader most of requestTimeout.
	followerTimeout    = 100 * time.Millisecond
	maxFollowerTimeout = 700 * time.Millisecond
	// heartbeatInterval is the period in which the node wakes for its heartbeats.
	heartbeatInterval = 100 * time.Millisecond
	scanInterval      = 10 * time.Millisecond

	// These bound the calls that are held or forwarded. The partition bounds those that it serves.
	maxHeldCount = 65536
	maxHeldBytes = 128 << 20
	// Above maxUnscannedCount held calls, they are scanned every scanInterval.
	maxUnscannedCount = 256
)

var (
	requestRetriedStep = probe.NewStep("node.request_retried")
	requestResentStep  = probe.NewStep("node.request_resent_to_new_leader")
	requestExpiredStep = probe.NewStep("node.request_expired")
	outcomeUnknownStep = probe.NewStep("node.outcome_unknown")
)

// Router implements group.Service for all groups: it takes each request to its group's leader.
//
// A request for a local leader goes straight to its service, and a successful
// response straight back. The call is only pushed on a lock-free stack, which a
// periodic scan drains, so that it gets its answer in time even if the apply
// loop is stuck. Everything else happens on the router's loop.
type Router struct {
	// FindNearFollower, if set, returns the other node that should get a session read instead of leader, or 0. It must be safe for concurrent use.
	FindNearFollower func(entry *directory.Entry, leader group.NodeID) group.NodeID
	// RoundTrips may be nil.
	RoundTrips *roundtrip.Table

	nodeID    group.NodeID
	loop      loop.Loop
	network   network.Network
	directory *directory.Directory

	inbox           atomic.Pointer[call]
	isScanScheduled atomic.Bool
	heldCount       atomic.Int64
	heldBytes       atomic.Int64
	// callerShares is indexed by a hash of the caller.
	callerShares [256]heldShare
	// IsInMinority is true while the node hears from too few peers to wait for an election.
	isInMinority atomic.Bool

	calls                []*call
	leaderless           map[group.ID]*leaderlessState
	isRetryScanScheduled bool
	// attempts holds the forwarded attempts without a result, by tag. Tags begin
	// at a random value, so that a response to an earlier process matches none.
	attempts       map[uint64]attempt
	lastTag        uint64
	batches        []*forwardBatch
	triggerForward func()
}

// heldShare is a part of Router.heldCount and Router.heldBytes.
type heldShare struct{ callCount, byteCount atomic.Int64 }

type attempt struct {
	call   *call
	number int
	target group.NodeID
}

// New returns a router that runs on routerLoop.
func New(nodeID group.NodeID, routerLoop loop.Loop, network network.Network, groups *directory.Directory) *Router {
	r := &Router{nodeID: nodeID, loop: routerLoop, network: network, directory: groups, attempts: map[uint64]attempt{}}
	r.leaderless = map[group.ID]*leaderlessState{}
	r.triggerForward = loop.NewTrigger(routerLoop, r.sendBatches)
	routerLoop.Post(func() { r.lastTag = routerLoop.GetRandom().Uint64() })
	return r
}

// SetInMinority says whether the node hears from too few peers to wait for an election. It is safe for concurrent use.
func (r *Router) SetInMinority(isInMinority bool) { r.isInMinority.Store(isInMinority) }

// Handle implements group.Service. It never responds with CODE_NOT_LEADER.
func (r *Router) Handle(request *wire.Request, respond func(*wire.Response)) {
	entry := r.directory.FindGroup(request.Group)
	if entry == nil {
		RespondWithError(request, respond, wire.Code_CODE_NOT_FOUND, "partition is %d, expected below %d", request.Group, len(r.directory.GetPartitions()))
		return
	}
	now := r.loop.GetElapsed()
	c := &call{
		request: request, respond: respond, group: entry,
		deadline: now + requestTimeout, holdDeadline: now + holdTimeout, resendTime: now + resendInterval,
		leaderAtAttempt: entry.GetLeader(),
		isLocalOnly:     request.GetRoot() != nil || request.GetPartitionStatus().GetLocal(),
	}
	if request.HasRenewableId {
		c.holdDeadline = now + renewableHoldTimeout
	}
	if request.GetDeploy() != nil {
		c.deadline = now + deploymentTimeout
	}
	switch {
	case c.isLocalOnly && (entry.GetService() == nil || entry.IsRetired.Load()):
		c.finish(wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "node %s hosts no replica of partition %d", r.nodeID, entry.ID))
	case r.selectTarget(c, c.leaderAtAttempt) == r.nodeID || c.isLocalOnly ||
		isSessionQuery(request) && entry.Status.Load().CaughtUp:
		r.attemptLocally(attempt{call: c, number: c.recordAttempt(), target: r.nodeID})
		r.track(c)
	case r.reserve(c):
		r.track(c)
		r.loop.Post(func() { r.advance(c, r.loop.GetElapsed()) })
	}
}

func isSessionQuery(request *wire.Request) bool { return request.GetQuery().GetSessionConsistency() }

// RespondWithError calls respond with a refusal that has the tag of request.
func RespondWithError(request *wire.Request, respond func(*wire.Response), code wire.Code, format string, arguments ...any) {
	response := wire.NewErrorResponse(code, format, arguments...)
	response.Tag = request.Tag
	respond(response)
}

// reserve counts c against the limits, or refuses it.
func (r *Router) reserve(c *call) bool {
	if c.heldBytes > 0 {
		return true
	}
	c.heldBytes = c.request.SizeVT() + 1
	count, bytes := r.heldCount.Add(1), r.heldBytes.Add(int64(c.heldBytes))
	c.callerShare = &r.callerShares[xxhash.Sum64(c.request.Caller)%uint64(len(r.callerShares))]
	ownCount, ownBytes := c.callerShare.callCount.Add(1), c.callerShare.byteCount.Add(int64(c.heldBytes))
	countLimit, bytesLimit := maxHeldCount, maxHeldBytes
	if c.request.BatchPriority {
		countLimit, bytesLimit = countLimit/2, bytesLimit/2
	}
	if !flow.IsBeyondBound(int(count), int(ownCount), countLimit) && !flow.IsBeyondBound(int(bytes), int(ownBytes), bytesLimit) {
		return true
	}
	r.release(c)
	c.refuse(wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "node %s holds %d requests of %d bytes for leaders", r.nodeID, count, bytes))
	return false
}

func (r *Router) release(c *call) {
	if c.heldBytes > 0 {
		r.heldCount.Add(-1)
		r.heldBytes.Add(-int64(c.heldBytes))
		c.callerShare.callCount.Add(-1)
		c.callerShare.byteCount.Add(-int64(c.heldBytes))
		c.heldBytes = 0
	}
}

func (r *Router) track(c *call) {
	if c.isClaimed.Swap(true) {
		return
	}
	for {
		c.next = r.inbox.Load()
		if r.inbox.CompareAndSwap(c.next, c) {
			break
		}
	}
	r.scheduleScan()
}

// scheduleScan serves the calls that wait for an answer. It falls on a heartbeat, for which the node wakes anyway.
func (r *Router) scheduleScan() {
	if !r.isScanScheduled.Load() && !r.isScanScheduled.Swap(true) {
		r.loop.PostAfter(heartbeatInterval-r.loop.GetElapsed()%heartbeatInterval, func() {
			r.isScanScheduled.Store(false)
			r.scan()
		})
	}
}

// scheduleRetryScan serves the calls that wait for their next attempt.
func (r *Router) scheduleRetryScan() {
	if !r.isRetryScanScheduled {
		r.isRetryScanScheduled = true
		r.loop.PostAfter(scanInterval, func() {
			r.isRetryScanScheduled = false
			r.scan()
		})
	}
}

// NotifyLeaderChange is safe for concurrent use. It retries held calls without waiting for the next scan.
func (r *Router) NotifyLeaderChange() {
	if r.heldCount.Load() > 0 || r.isScanScheduled.Load() {
		r.loop.Post(r.scan)
	}
}

// scan advances every unfinished call, oldest first, and forgets the finished ones.
func (r *Router) scan() {
	previousCount := len(r.calls)
	for c := r.inbox.Swap(nil); c != nil; {
		r.calls = append(r.calls, c)
		next := c.next
		c.next, c = nil, next
	}
	slices.Reverse(r.calls[previousCount:])
	now := r.loop.GetElapsed()
	r.calls = slices.DeleteFunc(r.calls, func(c *call) bool {
		r.advance(c, now)
		if !c.isFinished.Load() {
			return false
		}
		r.release(c)
		for _, tag := range c.tags {
			delete(r.attempts, tag)
		}
		return true
	})
	if len(r.calls) > 0 {
		r.scheduleScan()
	}
}

// advance ends c or begins an attempt, if either is due.
func (r *Router) advance(c *call, now time.Duration) {
	if c.isFinished.Load() {
		return
	}
	leader := c.group.GetLeader()
	isNewLeader := leader != c.leaderAtAttempt
	if c.isLastAttemptOutstanding && c.request.GetDeploy() != nil {
		c.holdDeadline = now + holdTimeout
	}
	switch {
	case leader == 0 && c.group.GetFailureReason() != "":
		c.refuse(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "%s has no leader, and has halted on node %s: %s",
			directory.DescribeGroup(c.group.ID), r.nodeID, c.group.GetFailureReason()))
	case now >= c.deadline || now >= c.deadline-minorityMargin && r.isInMinority.Load() || c.outstandingCount == 0 && now >= c.holdDeadline:
		requestExpiredStep.Record()
		if leader == 0 && c.attemptCount == 0 {
			r.getLeaderlessState(c.group.ID).endTime = now + holdTimeout
		}
		c.refuse(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "%s did not answer node %s in time", directory.DescribeGroup(c.group.ID), r.nodeID))
	case leader == 0 && !c.isLocalOnly && c.request.GetDeploy() == nil && r.isInMinority.Load():
		c.refuse(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "node %s reaches no majority of the cluster, and no leader of %s", r.nodeID, directory.DescribeGroup(c.group.ID)))
	case leader == 0 && !r.mayHold(c, now):
		c.refuse(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "node %s knows no leader of %s, whose election is overdue", r.nodeID, directory.DescribeGroup(c.group.ID)))
	case c.isLocalOnly || leader == 0:
	case !c.isLastAttemptOutstanding:
		if isNewLeader || now >= c.nextAttemptTime {
			r.beginAttempt(c, leader, now)
		}
	case isNewLeader && !isAtExportHolder(c) || now >= c.resendTime:
		requestResentStep.Record()
		r.beginAttempt(c, leader, now)
	}
	// Forwarded calls count as held until a scan has seen them finished.
	if !c.isFinished.Load() && (!c.isLastAttemptOutstanding || r.heldCount.Load() > maxUnscannedCount) {
		r.scheduleRetryScan()
	}
}

func (r *Router) beginAttempt(c *call, leader group.NodeID, now time.Duration) {
	if !r.reserve(c) {
		return
	}
	c.leaderAtAttempt, c.nextAttemptTime, c.resendTime = leader, now+scanInterval, now+resendInterval
	target := r.selectTarget(c, leader)
	if target != leader && isSessionQuery(c.request) {
		c.resendTime = now + min(followerTimeout+2*r.RoundTrips.GetQuorumRoundTrip(c.group.GetReplicas()), maxFollowerTimeout)
	}
	next := attempt{call: c, number: c.recordAttempt(), target: target}
	if target == r.nodeID {
		r.attemptLocally(next)
	} else {
		r.enqueueForward(next)
	}
}

func (r *Router) attemptLocally(local attempt) {
	c := local.call
	c.group.GetService().Handle(c.request, func(response *wire.Response) {
		response.LeaderNode = uint32(c.group.GetLeader())
		// A call that is not tracked yet has no other attempt.
		if response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_OVERLOADED && !c.isClaimed.Swap(true) {
			c.finish(response)
		} else {
			r.loop.Post(func() { r.handleResult(local, response) })
		}
	})
}

func (r *Router) handleResult(ended attempt, response *wire.Response) {
	c := ended.call
	c.outstandingCount--
	c.mayHaveExecuted = c.mayHaveExecuted || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN
	isLastAttempt, isFromLeader := ended.number == c.attemptCount, response.LeaderNode == uint32(ended.target)
	c.isLastAttemptOutstanding = c.isLastAttemptOutstanding && !isLastAttempt
	switch code := response.Code; {
	case c.isFinished.Load():
	case isFinal(code):
		c.finish(response)
	case !isLastAttempt:
	case c.isLocalOnly && code == wire.Code_CODE_NOT_LEADER:
		c.finish(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "node %s's replica of partition %d has not caught up", r.nodeID, c.group.ID))
	case code == wire.Code_CODE_OUTCOME_UNKNOWN && isFromLeader:
		c.finish(response)
	case code == wire.Code_CODE_OUTCOME_UNKNOWN, code == wire.Code_CODE_NOT_LEADER, code == wire.Code_CODE_UNAVAILABLE && !isFromLeader && !c.isLocalOnly:
		r.retry(c)
	case code == wire.Code_CODE_UNAVAILABLE && c.request.HasRenewableId && c.outstandingCount > 0 && !c.mayHaveExecuted:
		// The earlier attempt may yet be refused too.
		r.retry(c)
	default:
		c.refuse(response)
	}
}

func (r *Router) retry(c *call) {
	requestRetriedStep.Record()
	if r.reserve(c) {
		r.advance(c, r.loop.GetElapsed())
	}
}
