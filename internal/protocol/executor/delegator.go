package executor

// A single call costs a node two packets and two wake-ups. A busy node therefore passes its first sends in batches to
// a less busy follower, its delegate. Reservations, permits, Not-After, the scope and the meaning of each reply are
// decided here as for any call, and look-ups and retries are made here. A send without a reply has an unknown
// outcome. See journal/hot-leader.md.

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

const (
	// A node delegates from minDelegatingShare of its processors on, to a follower whose share is lower by
	// delegationMargin. It stops once either comparison has reversed by delegationMargin.
	minDelegatingShare = 0.5
	delegationMargin   = 0.2
	// delegationSuspension then passes before the next selection, in case delegation itself has reversed them.
	delegationSuspension = time.Minute
	// selectionTicks is the number of reportPeriods between two selections of the delegate.
	selectionTicks = 10
	// A follower is lost after maxSilentTicks reportPeriods without a response.
	maxSilentTicks = 5
	// A follower is not selected for refusalSuspension after it has refused a send. After a call without a response,
	// which may have held its permit for a request timeout, it is not selected for failureTimeoutCount of those.
	refusalSuspension   = 5 * time.Second
	failureTimeoutCount = 20
)

// delegator is a node's end of delegation. Except for addSend, it belongs to the dispatcher's loop.
type delegator struct {
	dispatcher *Dispatcher
	// selected is the delegate, or nil. Any goroutine may read it, and its id.
	selected atomic.Pointer[follower]
	sends    *batcher[*delegatedSend]

	followers map[group.NodeID]*follower
	tickCount int
	// resumeTime is the elapsed time before which no delegate is selected.
	resumeTime time.Duration
}

// follower is what a delegator knows of a node that has answered a poll.
type follower struct {
	id                  group.NodeID
	incarnation, lastID uint64
	busyShare           float64
	scopes              []uint64
	// responseTick is the delegator's tickCount at the last response. Ticks do not count a stall of this node.
	responseTick int
	resumeTime   time.Duration
	// unanswered holds the sends that the follower may have received, by ID.
	unanswered map[uint64]*delegatedSend
}

type delegatedSend struct {
	attempt
	call Call
}

// GetDelegate returns the node that makes this node's first sends, or 0 if it makes them itself.
func (d *Dispatcher) GetDelegate() group.NodeID {
	if selected := d.delegator.selected.Load(); selected != nil {
		return selected.id
	}
	return 0
}

func newDelegator(d *Dispatcher) *delegator {
	g := &delegator{dispatcher: d, followers: map[group.NodeID]*follower{}}
	g.sends = &batcher[*delegatedSend]{loop: d.config.Loop, sendBatch: g.sendBatch}
	return g
}

// addSend reports whether it has taken send, which has a permit. It is safe for concurrent use.
func (g *delegator) addSend(send *attempt, call *Call) bool {
	if g.selected.Load() == nil || call.IsLookup || send.report.isRetry || len(call.Body) > maxBulkBodyBytes ||
		!send.window.limiter.permitsDelegation() {
		return false
	}
	g.sends.addItem(&delegatedSend{*send, *call}, len(call.Key)+len(call.Body))
	return true
}

func (g *delegator) sendBatch(batch []*delegatedSend) {
	target := g.selected.Load()
	if target == nil || !g.sendRequest(target.id, target.encodeSends(batch)) {
		g.selected.Store(nil)
		for _, send := range batch {
			send.finishCall(&verdict{isCancelled: true})
		}
		return
	}
	for _, send := range batch {
		stepDelegated.Record()
		target.lastID++
		target.unanswered[target.lastID] = send
	}
}

// encodeSends gives the sends the IDs that follow lastID.
func (f *follower) encodeSends(batch []*delegatedSend) *budgetpb.DelegationRequest {
	request := &budgetpb.DelegationRequest{DelegateIncarnation: f.incarnation}
	for index, send := range batch {
		call := &send.call
		request.Sends = append(request.Sends, &budgetpb.DelegatedSend{
			Id: f.lastID + uint64(index) + 1, Gateway: call.Gateway.Name, Scope: call.Scope, Key: call.Key,
			Body: call.Body, NotAfterUnixNanos: call.NotAfterUnixNanos, TimeoutNanos: int64(call.Timeout),
			SendByUnixNanos: call.SendByUnixNanos, Traceparent: call.Traceparent,
		})
	}
	return request
}

func (g *delegator) sendRequest(to group.NodeID, request *budgetpb.DelegationRequest) bool {
	return g.dispatcher.sendDelegation(to, &budgetpb.DelegationMessage{
		LeaderIncarnation: g.dispatcher.incarnation, Content: &budgetpb.DelegationMessage_Request{Request: request},
	})
}

