package tick

// A frame costs its sender and its receiver far more than a message in it. A message that
// no client waits for therefore joins the next frame to its peer, and causes one only after a whole interval.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepDeferMessage = probe.NewStep("tick.defer_message")

// outbox holds the deferred messages to node. The oldest was deferred after the tick with firstTickCount.
type outbox struct {
	node           group.NodeID
	messages       []network.Message
	firstTickCount uint64
}

// Send implements network.Network. On network.LaneNormal, message follows those that SendLater holds for the same node.
func (t *Ticker) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	if lane == network.LaneNormal {
		t.Flush(to)
	}
	return t.network.Send(to, lane, message)
}

// Flush sends the messages that SendLater holds for node.
func (t *Ticker) Flush(node group.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held := t.findOutbox(node); held != nil {
		t.flushOutbox(held)
	}
}

// SendLater sends message on network.LaneNormal, with the next such Send or within two intervals. The
// caller bounds what it sends in that time. It returns false only if message will certainly not be delivered.
func (t *Ticker) SendLater(to group.NodeID, message network.Message) bool {
	if t.GetInterval() == 0 {
		return t.Send(to, network.LaneNormal, message)
	}
	stepDeferMessage.Record()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.findOutbox(to)
	if held == nil {
		t.outboxes = append(t.outboxes, outbox{node: to})
		held = &t.outboxes[len(t.outboxes)-1]
	}
	if held.messages = append(held.messages, message); len(held.messages) == 1 {
		held.firstTickCount = t.tickCount
		t.armTimer(t.loop.GetElapsed())
	}
	return true
}

// The remaining methods require mutex, which keeps the messages of one sender in order.

func (t *Ticker) findOutbox(node group.NodeID) *outbox {
	if index := slices.IndexFunc(t.outboxes, func(held outbox) bool { return held.node == node }); index >= 0 {
		return &t.outboxes[index]
	}
	return nil
}

func (t *Ticker) flushOutbox(held *outbox) {
	for _, message := range held.messages {
		t.network.Send(held.node, network.LaneNormal, message)
	}
	clear(held.messages)
	held.messages = held.messages[:0]
}

// flushOverdueOutboxes runs at a tick, and reports whether messages remain for the next.
func (t *Ticker) flushOverdueOutboxes() (hasMessages bool) {
	for index := range t.outboxes {
		if held := &t.outboxes[index]; t.tickCount > held.firstTickCount+1 {
			t.flushOutbox(held)
		} else if len(held.messages) > 0 {
			hasMessages = true
		}
	}
	return hasMessages
}
