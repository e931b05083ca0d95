package core

// A sent command is, at every log position, in exactly one of: a timer's row,
// a partition's send queue, a channel, or its home's undecided attempt. Each
// move is atomic with the log, and the last one commits the command. It
// therefore needs no dedup record, and neither the floor nor a fence applies:
// history that a cold start loses takes the command's run with it.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	sentIDVersion = 8
	// Each entry ends by taking the due sends from each subqueue, up to these bounds.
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

// makeSentID returns a UUIDv8 with the layout of a UUIDv7, stamped with the due time. No client can submit it.
func makeSentID(random audit.Hash, dueUnixNanos int64) []byte {
	id := random[:commandIDBytes]
	stamp := uint64(dueUnixNanos/nanosPerMillisecond)<<16 | sentIDVersion<<12
	binary.BigEndian.PutUint64(id, stamp|binary.BigEndian.Uint64(id)&0xfff)
	id[8] = 0x80 | id[8]&0x3f
	return id
}

// makeSendKey returns a key of the shared queue of protocol 1.
func makeSendKey(dueUnixNanos int64, id []byte) []byte {
	key := append(make([]byte, 0, 9+commandIDBytes), sendPrefix)
	return append(binary.BigEndian.AppendUint64(key, uint64(dueUnixNanos)), id...)
}

// hasSubqueues is false under protocol 1, which has one queue and no budget, and commits a send's failure.
func hasSubqueues(metadata *corepb.Metadata) bool { return metadata.Version >= version.Second }

// GetNextSendTime returns the log time at which an entry would deliver a send, and whether any is queued.
func (m *Machine) GetNextSendTime() (unixNanos int64, isQueued bool) {
	queue := m.metadata.Sends
	unixNanos = queue.GetNextDueUnixNanos()
	for _, summary := range queue.GetSubqueues() {
		s := subqueue{summary}
		unixNanos = min(unixNanos, max(s.getDueTime(), findThrottle(queue, s.getBudgetKey()).GetEndUnixNanos()))
	}
	return unixNanos, queue.GetQueuedCount() > 0
}

func changeSendQueue(metadata *corepb.Metadata) *wire.SendQueueState {
	if metadata.Sends == nil {
		metadata.Sends = &wire.SendQueueState{NextDueUnixNanos: math.MaxInt64}
	}
	return metadata.Sends
}

// getFailureCounter returns the counter of queue that includes send besides QueuedCount, or nil.
func getFailureCounter(queue *wire.SendQueueState, send *corepb.Send) *uint64 {
	switch {
	case send.Blocked:
		return &queue.BlockedCount
	case send.Failure != nil && len(send.IntentKey) == 0:
		return &queue.FailedCount
	}
	return nil
}

func (m *Machine) queueSend(send *corepb.Send) {
	queue, byteCount := changeSendQueue(m.metadata), send.SizeVT()
	queue.QueuedCount++
	queue.QueuedBytes += uint64(byteCount)
	if counter := getFailureCounter(queue, send); counter != nil {
		*counter++
	}
	if hasSubqueues(m.metadata) {
		m.store.writeRecord(openSubqueue(queue, send).addSend(send, byteCount), send)
		return
	}
	queue.NextDueUnixNanos = min(queue.NextDueUnixNanos, send.DueUnixNanos)
	m.store.writeRecord(makeSendKey(send.DueUnixNanos, send.Command.Id), send)
}

// dequeueSend reverses queueSend for the send under key.
func (m *Machine) dequeueSend(key []byte, send queuedSend) {
	queue := m.metadata.Sends
	m.store.Delete(key)
	queue.QueuedCount--
	queue.QueuedBytes -= uint64(send.byteCount)
	if counter := getFailureCounter(queue, send.Send); counter != nil {
		*counter--
	}
	if send.Blocked = false; queue.BlockedCount == 0 {
		queue.BlockedReason = ""
	}
}

