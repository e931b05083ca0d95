package executor

import (
	"sort"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/policy"
)

const (
	// A window holds twice the gateway's MaxConcurrency in intents, within these
	// bounds. An intent counts until its result is committed.
	minWindowSize = 4096
	maxWindowSize = 65536
	// readAheadCount is how many unsent intents a window loads.
	readAheadCount = 256
	// implicitReservation is how far sends may run ahead of the count of resolved
	// intents without a reservation. It keeps light load free of reservations.
	implicitReservation = 16
	// At the current rate, a reservation should last reservationCommitCount commit times, and at least
	// minReservationPeriod. If it lasted only one, the rate could never grow (journal/effect-delivery.md).
	reservationCommitCount = 3
	minReservationPeriod   = 50 * time.Millisecond
	// While more than maxUncommittedResults wait for their commit, sends follow the rate of new intents (backlogPacer).
	// Results precede commands in the log, so a backlog must not drain faster than they commit. Stopping all
	// sends instead would limit a partition to about this many results in each commit time.
	maxUncommittedResults = 384
)

// window holds the intents of one outbox that are in memory. Each delivery is in
// one of its five queues, or has a call in flight.
type window struct {
	executor *Executor
	limiter  *limiter
	consumer consumer
	// hasBacklog is true while consumer is registered with a backlog.
	hasBacklog bool
	lastError  CallError
	// ownSymptom is that of the latest failure that was its intent's own, or nil.
	ownSymptom *entitySymptom

	// unsent is in sequence order, and this executor has made no call for them.
	unsent []*delivery
	pacer  sendPacer
	// awaitsPacer is true if the latest run left the oldest of unsent waiting for the next pacingStep.
	awaitsPacer bool
	// authorized were not found by a look-up, and must be sent soon.
	authorized []*delivery
	// retries wait for their backoff, and then move to due.
	retries retryQueue
	due     []*delivery
	// deferredReviews wait for their delivery.sendDeadline, which is next checked at nextReviewTime.
	deferredReviews []deferredReview
	nextReviewTime  time.Duration
	// inheritedDeadline is the sendDeadline of the intents that an earlier executor may have sent.
	inheritedDeadline time.Duration
	// preferDue alternates, so that neither due nor unsent can starve the other.
	preferDue bool
	// isUnreachable is true if the latest call did not reach the gateway. A trial with an unsent intent would
	// then show nothing new, and its reservation would make it doubtful to the next leader.
	isUnreachable bool

	// state, gate and stableSequence are those of the latest run. A restore cannot lose the intents up to stableSequence.
	state          *wire.OutboxState
	gate           policy.Gate
	stableSequence uint64

	// poller is nil until the outbox has a tracked payment.
	poller *paymentPoller

	scopes scopeTracker
	// reload is nil until the first run outside a pause.
	reload *credentialReload
	// lastLeafIndex is the greatest loaded one. An intent that an operator has resent has an earlier leaf.
	lastLeafIndex uint64
	nextSequence  uint64
	loadedCount   uint64
	// resultCount counts this window's results, committed or not.
	resultCount          uint64
	initialResolvedCount uint64
	// byteCount is the size of the bodies in memory, and evictedBytes that of the others.
	byteCount, evictedBytes int
	// reloadedBytes is the part of byteCount that was evicted before, and has not been since.
	reloadedBytes int

	backlogPacer        backlogPacer
	proposedReservation uint64
	// timedReservation was proposed at proposeTime and is not committed yet, or is 0. The previous one took commitTime.
	timedReservation        uint64
	proposeTime, commitTime time.Duration
	// These count first calls in the current and the previous reservation period.
	currentStartCount, previousStartCount uint64
	periodStart                           time.Duration
}

func newWindow(e *Executor, target *limiter) *window {
	w := &window{executor: e, limiter: target, nextSequence: 1}
	e.dispatcher.memory.windowCount.Add(1)
	w.scopes = newScopeTracker(target.gateway, e.dispatcher.config.Client.GetScope(target.gateway))
	w.consumer.notifyGrant = func() { e.loop.Post(e.runWindows) }
	return w
}

// getResolvedCount counts the intents that are no longer pending. It never decreases.
func getResolvedCount(state *wire.OutboxState) uint64 { return state.LastSequence - state.PendingCount }

