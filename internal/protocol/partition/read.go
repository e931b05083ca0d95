package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// sessionWaitTimeout is how long a replica that is behind a session waits before the leader is asked.
	sessionWaitTimeout   = 100 * time.Millisecond
	defaultListedEffects = 100
	maxListedEffects     = 1000
	maxListedEffectBytes = 4 << 20
)

var (
	stepStrongRead   = probe.NewStep("partition.strong_read")
	stepSessionRead  = probe.NewStep("partition.session_read")
	stepProposeQuery = probe.NewStep("partition.propose_query")
)

// runWhenCurrent calls read once this replica has applied everything that was acknowledged before r arrived.
func (p *Partition) runWhenCurrent(r *request, read func()) {
	if p.leader == nil {
		p.requests.redirect(r)
		return
	}
	p.config.Replica.ConfirmRead(func(confirmed bool) {
		if !confirmed {
			p.requests.redirect(r)
		} else if !r.IsAnswered() {
			read()
		}
	})
}

func (p *Partition) beginQuery(r *request) {
	isReached := p.machine.GetLineage().CheckSession(r.session) == lineage.SessionReached
	switch isSessionRead := r.GetQuery().SessionConsistency; {
	case isSessionRead && isReached:
		stepSessionRead.Record()
		if response := p.runQuery(r); response != nil {
			p.holdAnswer(r, response)
		}
	case isSessionRead && p.leader == nil:
		p.requestCommit(p.outputs.getExecutedIndex() + 1)
		p.sessionWaiters = append(p.sessionWaiters, r)
	case p.leader == nil:
		p.requests.redirect(r)
	case !isReached:
		// A follower may have applied the session's entry before this leader has.
		p.runWhenCurrent(r, func() {
			if p.machine.GetLineage().CheckSession(r.session) == lineage.SessionReached {
				p.beginQuery(r)
			} else {
				p.requests.answer(r, newLostSessionResponse(p.config.ID))
			}
		})
	case p.leader.floorCollection != nil:
		p.leader.floorCollection.reads = append(p.leader.floorCollection.reads, r)
	case p.leader.barrier.holdRead(r):
	default:
		stepStrongRead.Record()
		if response := p.runQuery(r); response != nil {
			p.leader.addRead(r, response)
		}
	}
}

// requestCommit makes the leader send this follower the entry at index and its commit, if it has delayed them.
func (p *Partition) requestCommit(index uint64) {
	if leaderNode := p.status.Leader; leaderNode != 0 && leaderNode != p.config.NodeID && index != p.outputs.requestedIndex {
		p.outputs.requestedIndex = index
		p.sendPeerMessage(leaderNode, p.config.ID, &corepb.PeerMessage{CommitRequested: true})
	}
}

// addRead holds response, which was read from the machine after r arrived, until a later round shows that this replica led.
func (l *leader) addRead(r *request, response *wire.Response) {
	l.reads = append(l.reads, heldAnswer{r, response, l.outputs.getExecutedIndex()})
	l.triggerPropose()
}

// confirmReads begins a ReadIndex round for the reads that no entry will confirm soon.
func (l *leader) confirmReads() {
	reads := l.reads
	if l.reads = nil; len(reads) == 0 {
		return
	}
	l.config.Replica.ConfirmRead(func(isConfirmed bool) {
		if isConfirmed && !l.isStopped() {
			l.holdAnswers(reads...)
		} else {
			l.requests.redirectReads(reads)
		}
	})
}

func (p *Partition) wakeSessionWaiters() {
	waiters := p.sessionWaiters
	p.sessionWaiters = nil
	for _, r := range waiters {
		switch {
		case r.IsAnswered():
		case p.loop.GetElapsed()-r.arrival > sessionWaitTimeout:
			p.requests.redirect(r)
		default:
			p.dispatchRequest(r)
		}
	}
}

// runQuery returns the answer that the last executed entry gives, or nil if r is answered or waits elsewhere.
func (p *Partition) runQuery(r *request) *wire.Response {
	// No tick expires the requests of a burst while the earlier ones run.
	if p.loop.GetElapsed()-r.arrival >= requestTimeout {
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED, "the query waited for partition %d until its timeout", p.config.ID)
		return nil
	}
	if reason := p.getUnreadableReason(); reason != "" {
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
		return nil
	}
	startTime := p.loop.GetElapsed()
	unixNanos, trusted := p.config.ReadTrustedClock()
	if !trusted {
		// Log time is no substitute: it can precede the time of an earlier query.
		p.refuseUntrustedClock(r)
		return nil
	}
	unixNanos = p.timeFloor.selectQueryTime(r, unixNanos, startTime)
	var result state.Result
	var isLocal bool
	reads := p.machine.RecordReads(func() {
		result, isLocal = p.machine.RunQuery(r.GetQuery(), unixNanos, generateSeed(p.loop.GetRandom()))
	})
	p.workers.work.addItems(1, p.loop.GetElapsed()-startTime)
	switch {
	case !p.checkMachine():
	case p.leader == nil && (result.Code == wire.Code_CODE_INVALID_REQUEST || result.Code == wire.Code_CODE_NOT_FOUND):
		// This replica may not have applied the activation of a version that accepts the query.
		p.requests.redirect(r)
	case !isLocal && p.leader != nil && p.leader.awaitHandover(r):
	case !isLocal:
		stepProposeQuery.Record()
		p.enqueue(r)
	case result.Conflict:
		p.retryAfterConflict(r, result.LockedEntity)
	default:
		summary := p.machine.Summarize()
		summary.RunUnixNanos = max(summary.RunUnixNanos, unixNanos)
		response := p.requests.makeResponse(r, result, &summary)
		p.readChecker.beginCheck(r, response, reads)
		return response
	}
	return nil
}

func (p *Partition) serveEffectList(r *request, operation *wire.ListEffectsRequest) {
	if p.leader != nil && operation.Gateway != "" && !p.leader.knowsGateway(operation.Gateway) {
		p.requests.refuse(r, wire.Code_CODE_NOT_FOUND, "gateway is not configured")
		return
	}
	if operation.Scan != nil {
		p.serveMatchingScan(r, operation)
		return
	}
	if operation.Limit > maxListedEffects {
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "limit is %d, expected at most %d", operation.Limit, maxListedEffects)
		return
	}
	limit := int(operation.Limit)
	if limit == 0 {
		limit = defaultListedEffects
	}
	p.runWhenCurrent(r, func() {
		list := &wire.EffectList{}
		reads := p.machine.RecordReads(func() { list.Intents = listIntents(p.machine.GetOutboxes(), operation, limit) })
		if p.checkMachine() {
			p.holdCheckedAnswer(r, &wire.Response{Detail: &wire.Response_Effects{Effects: list}}, reads)
		}
	})
}