// deliverDueSends runs at the end of each entry.
func (m *Machine) deliverDueSends() {
	defer m.entry.sendBudget.finishEntry(m.metadata)
	nextUnixNanos, isQueued := m.GetNextSendTime()
	queue, now := m.metadata.Sends, m.metadata.LogUnixNanos
	if !isQueued || nextUnixNanos > now || now <= m.metadata.FenceUnixNanos || m.IsHalted() ||
		len(m.ListUnconfirmedPeers()) > 0 {
		return
	}
	if queue.NextDueUnixNanos <= now {
		for _, send := range m.takeDueSharedSends() {
			m.dispatchSend(send.Send)
		}
	}
	for _, summary := range slices.Clone(queue.Subqueues) {
		if s := (subqueue{summary}); s.getDueTime() <= now && !isThrottled(m.metadata, s.getBudgetKey()) {
			m.serveSubqueue(s)
		}
	}
}

// takeDueSharedSends takes from the queue of protocol 1, which only drains after an upgrade.
func (m *Machine) takeDueSharedSends() (due []queuedSend) {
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
		m.store.decodeRecord(key, value, send)
		due, byteCount = append(due, queuedSend{Send: send, byteCount: len(value)}), byteCount+len(value)
		return true
	})
	for _, send := range due {
		m.dequeueSend(makeSendKey(send.DueUnixNanos, send.Command.GetId()), send)
	}
	return due
}

// serveSubqueue delivers the due sends of s until its module is throttled.
func (m *Machine) serveSubqueue(s subqueue) {
	for _, send := range s.readDueSends(m) {
		if isThrottled(m.metadata, s.getBudgetKey()) {
			s.lowerFirstKey(send.generation, send.DueUnixNanos)
			break
		}
		m.dequeueSend(s.removeSend(send), send)
		m.dispatchSend(send.Send)
	}
	requeueSubqueue(m.metadata.Sends, s)
}

// dispatchSend continues with a due send or reference that has left the queue.
func (m *Machine) dispatchSend(send *corepb.Send) {
	if len(send.TimerRowKey) > 0 {
		send = m.fireTimer(send)
	}
	switch {
	case send == nil || m.Err() != nil:
	case len(send.IntentKey) > 0:
		m.resumeCallback(send)
	case isThrottled(m.metadata, getBudgetKey(send.Command.Module, send)):
		// Only a send of protocol 1 leaves a queue while its module is throttled.
		m.queueSend(send)
	case send.Failure != nil && m.isDiscarded(send.Command, send.Failure.FirstUnixNanos+1):
		m.metadata.Sends.DiscardedCount++
	default:
		m.deliverSend(send)
	}
}

// fireTimer takes the send from the row that reference names. It returns nil
// if the timer has been cancelled or replaced, or if its entity is locked.
func (m *Machine) fireTimer(reference *corepb.Send) *corepb.Send {
	if m.holds.IsLocked(reference.Entity) {
		m.postponeSend(reference, minConflictDelayNanos, maxConflictDelayNanos)
		return nil
	}
	send := &corepb.Send{}
	if stored := m.store.Get(reference.TimerRowKey); len(stored) > 0 {
		m.store.decodeRecord(reference.TimerRowKey, stored[1:], send)
	}
	if !bytes.Equal(send.Command.GetId(), reference.Command.GetId()) {
		stepDiscardTimer.Record()
		return nil
	}
	stepFireTimer.Record()
	m.store.Delete(reference.TimerRowKey)
	return send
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
	declared, err := handler.Resolve(command.Payload)
	if err != nil {
		return call{}, err
	}
	if !bytes.Equal(send.AcceptingCodeHash, receiver.codeHash[:]) {
		send.ThrottledAttempt = nil // Another version may read other rows.
	}
	command.Home, send.AcceptingCodeHash = declared[0].Entity, receiver.codeHash[:]
	return call{
		command: command, version: receiver, handler: handler, declared: declared, isAllLocal: t.locator.areAllLocal(declared),
	}, nil
}