// getSendLimit returns the last sequence that any leader may send. It depends
// only on committed state and never decreases.
func (w *window) getSendLimit(state *wire.OutboxState) uint64 {
	return max(w.executor.outbox.GetReservedSequence(state.Gateway), getResolvedCount(state)+implicitReservation)
}

func (w *window) startCalls(state *wire.OutboxState) {
	e := w.executor
	isScopeRecorded := w.hasCurrentCredentials(state.Paused) &&
		w.scopes.recordScope(e.outbox, state, e.dispatcher.config.Client.GetScope(w.limiter.gateway))
	hasWork := !state.Paused && state.PendingCount > 0
	if hasWork {
		e.renewSendLease()
	}
	// A restriction applies from its commit, but a permission only once no restore can lose it.
	stable := e.outbox.GetStableOutbox(state.Gateway)
	w.state, w.stableSequence = state, stable.GetLastSequence()
	w.gate = policy.Gate{
		IsPaused:          state.Paused || stable.GetPauseChangedUnixNanos() != state.PauseChangedUnixNanos,
		AreSettingsStable: isScopeRecorded && stable.GetSettingsChangedUnixNanos() == state.SettingsChangedUnixNanos,
		HasLease:          hasWork && e.hasSendLease() && e.isClockTrusted(),
	}
	w.proposeDueReviews()
	if w.awaitsPacer = false; !w.gate.IsOpen() {
		if w.hasBacklog {
			w.limiter.acquirePermits(&w.consumer, 0, 0, 0)
		}
		w.hasBacklog = false
		return
	}
	w.hasBacklog = true
	w.loadIntents(state)
	w.due = w.retries.appendDue(w.due, e.now.elapsed, w.limiter.getEvidence().calls)
	sendLimit := w.getSendLimit(state)
	w.advancePeriod(sendLimit)
	dueCount, unsentCount := w.countLoadableDue(), w.countSendable(sendLimit)
	requestedCount := len(w.authorized) + dueCount + unsentCount
	w.consumer.retryCount.Store(uint64(w.countRetries()))
	permitCount := w.limiter.acquirePermits(&w.consumer, requestedCount, len(w.authorized), state.PendingCount)
	for range permitCount {
		w.startCall(w.popDelivery(&dueCount, &unsentCount))
	}
	w.extendReservation(state, sendLimit)
	w.awaitsPacer = len(w.unsent) > 0 && w.unsent[0].sequence <= w.stableSequence && !w.pacer.isDue(w.unsent[0].unusedTime.elapsed, e.now.elapsed)
	if permitCount > 0 && len(w.unsent) < readAheadCount/2 && w.nextSequence <= state.LastSequence {
		e.scheduleRun()
	}
}

func (w *window) loadIntents(state *wire.OutboxState) {
	size := uint64(min(max(2*w.limiter.gateway.MaxConcurrency, minWindowSize), maxWindowSize))
	// Intents that wait for a retry or a review have room of their own, so that they keep no other out.
	size += uint64(min(w.countRetries()+len(w.deferredReviews), maxWindowSize))
	committedCount := w.countCommitted(state)
	hasCapacity := func() bool {
		return len(w.unsent) < readAheadCount && w.loadedCount < committedCount+size && w.byteCount < w.getByteLimit()
	}
	if w.nextSequence > state.LastSequence || len(w.unsent) >= readAheadCount/2 || !hasCapacity() {
		return
	}
	w.executor.outbox.ScanPendingIntents(state.Gateway, w.nextSequence, func(intent *wire.Intent) bool {
		w.loadIntent(intent)
		return hasCapacity()
	})
}

func (w *window) loadIntent(intent *wire.Intent) {
	now := w.executor.now
	w.lastLeafIndex = max(w.lastLeafIndex, intent.LeafIndex)
	loaded := &delivery{
		sequence: intent.Sequence, leafIndex: w.lastLeafIndex, key: strings.Clone(intent.Key),
		entity: strings.Clone(intent.Entity), reconcileSinceUnixNanos: intent.ReconcileSinceUnixNanos,
		lostHistory: policy.NewReasonSet(intent.ReviewReasons...), trace: intent.Trace, isTracked: intent.IsTracked(),
		unusedTime: now.addDuration(time.Duration(intent.CreatedUnixNanos - now.unixNanos)),
	}
	if intent.ResendLeafIndex != 0 {
		loaded.resendUnixNanos = intent.CreatedUnixNanos
	}
	if intent.Sequence <= w.scopes.inheritedSequence {
		stepInherited.Record()
		loaded.earlierSend, loaded.scope = policy.SendUnknown, w.scopes.getInheritedScope(intent.Sequence)
		loaded.sendDeadline = w.inheritedDeadline
	}
	body, err := w.executor.outbox.EncodePayload(intent)
	loaded.body, loaded.isMalformed = body, err != nil
	if err != nil {
		w.limiter.logger.Error("cannot encode an intent's payload as JSON", "sequence", intent.Sequence, "error", err)
	}
	w.nextSequence = intent.Sequence + 1
	w.loadedCount++
	w.addBodyBytes(len(loaded.body))
	w.unsent = append(w.unsent, loaded)
}

