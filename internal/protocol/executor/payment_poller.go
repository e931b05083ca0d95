package executor

// The poller looks up the tracked payments that are due, and reports each result. It never sends, so it needs no send lease.
// Its state is only which payments it has begun: the log has their due times, and the backoff after a failure.
//
// It must not delay deliveries. So it has the least weight in the limiter and half of the concurrency at most, and
// neither opens nor closes the breaker.
//
// The first look-up after an event precedes all others, and no failures pause it: each event costs one call and one report.
//
// A failure does not show whether the gateway is down or cannot answer for this key, and no other payment may be due. So the look-ups
// of an overdue payment alternate with control look-ups of another key (control_keys.go). The first call that breaks the pattern ends that.
//
// A body is in memory only from just before its look-up. Each of the two queues has as many bytes as a window's guarantee, and
// one more body. They are not taken from the window, where one large body would keep all intents out during an outage of look-ups.

import (
	"cmp"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// maxPollCount bounds the payments between their loading and the commit of their reports.
	maxPollCount = 256
	// A payment that is still due reportCommitTimeout after its report is loaded again.
	reportCommitTimeout = time.Minute
	// maxSweepCount bounds the payments that one tick reads in search of events, and maxSweptPollCount those found in a reportCommitTimeout.
	maxSweepCount, maxSweptPollCount = 256, 16_384
	// controlLookupCount answers between the failures of one key rule out a gateway that fails at random, in 127 of 128 polls or more.
	controlLookupCount = 3
)

var stepPollPayment = probe.NewStep("executor.poll_payment")

// poll is one turn of a due payment.
type poll struct {
	// subject has the key and the body that a look-up must find.
	subject delivery
	dueKey  string
	// expiryTime is 0 until the report has been proposed.
	expiryTime time.Duration
	// isOverdue is true if the payment has been unconfirmed for its LookupAfter.
	isOverdue bool
	// While failure is set, it is the report of the payment's last look-up, and the next call is a control look-up.
	failure              *wire.PaymentReport
	answeredControlCount int
	// controlKey is empty until the first control look-up.
	controlKey string
}

func (p *poll) hasExpired(now time.Duration) bool { return p.expiryTime != 0 && now >= p.expiryTime }

// pollQueue holds polls that have no permit yet.
type pollQueue struct {
	polls []*poll
	// The first loadedCount have their bodies. byteCount also covers those of the queue's look-ups in flight.
	loadedCount, byteCount int
}

// paymentPoller serves one outbox. It belongs to the apply loop.
type paymentPoller struct {
	executor *Executor
	limiter  *limiter
	consumer consumer
	// polls is indexed by the results of Outbox.ListDuePayments.
	polls map[string]*poll
	// sweptPolls has the announced payments that were found beyond those, from sweepCursor on, while isBehind.
	sweptPolls         map[string]*poll
	sweepCursor        []byte
	isBehind           bool
	announced, waiting pollQueue
	// failureCount counts the look-ups without an answer since the last one that had one. No call of waiting starts before resumeTime.
	failureCount int
	resumeTime   time.Duration
	// hasBacklog is true while consumer is registered with the limiter.
	hasBacklog                      bool
	inFlightCount, maxInFlightCount int
	cursor                          []byte
	nextLoadTime                    time.Duration
	// controlCursor is the first key that selectControlKey reads next.
	controlCursor string
}

func newPaymentPoller(e *Executor, target *limiter) *paymentPoller {
	partitionCount := max(e.dispatcher.config.Cluster.Placement.GetPartitionCount(), 1)
	p := &paymentPoller{executor: e, limiter: target, maxInFlightCount: max(target.gateway.MaxConcurrency/(2*partitionCount), 1)}
	p.consumer.notifyGrant, p.sweptPolls = e.scheduleRun, map[string]*poll{}
	return p
}

// startLookups takes whether the gateway may be called.
func (p *paymentPoller) startLookups(mayCall bool) {
	e, requestedCount := p.executor, 0
	if mayCall && e.now.elapsed >= p.nextLoadTime && e.isClockTrusted() {
		p.nextLoadTime = e.now.elapsed - e.now.elapsed%tickPeriod + tickPeriod
		p.loadPayments()
		p.sweepAnnouncedPayments()
	}
	readyQueues, readyCount := []*pollQueue{&p.announced, &p.waiting}, 0
	if e.now.elapsed < p.resumeTime {
		readyQueues = readyQueues[:1]
	}
	for _, queue := range readyQueues {
		if readyCount += len(queue.polls); mayCall && len(queue.polls) > 0 && e.isClockTrusted() {
			requestedCount += p.loadBodies(queue, p.maxInFlightCount-p.inFlightCount-requestedCount)
		}
	}
	if requestedCount == 0 && !p.hasBacklog {
		return
	}
	var backlog uint64
	if p.hasBacklog = requestedCount > 0; p.hasBacklog {
		backlog = uint64(readyCount)
	}
	p.consumer.retryCount.Store(backlog)
	permitCount := p.limiter.acquirePermits(&p.consumer, requestedCount, 0, backlog)
	for _, queue := range readyQueues {
		count := min(permitCount, queue.loadedCount)
		for _, next := range queue.polls[:count] {
			p.startLookup(queue, next)
		}
		queue.polls, queue.loadedCount, permitCount = queue.polls[count:], queue.loadedCount-count, permitCount-count
	}
}