func (m *Machine) deliverSend(send *corepb.Send) {
	resolved, err := m.modules.resolveSend(send)
	if err != nil {
		m.blockSend(send, err)
		return
	}
	if send.Failure.GetCode() == failureBlocked {
		send.Failure = nil
	}
	if home := send.Command.Home; !m.locator.isLocal(home) {
		stepForwardSend.Record()
		send.Entity = ""
		m.sendMessage(m.locator.getPartition(home), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Send{Send: send}})
		return
	}
	m.settleSend(send, m.runSend(send, &resolved))
}

// blockSend postpones a send that no version can take, because of cause.
func (m *Machine) blockSend(send *corepb.Send, cause error) {
	command := send.Command
	if m.isDiscarded(command, getIDMillis(command.Id)*nanosPerMillisecond) {
		m.metadata.Sends.DiscardedCount++
		return
	}
	m.metadata.Sends.BlockedReason = fmt.Sprintf("%s/%s: %v", command.Module, command.Handler, cause)
	if send.Blocked = true; hasSubqueues(m.metadata) {
		recordFailure(send, failureBlocked, cause.Error(), m.metadata.LogUnixNanos)
	}
	m.postponeSend(send, minBlockedDelayNanos, maxBlockedDelayNanos)
}

// runSend runs a send on its home, or begins its attempt.
func (m *Machine) runSend(send *corepb.Send, resolved *call) Result {
	identity := m.scratch.identifyCommand(send.Command)
	if !hasSubqueues(m.metadata) {
		return m.runCall(resolved, identity)
	}
	resolved.send = &corepb.Send{
		SenderModule: send.SenderModule, Failure: send.Failure, RejectionNotice: send.RejectionNotice,
		ActiveCodeHash: m.modules.active[send.Command.Module].GetCodeHash(),
	}
	send.ActiveCodeHash = nil
	if attempt := send.ThrottledAttempt; attempt != nil {
		send.ThrottledAttempt = nil
		return m.beginAttempt(resolved, identity, attempt)
	}
	m.scratch.workspace.consumedFuel = 0
	result := m.runCall(resolved, identity)
	m.entry.sendBudget.chargeFuel(m.metadata, getBudgetKey(send.Command.Module, send), m.scratch.workspace.consumedFuel)
	return result
}

// settleSendAttempt is settleSend for an attempt that has ended on its home with outcome and result.
func (m *Machine) settleSendAttempt(attempt *corepb.Attempt, outcome *corepb.Outcome, result Result) {
	send := cmp.Or(attempt.Send.CloneVT(), &corepb.Send{})
	send.Command, send.AcceptingCodeHash = attempt.Command, attempt.CodeHash
	// A run that throttles its own module would otherwise never get beyond its first missing read.
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED && len(attempt.Discovered) > 0 {
		send.ThrottledAttempt = &corepb.Attempt{
			Discovered: attempt.Discovered, FirstRun: attempt.FirstRun, RestartCount: attempt.RestartCount,
		}
	}
	m.settleSend(send, result)
}

// settleSend returns send to the queue unless result shows that it has committed, or that an attempt holds it.
func (m *Machine) settleSend(send *corepb.Send, result Result) {
	switch {
	case result.Record != nil:
		stepExecuteSend.Record()
		changeSendQueue(m.metadata).ExecutedCount++
		if rejection := result.Record.Rejection; rejection != nil {
			m.metadata.Sends.RejectedCount++
			m.notifySender(send, rejection)
		}
	case result.SendFailure != nil:
		m.scheduleRetry(send, result.SendFailure)
	case result.PendingAttempt == 0:
		m.postponeSend(send, minConflictDelayNanos, maxConflictDelayNanos)
	}
}

func (m *Machine) postponeSend(send *corepb.Send, minDelayNanos, maxDelayNanos int64) {
	stepPostponeSend.Record()
	now, seed := m.metadata.LogUnixNanos, m.entry.deriveSeed()
	delay := min(max((now-getIDMillis(send.Command.Id)*nanosPerMillisecond)/4, minDelayNanos), maxDelayNanos)
	send.DueUnixNanos = now + delay - int64(binary.BigEndian.Uint64(seed[:])%uint64(delay/2))
	m.queueSend(send)
}
