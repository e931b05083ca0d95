package core

// A sent command is, at every log position, in exactly one of: a timer's row,
// a partition's send queue, a channel, or its home's undecided attempt. Each
// move is atomic with the log, and the last one commits the command. It
// therefore needs no dedup record, and neither the floor nor a fence applies:
// history that a cold start loses takes the command's run with it.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	sentIDVersion = 8
	// Each entry ends by taking the due sends from the queue, up to these bounds.
	maxSendsPerEntry     = 128
	maxSendBytesPerEntry = 1 << 20
	// A postponed send waits for an eighth to a quarter of its age, within these bounds.
	minConflictDelayNanos = 2 * nanosPerMillisecond
	maxConflictDelayNanos = 1000 * nanosPerMillisecond
	minBlockedDelayNanos  = 200 * nanosPerMillisecond
	maxBlockedDelayNanos  = 60_000 * nanosPerMillisecond
)

var (
	stepFireTimer    = probe.NewStep("core.fire_timer")
	stepDiscardTimer = probe.NewStep("core.discard_cancelled_timer")
	stepForwardSend  = probe.NewStep("core.forward_send")
	stepPostponeSend = probe.NewStep("core.postpone_send")
	stepExecuteSend  = probe.NewStep("core.execute_send")
)

// isSent reports whether a handler, and not a client, made the command with id.
func isSent(id []byte) bool { return len(id) == commandIDBytes && id[6]>>4 == sentIDVersion }

func makeSendKey(dueUnixNanos int64, id []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 9+commandIDBytes), sendPrefix), uint64(dueUnixNanos)), id...)
}

// GetNextSendTime returns the log time at which an entry would deliver a send, and whether any is queued.
func (m *Machine) GetNextSendTime() (unixNanos int64, isQueued bool) {
	return m.metadata.Sends.GetNextDueUnixNanos(), m.metadata.Sends.GetQueuedCount() > 0
}

func (m *Machine) changeSendQueue() *wire.SendQueueState {
	if m.metadata.Sends == nil {
		m.metadata.Sends = &wire.SendQueueState{NextDueUnixNanos: math.MaxInt64}
	}
	return m.metadata.Sends
}

func (m *Machine) queueSend(send *corepb.Send) {
	queue := m.changeSendQueue()
	queue.QueuedCount++
	queue.QueuedBytes += uint64(send.SizeVT())
	if send.Blocked {
		queue.BlockedCount++
	}
	queue.NextDueUnixNanos = min(queue.NextDueUnixNanos, send.DueUnixNanos)
	m.writeRecord(makeSendKey(send.DueUnixNanos, send.Command.Id), send)
}

// deliverDueSends runs at the end of each entry.
func (m *Machine) deliverDueSends() {
	nextUnixNanos, isQueued := m.GetNextSendTime()
	now := m.metadata.LogUnixNanos
	if !isQueued || nextUnixNanos > now || now <= m.metadata.FenceUnixNanos || m.IsHalted() || len(m.ListUnconfirmedPeers()) > 0 {
		return
	}
	for _, send := range m.takeDueSends() {
		if len(send.TimerRowKey) > 0 {
			send = m.fireTimer(send)
		}
		if send != nil && m.Err() == nil {
			m.deliverSend(send)
		}
	}
}

func (m *Machine) takeDueSends() (due []*corepb.Send) {
	queue, byteCount := m.metadata.Sends, 0
	// Starting at the first live key skips the deleted ones.
	start := makeSendKey(queue.NextDueUnixNanos, nil)
	queue.NextDueUnixNanos = math.MaxInt64
	m.store.Scan(start, []byte{sendPrefix + 1}, func(key, value []byte) bool {
		dueUnixNanos := int64(binary.BigEndian.Uint64(key[1:]))
		if dueUnixNanos > m.metadata.LogUnixNanos || len(due) == maxSendsPerEntry || byteCount >= maxSendBytesPerEntry {
			queue.NextDueUnixNanos = dueUnixNanos
			return false
		}
		send := &corepb.Send{}
		m.decodeRecord(key, value, send)
		due, byteCount = append(due, send), byteCount+len(value)
		return true
	})
	queue.QueuedBytes -= uint64(byteCount)
	for _, send := range due {
		m.store.Delete(makeSendKey(send.DueUnixNanos, send.Command.GetId()))
		queue.QueuedCount--
		if send.Blocked {
			queue.BlockedCount--
			send.Blocked = false
		}
	}
	if queue.BlockedCount == 0 {
		queue.BlockedReason = ""
	}
	return due
}