func (w *window) countRetries() int { return w.retries.getLength() + len(w.due) }

// countSendable returns the length of the prefix of unsent that is confirmed, reserved, stable and due.
// Every call for an intent follows its removal from unsent, so this is the one gate of output commit.
func (w *window) countSendable(sendLimit uint64) int {
	now := w.executor.now.elapsed
	if len(w.unsent) > 0 && w.unsent[0].sequence > w.stableSequence {
		w.pacer.recordWait(w.unsent[0].unusedTime.elapsed, now)
	}
	sendLimit = min(sendLimit, w.stableSequence)
	treeSize := w.executor.outbox.GetConfirmedTreeSize()
	return sort.Search(len(w.unsent), func(index int) bool {
		d := w.unsent[index]
		return d.sequence > sendLimit || d.leafIndex >= treeSize || !w.pacer.isDue(d.unusedTime.elapsed, now)
	})
}

func (w *window) popDelivery(dueCount, unsentCount *int) *delivery {
	queue := &w.authorized
	if len(w.authorized) == 0 {
		w.preferDue = !w.preferDue || w.isUnreachable
		if *unsentCount > 0 && (*dueCount == 0 || !w.preferDue) {
			queue = &w.unsent
			*unsentCount--
			w.currentStartCount++
		} else {
			queue = &w.due
			*dueCount--
		}
	}
	next := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return next
}

// extendReservation keeps the send limit about one reservation period ahead of the
// sends. A longer lead would cost the next leader as many useless look-ups.
func (w *window) extendReservation(state *wire.OutboxState, sendLimit uint64) {
	nextUnsent, isOverdue := w.nextSequence, false
	if len(w.unsent) > 0 {
		nextUnsent, isOverdue = w.unsent[0].sequence, w.executor.now.elapsed-w.unsent[0].unusedTime.elapsed >= maxPacedAge
	}
	lead := max(w.currentStartCount, w.previousStartCount, implicitReservation/2)
	reserved := max(sendLimit, w.proposedReservation)
	if nextUnsent+lead/2 <= reserved {
		return
	}
	isCongested := w.resultCount > w.countCommitted(state)+maxUncommittedResults || isOverdue && w.executor.outbox.IsCongested()
	next := w.backlogPacer.limitReservation(nextUnsent+lead, reserved, state.LastSequence, isCongested)
	// A paced reservation could otherwise follow each new intent.
	if next < nextUnsent+lead && (next <= reserved || w.proposedReservation > sendLimit) {
		return
	}
	w.proposedReservation = next
	if w.timedReservation == 0 {
		w.timedReservation, w.proposeTime = w.proposedReservation, w.executor.now.elapsed
	}
	w.executor.outbox.ProposeReservation(state.Gateway, w.proposedReservation)
}

// advancePeriod ends no period while a reservation is awaited, since that wait says nothing about demand.
func (w *window) advancePeriod(sendLimit uint64) {
	now := w.executor.now.elapsed
	if w.timedReservation > sendLimit {
		return
	} else if w.timedReservation != 0 {
		w.timedReservation, w.commitTime = 0, now-w.proposeTime
	}
	period := max(minReservationPeriod, reservationCommitCount*w.commitTime)
	if elapsed := now - w.periodStart; elapsed >= period {
		w.previousStartCount = uint64(float64(w.currentStartCount) * float64(period) / float64(elapsed))
		w.periodStart, w.currentStartCount = now, 0
	}
}

// countCommitted counts the committed results of this window.
func (w *window) countCommitted(state *wire.OutboxState) uint64 {
	return getResolvedCount(state) - w.initialResolvedCount
}
