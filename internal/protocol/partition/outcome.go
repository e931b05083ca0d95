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
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const (
	// A request that met a lock on another partition is retried after a random
	// delay of up to baseConflictBackoff << ConflictCount, within maxConflictBackoff.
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
	requests []*request.Request
	// reads arrived before the entry was created. Its commit shows that no later leader had acknowledged a write by then.
	reads []request.HeldAnswer
}

// submit queues r for the log, behind the requests that wait for its home.
func (p *Partition) submit(r *request.Request) {
	if p.refuseOnStalledRoute(r); r.IsAnswered() {
		return
	}
	if stage := r.GetStageModule(); stage != nil && p.machine.GetModules().IsStaged(stage.CodeHash) {
		p.preloader.AnswerWhenCompiled(r)
	} else if home := r.GetCommand().GetHome(); p.leader != nil && p.lockWaiters.byEntity[home] != nil && p.needsLock(r.GetCommand()) {
		p.joinLockQueue(home, r)
	} else {
		p.enqueue(r)
	}
}

// refuseOnStalledRoute keeps the retries of commands for a dead partition from each costing an entry on every replica.
func (p *Partition) refuseOnStalledRoute(r *request.Request) {
	if command := r.GetCommand(); command != nil && p.leader != nil {
		if refusal := p.machine.CheckRoute(command); refusal.Code != wire.Code_CODE_OK && p.view.CheckMachine() && p.getUnavailableReason() == "" {
			p.requests.Refuse(r, refusal.Code, "%s", refusal.Message)
		}
	}
}

// needsLock is false for a command that dedup will answer, and after a fault.
func (p *Partition) needsLock(command *wire.Command) bool {
	hasEarlierResult := p.machine.HasEarlierResult(command)
	return p.view.CheckMachine() && !hasEarlierResult
}

// joinLockQueue refuses r at once if it would probably wait until its timeout.
func (p *Partition) joinLockQueue(entity string, r *request.Request) {
	if waiters := p.lockWaiters.byEntity[entity]; r.Arrival-waiters[0].Arrival > maxLockQueueDelay {
		p.requests.Refuse(r, wire.Code_CODE_OVERLOADED, "the home entity is locked, and %d requests wait for it", len(waiters))
		return
	}
	r.ConflictCount++
	p.lockWaiters.add(entity, r)
}

func (p *Partition) enqueue(r *request.Request) {
	switch {
	case p.leader == nil || p.status.HandingOver:
		p.requests.Redirect(r)
	case r.HasRenewableId && p.machine.MayMeetFence(r.GetCommand()):
		p.requests.Answer(r, p.newFenceRefusal())
	case !r.IsAnswered():
		p.leader.admit(r)
	}
}

