package core

import (
	"bytes"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

// Delivery takes due sends from the SendQueue, and runs or forwards them.

// deliverDueSends runs at the end of each entry.
func (m *Machine) deliverDueSends() {
	defer m.sends.budget.finishEntry(m.metadata)
	nextUnixNanos, isQueued := m.sends.GetNextSendTime()
	queue, now := m.metadata.Sends, m.metadata.LogUnixNanos
	if !isQueued || nextUnixNanos > now || now <= m.metadata.FenceUnixNanos || m.channels.IsHalted() ||
		len(m.channels.ListUnconfirmedPeers()) > 0 {
		return
	}
	if queue.NextDueUnixNanos <= now {
		for _, send := range m.sends.takeDueSharedSends() {
			m.dispatchSend(send.Send)
		}
	}
	for _, summary := range slices.Clone(queue.Subqueues) {
		if s := (subqueue{summary}); s.getDueTime() <= now && !isThrottled(m.metadata, s.getBudgetKey()) {
			m.serveSubqueue(s)
		}
	}
}

// serveSubqueue delivers the due sends of s until its module is throttled.
func (m *Machine) serveSubqueue(s subqueue) {
	for _, send := range m.sends.readDueSends(s) {
		if isThrottled(m.metadata, s.getBudgetKey()) {
			s.lowerFirstKey(send.generation, send.DueUnixNanos)
			break
		}
		m.sends.dequeueSend(s.removeSend(send), send)
		m.dispatchSend(send.Send)
	}
	requeueSubqueue(m.metadata.Sends, s)
}

// dispatchSend continues with a due send or reference that has left the queue.
func (m *Machine) dispatchSend(send *corepb.Send) {
	if len(send.TimerRowKey) > 0 {
		send = m.sends.fireTimer(send)
	}
	switch {
	case send == nil || m.Err() != nil:
	case len(send.IntentKey) > 0:
		m.callbacks.resumeCallback(send)
	case isThrottled(m.metadata, getBudgetKey(send.Command.Module, send)):
		// Only a send of protocol 1 leaves a queue while its module is throttled.
		m.sends.queueSend(send)
	case send.Failure != nil && m.sends.isDiscarded(send.Command, send.Failure.FirstUnixNanos+1):
		m.metadata.Sends.DiscardedCount++
	default:
		m.deliverSend(send)
	}
}

// findReceivingHandler returns the handler of receiver, which may be nil, that takes the fields of a sent command.
func findReceivingHandler(command *wire.Command, receiver *moduleVersion) (*schema.Handler, error) {
	if receiver == nil {
		return nil, errors.New("the module is not deployed")
	}
	handler := receiver.GetHandler(command.Handler)
	if handler == nil || handler.Kind != wire.HandlerKind_HANDLER_KIND_COMMAND {
		return nil, errors.New("the active version has no such command")
	}
	return handler, handler.CheckPresence(command.FieldPresence)
}

// resolveSend sets the home of send's command. The version that accepted
// the send serves where the active one cannot, as it may after a rollback.
func (t *ModuleTable) resolveSend(send *corepb.Send) (call, error) {
	command := send.Command
	receiver := t.getActiveVersion(command.Module)
	handler, err := findReceivingHandler(command, receiver)
	if accepting := t.getVersion(send.AcceptingCodeHash); err != nil && accepting != nil {
		receiver = accepting
		handler, err = findReceivingHandler(command, receiver)
	}
	if err != nil {
		return call{}, err
	}
	linked := t.linkActiveVersions(receiver)
	declared, err := new(schema.Resolver).ResolveWithCalls(handler, command.Payload, linked.getCallees())
	if err != nil {
		return call{}, err
	}
	if !bytes.Equal(send.AcceptingCodeHash, receiver.codeHash[:]) {
		send.ThrottledAttempt = nil // Another version may read other rows.
	}
	command.Home, send.AcceptingCodeHash = declared[0].Entity, receiver.codeHash[:]
	return call{
		command: command, version: receiver, linkage: linked, handler: handler, declared: declared,
		isAllLocal: t.locator.areAllLocal(declared),
	}, nil
}

func (m *Machine) deliverSend(send *corepb.Send) {
	resolved, err := m.modules.resolveSend(send)
	if err != nil {
		m.sends.blockSend(send, err)
		return
	}
	if send.Failure.GetCode() == failureBlocked {
		send.Failure = nil
	}
	if home := send.Command.Home; !m.locator.isLocal(home) {
		stepForwardSend.Record()
		send.Entity = ""
		message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}}
		m.channels.sendMessage(m.locator.getPartition(home), message)
		return
	}
	m.sends.settleSend(send, m.runSend(send, &resolved))
}

// runSend runs a send on its home, or begins its attempt.
func (m *Machine) runSend(send *corepb.Send, resolved *call) Result {
	identity := m.scratch.identifyCommand(send.Command)
	if !hasSubqueues(m.metadata) {
		return m.runCall(resolved, identity)
	}
	resolved.send = &corepb.Send{
		SenderModule: send.SenderModule, Failure: send.Failure, RejectionNotice: send.RejectionNotice,
		ActiveCodeHash: m.modules.joinActiveCodeHashes(send.Command.Module),
	}
	send.ActiveCodeHash = nil
	if attempt := send.ThrottledAttempt; attempt != nil {
		send.ThrottledAttempt = nil
		return m.beginAttempt(resolved, identity, attempt)
	}
	m.scratch.workspace.consumedFuel = 0
	result := m.runCall(resolved, identity)
	m.sends.budget.chargeFuel(m.metadata, getBudgetKey(send.Command.Module, send), m.scratch.workspace.consumedFuel)
	return result
}
