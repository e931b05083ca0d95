package router

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// maxBatchBytes closes a batch of forwarded requests.
const maxBatchBytes = 256 << 10

var requestForwardedStep = probe.NewStep("node.request_forwarded")

// forwardBatch collects the attempts for one peer and lane until the router's loop has run what is queued.
type forwardBatch struct {
	target   group.NodeID
	lane     network.Lane
	forwards []*nodepb.Forward
	size     int
}

func (r *Router) enqueueForward(next attempt) {
	c, target := next.call, next.target
	if c.encoded == nil {
		c.encoded = wire.Marshal(c.request)
	}
	lane := network.LaneNormal
	if c.request.GetDeploy() != nil || c.request.GetStageModule() != nil {
		lane = network.LaneBulk
	}
	index := slices.IndexFunc(r.batches, func(batch *forwardBatch) bool {
		return batch.target == target && batch.lane == lane && batch.size < maxBatchBytes
	})
	if index < 0 {
		index = len(r.batches)
		r.batches = append(r.batches, &forwardBatch{target: target, lane: lane})
	}
	r.lastTag++
	r.attempts[r.lastTag] = next
	c.tags = append(c.tags, r.lastTag)
	batch := r.batches[index]
	forward := &nodepb.Forward{Tag: r.lastTag, Request: c.encoded}
	if wire.Caller(c.request.Caller).HasTenant() {
		forward.Request, forward.TenantRequest = nil, c.encoded
	}
	batch.forwards = append(batch.forwards, forward)
	batch.size += len(c.encoded)
	r.triggerForward()
}

func (r *Router) sendBatches() {
	batches := r.batches
	r.batches = nil
	for _, batch := range batches {
		message := network.Message{Kind: network.KindRequest, Payload: wire.Marshal(&nodepb.ForwardBatch{Forwards: batch.forwards})}
		if r.network.Send(batch.target, batch.lane, message) {
			requestForwardedStep.Record()
			continue
		}
		for _, forward := range batch.forwards {
			r.endAttempt(batch.target, &wire.Response{Tag: forward.Tag, Code: wire.Code_CODE_NOT_LEADER})
		}
	}
}

// endAttempt ignores a response that matches no outstanding attempt.
func (r *Router) endAttempt(responder group.NodeID, response *wire.Response) {
	ended, found := r.attempts[response.Tag]
	if !found || ended.target != responder {
		return
	}
	delete(r.attempts, response.Tag)
	ended.call.tags = slices.DeleteFunc(ended.call.tags, func(tag uint64) bool { return tag == response.Tag })
	r.handleResult(ended, response)
}

// ReceiveResponse is safe for concurrent use.
func (r *Router) ReceiveResponse(from group.NodeID, payload []byte) error {
	response := &wire.Response{}
	if err := response.UnmarshalVT(payload); err != nil {
		return err
	}
	r.loop.Post(func() { r.endAttempt(from, response) })
	return nil
}

// NotifyDisconnect is safe for concurrent use. It aborts the attempts that
// peer may have received, so that their calls can try again.
func (r *Router) NotifyDisconnect(peer group.NodeID) {
	r.loop.Post(func() {
		r.scan()
		r.sendBatches()
		for _, c := range r.calls {
			for _, tag := range slices.Clone(c.tags) {
				r.endAttempt(peer, &wire.Response{Tag: tag, Code: wire.Code_CODE_OUTCOME_UNKNOWN})
			}
		}
	})
}

// ServeForwards is safe for concurrent use. A forwarded request is never
// forwarded again: only its first node knows the fate of all its attempts.
func (r *Router) ServeForwards(from group.NodeID, payload []byte) error {
	batch := &nodepb.ForwardBatch{}
	if err := batch.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	for _, forward := range batch.Forwards {
		request := &wire.Request{}
		if len(forward.TenantRequest) > 0 {
			forward.Request = forward.TenantRequest
		}
		if err := request.UnmarshalVT(forward.Request); err != nil {
			return err
		}
		tag, entry := forward.Tag, r.directory.FindGroup(request.Group)
		if entry == nil || entry.GetService() == nil {
			r.sendResponse(from, &wire.Response{Tag: tag, Code: wire.Code_CODE_NOT_LEADER})
			continue
		}
		entry.GetService().Handle(request, func(response *wire.Response) {
			response.Tag, response.LeaderNode = tag, uint32(entry.GetLeader())
			r.sendResponse(from, response)
		})
	}
	return nil
}

// sendResponse leaves batching to the transport, which writes all that is waiting at once.
func (r *Router) sendResponse(to group.NodeID, response *wire.Response) {
	message := network.Message{Kind: network.KindResponse, Payload: wire.Marshal(response)}
	r.network.Send(to, selectResponseLane(response), message)
}