// answerEntry passes the results of a released entry to the requests that wait for them.
func (p *Partition) answerEntry(entry *executedEntry) {
	// A proposal from before a cold start may have committed, and paid, in history that was lost.
	for entry.Epoch != nil && !entry.Epoch.Genesis && len(p.proposals) > 0 {
		ended := p.popProposal()
		p.requests.RedirectReads(ended.reads)
		for _, r := range ended.requests {
			p.requests.Abandon(r, wire.Code_CODE_NOT_LEADER, "a cold start has ended the epoch of the request")
		}
	}
	// A proposal that an entry of a later term has overtaken can never commit.
	for len(p.proposals) > 0 && p.proposals[0].term < entry.Term {
		stepProposalLost.Record()
		lost := p.popProposal()
		p.requests.RedirectReads(lost.reads)
		for _, r := range lost.requests {
			r.InLog = false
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
		p.requests.Flow.RecordRelease(now - proposeTime)
		if p.leader != nil {
			p.leader.recordConfirmation(entry.Index, now-proposed.proposeTime)
		}
		for _, read := range proposed.reads {
			p.readChecker.ReleaseAnswer(read)
		}
		for index, result := range entry.results[len(entry.results)-len(proposed.requests):] {
			p.handleResult(proposed.requests[index], result, &entry.summary)
		}
	}
	for _, completion := range entry.completions {
		if p.leader != nil {
			p.leader.loggedQueries.AdvanceSlowQuery(completion, &entry.summary, proposeTime)
		}
		p.answerAttemptWaiters(completion, &entry.summary)
	}
}

// answerAttemptWaiters takes a completion that the released entry of summary has fixed.
func (p *Partition) answerAttemptWaiters(completion state.Completion, summary *core.Summary) {
	waiters := p.attemptWaiters[completion.Attempt]
	delete(p.attemptWaiters, completion.Attempt)
	waiters = slices.DeleteFunc(waiters, (*request.Request).IsAnswered)
	if completion.QueryAttempt != nil && len(waiters) == 0 && p.leader != nil {
		p.leader.loggedQueries.Reads.RecordAttempt(completion.QueryAttempt, p.loop.GetElapsed())
	}
	for _, r := range waiters {
		result := completion.Result
		result.Replayed = r.JoinedAttempt
		p.handleResult(r, result, summary)
	}
}

func (p *Partition) popProposal() *proposal {
	first := p.proposals[0]
	p.proposals = slices.Delete(p.proposals, 0, 1)
	return first
}

// handleResult takes a result of the released entry that summary describes.
func (p *Partition) handleResult(r *request.Request, result state.Result, summary *core.Summary) {
	if r.GetQuery() != nil && !r.IsAnswered() && result.PendingAttempt == 0 && p.leader != nil {
		p.leader.loggedQueries.Waits.RecordResult(r, result.Conflict, p.loop.GetElapsed())
	}
	switch {
	case r.IsAnswered():
	case result.PendingAttempt != 0:
		r.JoinedAttempt = result.Replayed
		waiters := slices.DeleteFunc(p.attemptWaiters[result.PendingAttempt], (*request.Request).IsAnswered)
		p.attemptWaiters[result.PendingAttempt] = append(waiters, r)
		if p.leader != nil {
			p.leader.loggedQueries.TrackSlowQuery(r, result.PendingAttempt)
		}
	case result.Conflict:
		r.InLog = false
		p.retryAfterConflict(r, result.LockedEntity)
	default:
		p.answerResult(r, result, summary)
	}
}

func (p *Partition) retryAfterConflict(r *request.Request, lockedEntity string) {
	r.ConflictCount++
	if lockedEntity != "" {
		stepWaitForLock.Record()
		p.lockWaiters.add(lockedEntity, r)
		p.requestUnlockingEntry()
		return
	}
	backoff := min(baseConflictBackoff<<min(r.ConflictCount, 16), maxConflictBackoff)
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
	byEntity map[string][]*request.Request
	// entities lists the keys of byEntity in a deterministic order.
	entities []string
}

func (w *lockWaiters) add(entity string, r *request.Request) {
	if w.byEntity == nil {
		w.byEntity = map[string][]*request.Request{}
	}
	waiters, found := w.byEntity[entity]
	if !found {
		w.entities = append(w.entities, entity)
	}
	waiters = slices.DeleteFunc(waiters, (*request.Request).IsAnswered)
	index, _ := slices.BinarySearchFunc(waiters, r.Arrival+1, func(waiter *request.Request, arrival time.Duration) int {
		return cmp.Compare(waiter.Arrival, arrival)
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
	var woken []*request.Request
	waiting := &p.lockWaiters
	waiting.entities = slices.DeleteFunc(waiting.entities, func(entity string) bool {
		locked, commandCount := p.machine.GetHolds().IsLocked(entity), 0
		remaining := slices.DeleteFunc(waiting.byEntity[entity], func(r *request.Request) bool {
			if locked && p.leader == nil && p.loop.GetElapsed()-r.Arrival > query.SessionWaitTimeout {
				p.requests.Redirect(r) // The leader may have the outcome.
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