// fireTimer takes the send from the row that reference names. It returns nil
// if the timer has been cancelled or replaced, or if its entity is locked.
func (m *Machine) fireTimer(reference *corepb.Send) *corepb.Send {
	if m.IsLocked(reference.Entity) {
		m.postponeSend(reference, minConflictDelayNanos, maxConflictDelayNanos)
		return nil
	}
	send := &corepb.Send{}
	if stored := m.store.Get(reference.TimerRowKey); len(stored) > 0 {
		m.decodeRecord(reference.TimerRowKey, stored[1:], send)
	}
	if !bytes.Equal(send.Command.GetId(), reference.Command.GetId()) {
		stepDiscardTimer.Record()
		return nil
	}
	stepFireTimer.Record()
	m.store.Delete(reference.TimerRowKey)
	return send
}

// findReceivingHandler returns the handler of version, which may be nil, that takes the fields of a sent command.
func findReceivingHandler(command *wire.Command, version *moduleVersion) (*schema.Handler, error) {
	if version == nil {
		return nil, errors.New("the module is not deployed")
	}
	handler := version.GetHandler(command.Handler)
	if handler == nil || handler.Kind != wire.HandlerKind_HANDLER_KIND_COMMAND {
		return nil, errors.New("the active version has no such command")
	}
	return handler, handler.CheckPresence(command.FieldPresence)
}

// resolveSend sets the home of send's command. The version that accepted
// the send serves where the active one cannot, as it may after a rollback.
func (m *Machine) resolveSend(send *corepb.Send) (call, error) {
	command := send.Command
	version := m.getActiveVersion(command.Module)
	handler, err := findReceivingHandler(command, version)
	if accepting := m.getVersion(send.AcceptingCodeHash); err != nil && accepting != nil {
		version = accepting
		handler, err = findReceivingHandler(command, version)
	}
	if err != nil {
		return call{}, err
	}
	declared, err := handler.Resolve(command.Payload)
	if err != nil {
		return call{}, err
	}
	command.Home, send.AcceptingCodeHash = declared[0].Entity, version.codeHash[:]
	return call{command: command, version: version, handler: handler, declared: declared, isAllLocal: m.areAllLocal(declared)}, nil
}

func (m *Machine) deliverSend(send *corepb.Send) {
	resolved, err := m.resolveSend(send)
	switch command := send.Command; {
	case err != nil && m.isDiscarded(command):
		m.metadata.Sends.DiscardedCount++
	case err != nil:
		m.metadata.Sends.BlockedReason = fmt.Sprintf("%s/%s: %v", command.Module, command.Handler, err)
		send.Blocked = true
		m.postponeSend(send, minBlockedDelayNanos, maxBlockedDelayNanos)
	case m.isLocal(command.Home):
		m.settleSend(send, m.runCall(&resolved, m.identifyCommand(command)))
	default:
		stepForwardSend.Record()
		send.Entity = ""
		m.sendMessage(m.getPartition(command.Home), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}})
	}
}

// settleSend returns send to the queue unless result shows that it has run, or that an attempt holds it.
func (m *Machine) settleSend(send *corepb.Send, result Result) {
	switch {
	case result.Record != nil:
		stepExecuteSend.Record()
		m.changeSendQueue().ExecutedCount++
		if result.Record.Rejection != nil {
			m.metadata.Sends.RejectedCount++
		}
	case result.PendingAttempt == 0:
		m.postponeSend(send, minConflictDelayNanos, maxConflictDelayNanos)
	}
}

func (m *Machine) postponeSend(send *corepb.Send, minDelayNanos, maxDelayNanos int64) {
	stepPostponeSend.Record()
	now, seed := m.metadata.LogUnixNanos, m.deriveSeed()
	delay := min(max((now-getIDMillis(send.Command.Id)*nanosPerMillisecond)/4, minDelayNanos), maxDelayNanos)
	send.DueUnixNanos = now + delay - int64(binary.BigEndian.Uint64(seed[:])%uint64(delay/2))
	m.queueSend(send)
}