func (g *delegator) handleResponse(from group.NodeID, response *budgetpb.DelegationResponse) {
	f := g.followers[from]
	if f == nil {
		f = &follower{id: from, unanswered: map[uint64]*delegatedSend{}}
		g.followers[from] = f
	}
	if f.incarnation != response.DelegateIncarnation {
		f.abandonSends(func(*delegatedSend) bool { return true })
	}
	// lastID never decreases, so an ID names one send of this process, whichever process of the follower answers.
	f.incarnation, f.lastID = response.DelegateIncarnation, max(f.lastID, response.LastId)
	f.busyShare, f.scopes, f.responseTick = response.BusyShare, response.Scopes, g.tickCount
	for _, reply := range response.Replies {
		if send := f.unanswered[reply.Id]; send != nil {
			delete(f.unanswered, reply.Id)
			g.finishSend(f, send, reply)
		}
	}
}

func (g *delegator) finishSend(f *follower, send *delegatedSend, reply *budgetpb.DelegatedReply) {
	switch {
	case reply.Refused:
		g.suspendFollower(f, refusalSuspension)
		send.finishCall(&verdict{isCancelled: true})
	case reply.Status == 0 && reply.UnattributedStatus == 0:
		g.suspendFollower(f, failureTimeoutCount*time.Duration(send.call.Gateway.RequestTimeout))
		send.failCall(&Reply{NotSent: reply.NotSent, Err: fmt.Errorf("on delegate %s: %s", f.id, reply.Error)})
	default:
		result := send.classifyReply(&Reply{
			Status: int(max(reply.Status, reply.UnattributedStatus)), IsUnattributed: reply.UnattributedStatus != 0,
			Replayed: reply.Replayed, RetryAfter: time.Duration(reply.RetryAfterNanos), Body: reply.Body,
		})
		send.finishCall(&result)
	}
}

// failCall ends s without a response. The delegate may be the cause, so this node's breaker does not count it.
func (s *delegatedSend) failCall(reply *Reply) {
	result := s.classifyReply(reply)
	result.signal = signalNeutral
	s.finishCall(&result)
}

// abandonSends gives an unknown outcome to the unanswered sends that shouldAbandon selects.
func (f *follower) abandonSends(shouldAbandon func(*delegatedSend) bool) {
	var ids []uint64
	for id, send := range f.unanswered {
		if shouldAbandon(send) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		stepDelegationLost.Record()
		f.unanswered[id].failCall(&Reply{Err: fmt.Errorf("delegate %s did not answer", f.id)})
		delete(f.unanswered, id)
	}
}

func (g *delegator) suspendFollower(f *follower, duration time.Duration) {
	f.resumeTime = max(f.resumeTime, g.dispatcher.config.Loop.GetElapsed()+duration)
	g.selected.CompareAndSwap(f, nil)
}

func (g *delegator) isLost(f *follower) bool { return g.tickCount-f.responseTick > maxSilentTicks }

// runTick runs once per reportPeriod.
func (g *delegator) runTick() {
	config := &g.dispatcher.config
	if config.GetBusyShare == nil {
		return
	}
	g.tickCount++
	now := config.Loop.GetElapsed()
	for _, id := range slices.Sorted(maps.Keys(g.followers)) {
		f := g.followers[id]
		if g.isLost(f) {
			g.suspendFollower(f, 0)
		}
		f.abandonSends(func(send *delegatedSend) bool {
			return g.isLost(f) || now >= send.report.startTime+send.call.Timeout+stallThreshold
		})
		if f == g.selected.Load() || len(f.unanswered) > 0 {
			g.sendRequest(id, &budgetpb.DelegationRequest{})
		}
	}
	g.updateSelection(now)
}

// updateSelection polls the followers, and selects among their responses two ticks later.
func (g *delegator) updateSelection(now time.Duration) {
	d, selected := g.dispatcher, g.selected.Load()
	switch busyShare := d.config.GetBusyShare(); {
	case selected != nil && (busyShare+delegationMargin < max(minDelegatingShare, selected.busyShare)):
		g.selected.Store(nil)
		g.resumeTime = now + delegationSuspension
	case selected != nil:
		if g.tickCount%selectionTicks == 0 && !slices.Contains(d.config.ListFollowers(), selected.id) {
			g.selected.Store(nil)
		}
	case busyShare < minDelegatingShare || now < g.resumeTime:
	case g.tickCount%selectionTicks == 0:
		for _, id := range d.config.ListFollowers() {
			g.sendRequest(id, &budgetpb.DelegationRequest{})
		}
	case g.tickCount%selectionTicks == 2:
		g.selected.Store(g.findLeastBusy(busyShare-delegationMargin, now))
	}
}

// findLeastBusy returns nil unless a follower with this node's scopes is less busy than maxBusyShare.
func (g *delegator) findLeastBusy(maxBusyShare float64, now time.Duration) (chosen *follower) {
	scopes := g.dispatcher.listScopes()
	for _, id := range g.dispatcher.config.ListFollowers() {
		f := g.followers[id]
		if f != nil && !g.isLost(f) && now >= f.resumeTime &&
			f.busyShare < maxBusyShare && slices.Equal(f.scopes, scopes) {
			chosen, maxBusyShare = f, f.busyShare
		}
	}
	return chosen
}
