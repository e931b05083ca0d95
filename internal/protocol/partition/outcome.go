package partition

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// A request that met a lock on another partition is retried after a random
	// delay of up to baseConflictBackoff << conflictCount, within maxConflictBackoff.
	baseConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff  = 64 * time.Millisecond
	// maxWokenCommandCount bounds the commands that one unlock returns to the
	// log, since all but the first may meet the next lock.
	maxWokenCommandCount = 4
	// maxLockQueueDelay is the age of an entity's oldest waiting command above which no other joins it.
	maxLockQueueDelay = 250 * time.Millisecond
	// maxAwaitedEntityCount bounds Entry.awaited_entities. Those that have been awaited longest come first.
	maxAwaitedEntityCount = 64
)

var (
	stepProposalLost = probe.NewStep("partition.proposal_lost")
	stepWaitForLock  = probe.NewStep("partition.wait_for_lock")
)

// proposal is an entry that this replica has proposed.
type proposal struct {
	term        uint64
	proposeTime time.Duration
	data        []byte
	// requests belong to the entry's last items, in order.
	requests []*request
	// reads arrived before the entry was created. Its commit shows that no later leader had acknowledged a write by then.
	reads []heldAnswer
}

// submit queues r for the log, behind the requests that wait for its home.
func (p *Partition) submit(r *request) {
	if p.refuseOnStalledRoute(r); r.IsAnswered() {
		return
	}
	if stage := r.GetStageModule(); stage != nil && p.machine.GetModules().IsStaged(stage.CodeHash) {
		p.answerWhenCompiled(r)
	} else if home := r.GetCommand().GetHome(); p.leader != nil && p.lockWaiters.byEntity[home] != nil && p.needsLock(r.GetCommand()) {
		p.joinLockQueue(home, r)
	} else {
		p.enqueue(r)
	}
}

// refuseOnStalledRoute keeps the retries of commands for a dead partition from each costing an entry on every replica.
func (p *Partition) refuseOnStalledRoute(r *request) {
	if command := r.GetCommand(); command != nil && p.leader != nil {
		if refusal := p.machine.CheckRoute(command); refusal.Code != wire.Code_CODE_OK && p.checkMachine() && p.getUnavailableReason() == "" {
			p.requests.refuse(r, refusal.Code, "%s", refusal.Message)
		}
	}
}

// needsLock is false for a command that dedup will answer, and after a fault.
func (p *Partition) needsLock(command *wire.Command) bool {
	hasEarlierResult := p.machine.HasEarlierResult(command)
	return p.checkMachine() && !hasEarlierResult
}

// joinLockQueue refuses r at once if it would probably wait until its timeout.
func (p *Partition) joinLockQueue(entity string, r *request) {
	if waiters := p.lockWaiters.byEntity[entity]; r.arrival-waiters[0].arrival > maxLockQueueDelay {
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED, "the home entity is locked, and %d requests wait for it", len(waiters))
		return
	}
	r.conflictCount++
	p.lockWaiters.add(entity, r)
}

func (p *Partition) enqueue(r *request) {
	switch {
	case p.leader == nil || p.status.HandingOver:
		p.requests.redirect(r)
	case r.HasRenewableId && p.machine.MayMeetFence(r.GetCommand()):
		p.requests.answer(r, p.newFenceRefusal())
	case !r.IsAnswered():
		p.leader.admit(r)
	}
}

// answerEntry passes the results of a released entry to the requests that wait for them.
func (p *Partition) answerEntry(entry *executedEntry) {
	// A proposal from before a cold start may have committed, and paid, in history that was lost.
	for entry.Epoch != nil && !entry.Epoch.Genesis && len(p.proposals) > 0 {
		ended := p.popProposal()
		p.requests.redirectReads(ended.reads)
		for _, r := range ended.requests {
			p.requests.abandon(r, wire.Code_CODE_NOT_LEADER, "a cold start has ended the epoch of the request")
		}
	}
	// A proposal that an entry of a later term has overtaken can never commit.
	for len(p.proposals) > 0 && p.proposals[0].term < entry.Term {
		stepProposalLost.Record()
		lost := p.popProposal()
		p.requests.redirectReads(lost.reads)
		for _, r := range lost.requests {
			r.inLog = false
			p.enqueue(r)
		}
	}
	var proposeTime time.Duration
	if len(p.proposals) > 0 && p.proposals[0].term == entry.Term && len(entry.Data) > 0 {
		if !bytes.Equal(entry.Data, p.proposals[0].data) {
			p.checkRead(fmt.Errorf("entry %d of term %d is not the oldest proposal of that term", entry.Index, entry.Term))
			return
		}
		now, proposed := p.loop.GetElapsed(), p.popProposal()
		proposeTime = proposed.proposeTime
		p.requests.flow.RecordRelease(now - proposeTime)
		if p.leader != nil {
			p.leader.recordConfirmation(entry.Index, now-proposed.proposeTime)
		}
		for _, read := range proposed.reads {
			p.readChecker.releaseAnswer(read)
		}
		for index, result := range entry.results[len(entry.results)-len(proposed.requests):] {
			p.handleResult(proposed.requests[index], result, &entry.summary)
		}
	}
	for _, completion := range entry.completions {
		if p.leader != nil {
			p.leader.advanceSlowQuery(completion, entry, proposeTime)
		}
		p.answerAttemptWaiters(completion, &entry.summary)
	}
}

