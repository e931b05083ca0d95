package core

// Deterministic timestamp order (Skeen) for commands over two partitions.
//
//  1. The home proposes a timestamp and queues the attempt.
//  2. The decider makes the timestamp final, queues the attempt and votes.
//  3. Once no attempt that may precede it shares an entity, the home sends its rows.
//  4. Once the same holds on the decider, it runs the handler.
//  5. The home applies the outcome.
//
// Contention makes an attempt wait in the queue instead of ending it. Single-partition
// commands pass the queue, since no queued attempt has read their rows unless it holds a lock.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
)

const orderPrefix = 't' // home partition, attempt number -> Attempt

type orderedAttempt struct {
	*corepb.Attempt
	call     call
	entities []string
}

type orderQueue struct {
	attempts  []*orderedAttempt
	byID      map[attemptID]*orderedAttempt
	isChanged bool
}

func (m *Machine) loadOrderQueue() {
	m.order = orderQueue{byID: map[attemptID]*orderedAttempt{}}
	for _, attempt := range readAll[corepb.Attempt](m, orderPrefix) {
		m.indexOrdered(attempt)
	}
}

func (m *Machine) indexOrdered(attempt *corepb.Attempt) *orderedAttempt {
	queued := &orderedAttempt{Attempt: attempt}
	queued.call, _ = resolveCall(attempt.Command, m.getVersion(attempt.CodeHash))
	for _, access := range queued.call.declared {
		if m.isLocal(access.Entity) {
			queued.entities = append(queued.entities, access.Entity)
		}
	}
	m.order.attempts, m.order.byID[getAttemptID(attempt)] = append(m.order.attempts, queued), queued
	return queued
}

func (m *Machine) storeOrdered(queued *orderedAttempt, stage corepb.OrderStage) {
	queued.Stage, m.order.isChanged = stage, true
	m.metadata.OrderClock = max(m.metadata.OrderClock, queued.Timestamp)
	m.writeRecord(makeSequenceKey(orderPrefix, group.ID(queued.Route[0]), queued.Number), queued.Attempt)
}

func (m *Machine) removeOrdered(id attemptID) {
	if queued := m.order.byID[id]; queued != nil {
		delete(m.order.byID, id)
		m.store.Delete(makeSequenceKey(orderPrefix, id.home, id.number))
		queued.Stage, m.order.isChanged = corepb.OrderStage_ORDER_STAGE_UNSPECIFIED, true
	}
}

func (m *Machine) sendOrder(peer uint32, attempt *corepb.Attempt) {
	m.sendMessage(group.ID(peer), &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Order{Order: attempt}})
}

func (m *Machine) proposeTimestamp(attempt *corepb.Attempt, identity requestIdentity) {
	attempt.UnixNanos = m.metadata.LogUnixNanos
	m.addHold(&hold{&corepb.Hold{Attempt: attempt}, identity})
	queued := m.indexOrdered(attempt.CloneVT())
	queued.Timestamp = m.metadata.OrderClock + 1
	m.storeOrdered(queued, corepb.OrderStage_ORDER_STAGE_PROPOSED)
	m.sendOrder(attempt.Route[1], queued.Attempt)
}

func (m *Machine) applyOrder(message *corepb.Attempt) {
	queued := m.order.byID[getAttemptID(message)]
	switch message.Stage {
	case corepb.OrderStage_ORDER_STAGE_PROPOSED:
		queued = m.indexOrdered(message)
		queued.Timestamp = max(message.Timestamp, m.metadata.OrderClock+1)
		m.storeOrdered(queued, corepb.OrderStage_ORDER_STAGE_FINAL)
		m.sendOrder(message.Route[0], &corepb.Attempt{Route: message.Route, Number: message.Number, Timestamp: queued.Timestamp, Stage: queued.Stage})
	case corepb.OrderStage_ORDER_STAGE_FINAL:
		queued.Timestamp = message.Timestamp
		m.storeOrdered(queued, message.Stage)
	default:
		queued.Fetched = message.Fetched
		m.storeOrdered(queued, message.Stage)
	}
}

// advanceOrderQueue runs at the end of each entry.
func (m *Machine) advanceOrderQueue() {
	if !m.order.isChanged {
		return
	}
	m.order.attempts = slices.DeleteFunc(m.order.attempts, func(a *orderedAttempt) bool { return a.Stage == corepb.OrderStage_ORDER_STAGE_UNSPECIFIED })
	slices.SortFunc(m.order.attempts, func(a, b *orderedAttempt) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Route[0], b.Route[0]), cmp.Compare(a.Number, b.Number))
	})
	blocked := map[string]bool{}
	for _, queued := range m.order.attempts {
		isFirst := !slices.ContainsFunc(queued.entities, func(entity string) bool { return blocked[entity] || m.IsLocked(entity) })
		isHome := group.ID(queued.Route[0]) == m.config.Partition
		switch {
		case isFirst && isHome && queued.Stage == corepb.OrderStage_ORDER_STAGE_FINAL:
			m.sendOrderedRows(queued)
		case isFirst && !isHome && queued.Stage == corepb.OrderStage_ORDER_STAGE_READ:
			m.removeOrdered(getAttemptID(queued.Attempt))
			m.applyPrepare(queued.Attempt)
			continue
		}
		for _, entity := range queued.entities {
			blocked[entity] = true
		}
	}
	m.order.isChanged = false
}

func (m *Machine) sendOrderedRows(queued *orderedAttempt) {
	held := m.holds.byAttempt[getAttemptID(queued.Attempt)]
	message := &corepb.Attempt{Route: queued.Route, Number: queued.Number, Stage: corepb.OrderStage_ORDER_STAGE_READ}
	held.LockedEntities, _ = m.fetchLocalRows(message, &queued.call)
	for _, entity := range held.LockedEntities {
		m.holds.lockedEntities[entity] = struct{}{}
	}
	m.writeRecord(makeSequenceKey(holdPrefix, m.config.Partition, queued.Number), held.Hold)
	m.storeOrdered(queued, message.Stage)
	m.sendOrder(queued.Route[1], message)
}
