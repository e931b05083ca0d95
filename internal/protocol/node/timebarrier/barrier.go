// Package timebarrier orders the times of strong reads that share no session and no partition.
//
// The answer to a strong read whose handler has called ctx.Now waits until no node can run a handler at an earlier time. Every member
// confirms that its trusted clock has reached that time, and keeps the reading as a floor for its replicas, in case the clock steps
// back. Without all confirmations, the answer waits for the greatest skew of trusted clocks. See journal/session-time.md.
package timebarrier

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// timeout counts from a read's arrival, and leaves slack below the promise of an answer within 2 s.
	timeout = 1950 * time.Millisecond
	// The reads of a busy node share their messages. Its requests are requestIntervalPerMember apart
	// for each member, so that no node sends or receives more of them a second as the cluster grows.
	requestIntervalPerMember = 200 * time.Microsecond
)

// Config holds the dependencies of a Barrier. Its functions are safe for concurrent use.
type Config struct {
	Loop             loop.Loop
	Network          network.Network
	ReadTrustedClock func() (unixNanos int64, isTrusted bool)
	GetTopology      func() *wire.Topology
}

// Barrier is safe for concurrent use. Its state belongs to Loop, except floorUnixNanos.
type Barrier struct {
	Config
	floorUnixNanos atomic.Int64
	// answers are in order of arrival. Some have been sent.
	answers []*heldAnswer
	// confirmedUnixNanos has the last reading that each node has confirmed.
	confirmedUnixNanos map[group.NodeID]int64
	// unrequestedUnixNanos is the latest time of the answers since the last request, or 0 if no request is scheduled.
	unrequestedUnixNanos int64
	nextRequestTime      time.Duration
}

type heldAnswer struct {
	unixNanos int64
	// response and respond are nil once it has been sent.
	response *wire.Response
	respond  func(*wire.Response)
}

func (a *heldAnswer) sendResponse(response *wire.Response) {
	if respond := a.respond; respond != nil {
		a.response, a.respond = nil, nil
		respond(response)
	}
}

// New returns a Barrier without a floor.
func New(config Config) *Barrier {
	return &Barrier{Config: config, confirmedUnixNanos: map[group.NodeID]int64{}}
}

// GetFloorUnixNanos returns the latest reading of the clock that this node has confirmed.
func (b *Barrier) GetFloorUnixNanos() int64 { return b.floorUnixNanos.Load() }

// WrapResponder returns the replacement for respond of a strong read that arrives now.
func (b *Barrier) WrapResponder(respond func(*wire.Response)) func(*wire.Response) {
	deadline := b.Loop.GetElapsed() + timeout
	return func(response *wire.Response) {
		if !response.HasReadTime {
			respond(response)
			return
		}
		positions, _ := session.Decode(response.SessionToken) // A node has written the token.
		answer := &heldAnswer{positions.GetUnixNanos(), response, respond}
		b.Loop.Post(func() { b.holdAnswer(answer, deadline) })
	}
}

func (b *Barrier) holdAnswer(answer *heldAnswer, deadline time.Duration) {
	now, delay := b.Loop.GetElapsed(), request.MaxSessionLead+request.MaxClockLead
	if unixNanos, isTrusted := b.ReadTrustedClock(); isTrusted {
		delay = time.Duration(answer.unixNanos-unixNanos) + request.MaxClockLead
	}
	if delay <= 0 {
		answer.sendResponse(answer.response)
		return
	}
	b.Loop.PostAfter(max(min(delay, deadline-now), 0), func() {
		response := answer.response
		if response != nil && now+delay > deadline {
			response = &wire.Response{
				Tag: response.Tag, IndexReadCount: response.IndexReadCount, Code: wire.Code_CODE_UNAVAILABLE,
				Message: "the query has read ctx.Now, and not all nodes confirmed in time that their clocks have reached it",
			}
		}
		answer.sendResponse(response)
		b.dropSentAnswers()
	})
	b.answers = append(b.answers, answer)
	if b.unrequestedUnixNanos == 0 {
		b.Loop.PostAfter(max(b.nextRequestTime-now, 0), b.requestConfirmations)
	}
	b.unrequestedUnixNanos = max(b.unrequestedUnixNanos, answer.unixNanos)
}

func (b *Barrier) dropSentAnswers() {
	for len(b.answers) > 0 && b.answers[0].respond == nil {
		b.answers[0], b.answers = nil, b.answers[1:]
	}
}

func (b *Barrier) requestConfirmations() {
	payload := wire.Marshal(&nodepb.TimeConfirmation{UnixNanos: b.unrequestedUnixNanos})
	members := topology.ListMembers(b.GetTopology())
	b.unrequestedUnixNanos, b.nextRequestTime = 0, b.Loop.GetElapsed()+time.Duration(len(members))*requestIntervalPerMember
	for _, member := range members {
		b.sendMessage(group.NodeID(member.Id), payload)
	}
}

func (b *Barrier) sendMessage(to group.NodeID, payload []byte) {
	b.Network.Send(to, network.LaneUrgent, network.Message{Kind: network.KindTimeConfirmation, Payload: payload})
}

// Receive accepts the payload of a network.KindTimeConfirmation message.
func (b *Barrier) Receive(from group.NodeID, payload []byte) error {
	message := &nodepb.TimeConfirmation{}
	if err := message.UnmarshalVT(payload); err != nil {
		return err
	}
	if message.IsReply {
		b.Loop.Post(func() { b.recordConfirmation(from, message) })
	} else {
		b.Loop.Post(func() { b.confirmTime(from, message.UnixNanos) })
	}
	return nil
}

// confirmTime replies once the clock has reached requestedUnixNanos. The node adopts no other's time.
func (b *Barrier) confirmTime(to group.NodeID, requestedUnixNanos int64) {
	unixNanos, isTrusted := b.ReadTrustedClock()
	switch lead := time.Duration(requestedUnixNanos - unixNanos); {
	case !isTrusted || lead > request.MaxSessionLead:
	case lead > 0:
		b.Loop.PostAfter(lead, func() { b.confirmTime(to, requestedUnixNanos) })
	default:
		// A floor that is further ahead is the reading of a wrongly confirmed clock.
		if lead := time.Duration(b.floorUnixNanos.Load() - unixNanos); lead < 0 || lead > request.MaxClockLead {
			b.floorUnixNanos.Store(unixNanos)
		}
		b.sendMessage(to, wire.Marshal(&nodepb.TimeConfirmation{IsReply: true, UnixNanos: unixNanos, NodeCount: uint32(len(b.GetTopology().Nodes))}))
	}
}

func (b *Barrier) recordConfirmation(from group.NodeID, reply *nodepb.TimeConfirmation) {
	current := b.GetTopology()
	if int(reply.NodeCount) > len(current.Nodes) { // A node that this one has not asked may lead a partition.
		return
	}
	b.confirmedUnixNanos[from] = reply.UnixNanos
	leastUnixNanos := reply.UnixNanos
	for _, member := range topology.ListMembers(current) {
		leastUnixNanos = min(leastUnixNanos, b.confirmedUnixNanos[group.NodeID(member.Id)])
	}
	// While a node is silent, the oldest answer ends this loop. A later answer with an earlier time waits for it.
	for _, answer := range b.answers {
		if answer.respond != nil && answer.unixNanos > leastUnixNanos {
			break
		}
		answer.sendResponse(answer.response)
	}
	b.dropSentAnswers()
}
