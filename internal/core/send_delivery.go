package core

import (
	"bytes"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Delivery takes due sends from the SendQueue, and runs or forwards them.

// deliverDueSends runs at the end of each entry.
func (m *Machine) deliverDueSends() {
	defer m.sends.budget.finishEntry(m.metadata)
	nextUnixNanos, isQueued := m.sends.GetNextSendTime()
	queue, now := m.metadata.Sends, m.metadata.LogUnixNanos
	if !isQueued || nextUnixNanos > now || now <= m.metadata.FenceUnixNanos || m.channels.IsHalted() ||
		len(m.channels.ListUnconfirmedPeers()) > 0 || m.entry.Budget.IsArchiveBacklogFull {
		return
	}
	m.entry.Budget.Class = state.WorkSends
	if queue.NextDueUnixNanos <= now {
		for _, send := range m.sends.takeDueSharedSends() {
			m.dispatchSend(send.Send)
		}
	}
	for _, summary := range slices.Clone(queue.Subqueues) {
		if s := (subqueue{summary}); s.getDueTime() <= now && !m.mustDelaySends(s.getBudgetKey()) {
			m.serveSubqueue(s)
		}
	}
}

func (m *Machine) mustDelaySends(key budgetKey) bool {
	return isThrottled(m.metadata, key) || m.entry.Budget.IsSpent(state.WorkSends)
}

// serveSubqueue delivers the due sends of s until its module is throttled or the entry's budget is spent.
func (m *Machine) serveSubqueue(s subqueue) {
	for _, send := range m.sends.readDueSends(s) {
		if m.mustDelaySends(s.getBudgetKey()) {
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
	case m.mustDelaySends(getBudgetKey(send.Command.Module, send)):
		// Only a send of protocol 1 leaves a queue while its module is throttled.
		m.sends.queueSend(send)
	case send.Failure != nil && m.sends.isDiscarded(send.Command, send.Failure.FirstUnixNanos+1):
		m.metadata.Sends.DiscardedCount++
	default:
		m.deliverSend(send)
	}
}

// findReceivingHandler returns the handler of receiver, which may be nil, that takes the fields of a sent command.
func findReceivingHandler(command *wire.Command, receiver *modules.Version) (*schema.Handler, error) {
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
func (t callResolver) resolveSend(send *corepb.Send, protocolVersion uint32) (call, error) {
	resolved, err := t.resolveSentCommand(send.Command, t.modules.GetActiveVersion(send.Command.Module))
	accepting := t.modules.GetVersion(send.AcceptingCodeHash)
	if err != nil && accepting != nil && (resolved.handler == nil || version.SendFallback.AppliesAt(protocolVersion)) {
		if err = t.modules.CheckFallback(accepting); err == nil {
			resolved, err = t.resolveSentCommand(send.Command, accepting)
		}
	}
	if err != nil {
		return call{}, err
	}
	// Below protocol 3, the last version that has tried the send counts as the accepting one.
	throttledCodeHash := send.ThrottledAttempt.GetCodeHash()
	if accepting == nil || !version.SendFallback.AppliesAt(protocolVersion) {
		throttledCodeHash, send.AcceptingCodeHash = send.AcceptingCodeHash, resolved.version.CodeHash[:]
	}
	if !bytes.Equal(throttledCodeHash, resolved.version.CodeHash[:]) {
		send.ThrottledAttempt = nil // Another version may read other rows.
	}
	send.Command.Home = resolved.declared[0].Entity
	return resolved, nil
}

// resolveSentCommand accepts a nil receiver. After an error, the call has a handler if only its declarations failed.
func (t callResolver) resolveSentCommand(command *wire.Command, receiver *modules.Version) (call, error) {
	handler, err := findReceivingHandler(command, receiver)
	if err != nil {
		return call{}, err
	}
	linked := t.modules.LinkActiveVersions(receiver)
	declared, err := new(schema.Resolver).ResolveWithCalls(handler, command.Payload, linked.GetCallees())
	return call{
		command: command, version: receiver, linkage: linked, handler: handler, declared: declared,
		isAllLocal: t.locator.AreAllLocal(declared),
	}, err
}

func (m *Machine) deliverSend(send *corepb.Send) {
	m.entry.Budget.ChargeBytes(state.WorkSends, len(send.Command.Payload))
	resolved, err := m.calls.resolveSend(send, m.metadata.Version)
	if err != nil {
		m.sends.blockSend(send, err)
		return
	}
	// From protocol 3, an unblocked send keeps its failure, so that a discard covers it until it commits.
	if send.Failure.GetCode() == failureBlocked && !version.DiscardByFailureTime.AppliesAt(m.metadata.Version) {
		send.Failure = nil
	}
	if home := send.Command.Home; !m.locator.IsLocal(home) {
		stepForwardSend.Record()
		if send.Entity = ""; version.SendFallback.AppliesAt(m.metadata.Version) {
			// A deployment may have ended its backoff.
			send.DueUnixNanos = min(send.DueUnixNanos, m.metadata.LogUnixNanos)
		}
		message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}}
		m.channels.sendMessage(m.locator.GetPartition(home), message)
		return
	}
	m.sends.settleSend(send, m.runSend(send, &resolved))
}

// runSend runs a send on its home, or begins its attempt.
func (m *Machine) runSend(send *corepb.Send, resolved *call) state.Result {
	identity := m.scratch.identifyCommand(send.Command)
	if !hasSubqueues(m.metadata) {
		return m.runCall(resolved, identity)
	}
	resolved.send = &corepb.Send{
		SenderModule: send.SenderModule, Failure: send.Failure, RejectionNotice: send.RejectionNotice,
		ActiveCodeHash: m.modules.JoinActiveCodeHashes(send.Command.Module), CausePeriods: send.CausePeriods,
	}
	if version.SendFallback.AppliesAt(m.metadata.Version) {
		resolved.send.AcceptingCodeHash = send.AcceptingCodeHash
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