// answerAttemptWaiters takes a completion that the released entry of summary has fixed.
func (p *Partition) answerAttemptWaiters(completion state.Completion, summary *core.Summary) {
	waiters := p.attemptWaiters[completion.Attempt]
	delete(p.attemptWaiters, completion.Attempt)
	waiters = slices.DeleteFunc(waiters, (*request).IsAnswered)
	if completion.QueryAttempt != nil && len(waiters) == 0 && p.leader != nil {
		p.leader.queryReads.recordAttempt(completion.QueryAttempt, p.loop.GetElapsed())
	}
	for _, r := range waiters {
		result := completion.Result
		result.Replayed = r.joinedAttempt
		p.handleResult(r, result, summary)
	}
}

func (p *Partition) popProposal() *proposal {
	first := p.proposals[0]
	p.proposals = slices.Delete(p.proposals, 0, 1)
	return first
}

// handleResult takes a result of the released entry that summary describes.
func (p *Partition) handleResult(r *request, result state.Result, summary *core.Summary) {
	if r.GetQuery() != nil && !r.IsAnswered() && result.PendingAttempt == 0 && p.leader != nil {
		p.leader.queryWaits.recordResult(r, result.Conflict, p.loop.GetElapsed())
	}
	switch {
	case r.IsAnswered():
	case result.PendingAttempt != 0:
		r.joinedAttempt = result.Replayed
		waiters := slices.DeleteFunc(p.attemptWaiters[result.PendingAttempt], (*request).IsAnswered)
		p.attemptWaiters[result.PendingAttempt] = append(waiters, r)
		if p.leader != nil {
			p.leader.trackSlowQuery(r, result.PendingAttempt)
		}
	case result.Conflict:
		r.inLog = false
		p.retryAfterConflict(r, result.LockedEntity)
	default:
		p.answerResult(r, result, summary)
	}
}

func (p *Partition) retryAfterConflict(r *request, lockedEntity string) {
	r.conflictCount++
	if lockedEntity != "" {
		stepWaitForLock.Record()
		p.lockWaiters.add(lockedEntity, r)
		p.requestUnlockingEntry()
		return
	}
	backoff := min(baseConflictBackoff<<min(r.conflictCount, 16), maxConflictBackoff)
	p.loop.PostAfter(time.Duration(p.loop.GetRandom().Int64N(int64(backoff))), func() { p.enqueue(r) })
}

// requestUnlockingEntry keeps a follower's session read, whose token may cover only a prepare, from waiting for a delayed outcome.
func (p *Partition) requestUnlockingEntry() {
	if p.leader == nil && len(p.lockWaiters.entities) > 0 {
		p.requestCommit(p.outputs.getExecutedIndex() + 1)
	}
}

// lockWaiters holds, for each locked entity, its requests in order of arrival.
type lockWaiters struct {
	byEntity map[string][]*request
	// entities lists the keys of byEntity in a deterministic order.
	entities []string
}

func (w *lockWaiters) add(entity string, r *request) {
	if w.byEntity == nil {
		w.byEntity = map[string][]*request{}
	}
	waiters, found := w.byEntity[entity]
	if !found {
		w.entities = append(w.entities, entity)
	}
	waiters = slices.DeleteFunc(waiters, (*request).IsAnswered)
	index, _ := slices.BinarySearchFunc(waiters, r.arrival+1, func(waiter *request, arrival time.Duration) int {
		return cmp.Compare(waiter.arrival, arrival)
	})
	w.byEntity[entity] = slices.Insert(waiters, index, r)
}

// listAwaitedEntities returns the value of Entry.awaited_entities.
func (p *Partition) listAwaitedEntities() (entities []string) {
	for _, entity := range p.lockWaiters.entities {
		if len(entities) < maxAwaitedEntityCount && p.machine.GetHolds().IsLockedBySend(entity) {
			entities = append(entities, entity)
		}
	}
	return entities
}

// wakeLockWaiters resumes the queries, and the oldest commands, of each entity that is no longer locked.
func (p *Partition) wakeLockWaiters() {
	var woken []*request
	waiting := &p.lockWaiters
	waiting.entities = slices.DeleteFunc(waiting.entities, func(entity string) bool {
		locked, commandCount := p.machine.GetHolds().IsLocked(entity), 0
		remaining := slices.DeleteFunc(waiting.byEntity[entity], func(r *request) bool {
			if locked && p.leader == nil && p.loop.GetElapsed()-r.arrival > sessionWaitTimeout {
				p.requests.redirect(r) // The leader may have the outcome.
			}
			if r.IsAnswered() {
				return true
			}
			if r.GetQuery() == nil {
				commandCount++
			}
			if locked || r.GetQuery() == nil && commandCount > maxWokenCommandCount {
				return false
			}
			woken = append(woken, r)
			return true
		})
		if waiting.byEntity[entity] = remaining; len(remaining) == 0 {
			delete(waiting.byEntity, entity)
		}
		return len(remaining) == 0
	})
	p.requestUnlockingEntry()
	for _, r := range woken {
		if r.GetQuery() != nil {
			p.dispatchRequest(r)
		} else {
			p.enqueue(r)
		}
	}
}