// loadBodies returns how many of the first maxCount polls of queue have their bodies.
func (p *paymentPoller) loadBodies(queue *pollQueue, maxCount int) int {
	outbox, maxBytes := p.executor.outbox, int(p.executor.dispatcher.memory.getGuaranteedBytes())
	for ; queue.loadedCount < min(len(queue.polls), maxCount) && queue.byteCount < maxBytes; queue.loadedCount++ {
		// The report of a payment that has been deleted is ignored. A payload without an encoding equals no body at the gateway.
		next := queue.polls[queue.loadedCount]
		if payment := outbox.FindDuePayment(p.limiter.gateway.Name, next.dueKey); payment != nil && next.failure == nil {
			next.subject.body, _ = outbox.EncodePayload(payment.Intent)
			queue.byteCount += len(next.subject.body)
		}
	}
	return min(queue.loadedCount, maxCount)
}

// loadPayments forgets the polls whose reports have been applied, and adds those that have become due.
func (p *paymentPoller) loadPayments() {
	e, gateway := p.executor, p.limiter.gateway
	if p.isBehind = len(p.waiting.polls) > maxPollCount/2; p.isBehind {
		return
	}
	var dueKeys []string
	dueKeys, p.cursor = e.outbox.ListDuePayments(gateway.Name, p.cursor, e.now.unixNanos, maxPollCount)
	if p.isBehind = len(dueKeys) == maxPollCount; len(dueKeys)+len(p.polls) == 0 {
		return
	}
	earlier := p.polls
	p.polls = make(map[string]*poll, len(dueKeys))
	for _, dueKey := range dueKeys {
		if begun := cmp.Or(earlier[dueKey], p.sweptPolls[dueKey]); begun != nil && !begun.hasExpired(e.now.elapsed) {
			p.polls[dueKey] = begun
		} else if payment := e.outbox.FindDuePayment(gateway.Name, dueKey); payment != nil {
			p.polls[dueKey] = p.beginPoll(dueKey, payment)
		}
	}
}

// sweepAnnouncedPayments reads each due payment once, so that an event does not wait for the look-ups that were due before it.
func (p *paymentPoller) sweepAnnouncedPayments() {
	e, gateway := p.executor, p.limiter.gateway
	maps.DeleteFunc(p.sweptPolls, func(_ string, begun *poll) bool { return begun.hasExpired(e.now.elapsed) })
	if !p.isBehind || len(p.announced.polls) > maxPollCount/2 || len(p.sweptPolls) >= maxSweptPollCount {
		return
	}
	var dueKeys []string
	dueKeys, p.sweepCursor = e.outbox.SweepDuePayments(gateway.Name, p.cursor, p.sweepCursor, maxSweepCount)
	for _, dueKey := range dueKeys {
		if p.polls[dueKey] != nil || p.sweptPolls[dueKey] != nil {
			continue
		}
		if payment := e.outbox.FindDuePayment(gateway.Name, dueKey); payment != nil && isNewlyAnnounced(payment) {
			p.sweptPolls[dueKey] = p.beginPoll(dueKey, payment)
		}
	}
}

// isNewlyAnnounced reports whether no look-up has followed an event of payment.
func isNewlyAnnounced(payment *wire.TrackedPayment) bool {
	return payment.AnnouncedOutcome.IsAfter(payment.Outcome) && payment.UnconfirmedUnixNanos == 0
}

// beginPoll reports payment at once unless it needs a call.
func (p *paymentPoller) beginPoll(dueKey string, payment *wire.TrackedPayment) *poll {
	begun := &poll{subject: delivery{key: strings.Clone(payment.Intent.Key), isTracked: true}, dueKey: dueKey}
	report := &wire.PaymentReport{IsAnswered: true, StartUnixNanos: p.executor.now.unixNanos}
	begun.isOverdue = payment.IsOverdue(report.StartUnixNanos)
	switch {
	case !payment.NeedsLookup():
	case p.limiter.gateway.LookupURL != "":
		if isNewlyAnnounced(payment) {
			p.announced.polls = append(p.announced.polls, begun)
		} else {
			p.waiting.polls = append(p.waiting.polls, begun)
		}
		return begun
	case payment.Outcome == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		report.Outcome = payment.Outcome // Such a gateway has no way to report a return.
	default:
		report.Detail = "the gateway has no lookup_url"
	}
	p.proposeReport(begun, report)
	return begun
}

func (p *paymentPoller) startLookup(queue *pollQueue, begun *poll) {
	stepPollPayment.Record()
	e, gateway, startTime := p.executor, p.limiter.gateway, p.executor.now
	p.inFlightCount++
	timeout, subject := time.Duration(gateway.RequestTimeout), &begun.subject
	if begun.failure != nil {
		if begun.controlKey == "" {
			begun.controlKey = p.selectControlKey(subject.key)
		}
		subject = &delivery{key: begun.controlKey, isTracked: true}
	}
	call := Call{
		Gateway: gateway, Scope: e.dispatcher.config.Client.GetScope(gateway), IsLookup: true, Key: subject.key,
		Timeout: timeout, NotAfterUnixNanos: startTime.unixNanos + int64(timeout), ExpectedBodyBytes: len(subject.body),
	}
	e.dispatcher.config.Client.StartCall(call, func(reply Reply) {
		result := classifyReply(&p.limiter.outcome, &reply, subject, true)
		ended := callReport{isLookup: true, startTime: startTime.elapsed}
		if result.signal == signalThrottled {
			ended.signal, ended.status = result.signal, result.status
		}
		p.limiter.releasePermit(&ended)
		e.loop.Post(func() {
			queue.byteCount -= len(begun.subject.body)
			p.finishLookup(begun, &result, startTime)
		})
	})
}

func (p *paymentPoller) finishLookup(begun *poll, result *verdict, startTime instant) {
	e := p.executor
	if p.inFlightCount--; e.stopped {
		return
	}
	report := &wire.PaymentReport{IsAnswered: true, StartUnixNanos: startTime.unixNanos}
	switch {
	case result.signal == signalSuccess:
		report.Outcome, report.ResponseBody, report.Detail = result.outcome, result.body, result.detail
	case result.isAbsent:
		report.Detail = "the look-up does not find the key"
	case result.reviewReasons != 0:
		report.Detail = "the look-up finds the key with another body"
	default:
		report.IsAnswered, report.Detail = result.isAboutKey && result.status == http.StatusOK, result.failure
	}
	// An outage then costs the log a few reports a second, however many payments are due.
	if p.failureCount++; report.IsAnswered {
		p.failureCount, p.resumeTime = 0, 0
	} else if p.failureCount >= maxPollCount/16 {
		p.resumeTime = e.now.elapsed + maxTrialInterval
	}
	if report = begun.selectFinalReport(report, result.signal == signalThrottled); report != nil {
		p.limiter.recentKeys.recordLookup(begun.subject.key, report.Outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED,
			report.FailsAlone || report.IsAnswered && begun.isOverdue)
		p.proposeReport(begun, report)
	} else {
		begun.subject.body, p.waiting.polls = nil, append(p.waiting.polls, begun)
	}
	e.scheduleRun()
}

// selectFinalReport takes the report of the last call. It returns nil if p needs another call.
func (p *poll) selectFinalReport(last *wire.PaymentReport, isThrottled bool) *wire.PaymentReport {
	switch {
	case p.failure != nil && !last.IsAnswered:
		return p.failure
	case p.failure != nil:
		p.failure, p.answeredControlCount = nil, p.answeredControlCount+1
		return nil
	case last.IsAnswered || isThrottled || !p.isOverdue:
		return last
	case p.answeredControlCount == controlLookupCount:
		last.FailsAlone = true
		return last
	}
	p.failure = last
	return nil
}

func (p *paymentPoller) proposeReport(begun *poll, report *wire.PaymentReport) {
	report.Gateway, report.Key, report.Detail = p.limiter.gateway.Name, begun.subject.key, limitDetail(report.Detail)
	begun.subject.body, begun.expiryTime = nil, p.executor.now.elapsed+reportCommitTimeout
	p.executor.outbox.ProposePaymentReport(report)
}

// pollPayments requires that state has tracked payments.
func (w *window) pollPayments(state *wire.OutboxState) {
	if w.poller == nil {
		w.poller = newPaymentPoller(w.executor, w.limiter)
	}
	w.poller.startLookups(!state.Paused && w.executor.hasArchiveLease())
}
