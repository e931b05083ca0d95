// Package outcome follows each logged request from its proposal to its result, through attempts, conflicts and waits for locks.
package outcome

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/partition/routequeue"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// A request that met a lock on another partition is retried after a random
	// delay of up to baseConflictBackoff << ConflictCount, within maxConflictBackoff.
	baseConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff  = 64 * time.Millisecond
	// maxWokenCommandCount bounds the commands that one unlock returns to the
	// log, since all but the first may meet the next lock.
	maxWokenCommandCount = 4
	// MaxLockQueueDelay is the wait of a request for a lock above which no other joins the queue behind it.
	MaxLockQueueDelay = 250 * time.Millisecond
	// maxAwaitedEntityCount bounds Entry.awaited_entities. Those that have been awaited longest come first.
	maxAwaitedEntityCount = 64
)

var (
	stepProposalLost = probe.NewStep("partition.proposal_lost")
	stepWaitForLock  = probe.NewStep("partition.wait_for_lock")
)

// Proposal is an entry that this replica has proposed.
type Proposal struct {
	Term        uint64
	ProposeTime time.Duration
	Data        []byte
	// Requests belong to the entry's last items, in order.
	Requests []*request.Request
	// Reads arrived before the entry was created. Its commit shows that no later leader had acknowledged a write by then.
	Reads []request.HeldAnswer
}

// Table holds the requests that wait for an entry, an attempt or a lock.
type Table struct {
	*view.Replica
	// Enqueue queues a request for the log, and DispatchRequest serves one from its beginning.
	Enqueue, DispatchRequest func(*request.Request)
	// AnswerWhenCompiled takes a request to stage a version that is stored already.
	AnswerWhenCompiled func(*request.Request)
	// ReleaseAnswer takes a read that an entry has confirmed.
	ReleaseAnswer func(request.HeldAnswer)
	// HoldUntilStable reports whether it has taken over the response of the released entry at index.
	HoldUntilStable func(r *request.Request, response *wire.Response, index uint64) bool
	// RequestCommit makes the leader send this follower the entry at index and its commit.
	RequestCommit func(index uint64)
	// GetUnavailableReason says why no command may be stamped, or is empty.
	GetUnavailableReason func() string
	// RecordConfirmation and GetLoggedQueries are called on a leader only.
	RecordConfirmation func(index uint64, latency time.Duration)
	GetLoggedQueries   func() *query.Tracker

	// proposals are the entries that this replica has proposed and not yet answered.
	// They outlive its leadership, because they may still commit.
	proposals []*Proposal
	// attemptWaiters are the requests that wait for each undecided attempt.
	attemptWaiters map[uint64][]*request.Request
	lockWaiters    lockWaiters
	routeQueues    routequeue.Queues
	isWakeUpPosted bool
}

// AddProposal precedes the proposal of added to Raft.
func (t *Table) AddProposal(added *Proposal) {
	for _, r := range added.Requests {
		r.ProposeTime = added.ProposeTime
	}
	t.proposals = append(t.proposals, added)
}

// CountProposals counts the entries that are not released yet.
func (t *Table) CountProposals() int { return len(t.proposals) }

// GetOldestProposal requires that there is one.
func (t *Table) GetOldestProposal() *Proposal { return t.proposals[0] }

// HasAttemptWaiters reports whether a request waits for an undecided attempt.
func (t *Table) HasAttemptWaiters() bool { return len(t.attemptWaiters) > 0 }

// HasWaitingRequests reports whether a request may need the results of the next entry.
func (t *Table) HasWaitingRequests() bool {
	return len(t.proposals) > 0 || t.HasAttemptWaiters()
}

// DropProposals forgets the requests in the log, which the caller has answered.
func (t *Table) DropProposals() { t.proposals, t.attemptWaiters = nil, nil }

// Reset forgets every request, all of which the caller has answered.
func (t *Table) Reset() {
	t.DropProposals()
	t.lockWaiters, t.routeQueues = lockWaiters{}, routequeue.Queues{}
}

// Submit queues r for the log, behind the requests that wait for its home.
func (t *Table) Submit(r *request.Request) {
	if !t.checkRoute(r) || r.IsAnswered() {
		return
	}
	if stage := r.GetStageModule(); stage != nil && t.GetMachine().GetModules().IsStaged(stage.CodeHash) {
		t.AnswerWhenCompiled(r)
	} else if t.mustAwaitHome(r.GetCommand()) {
		t.joinLockQueue(r.GetCommand().Home, r)
	} else {
		t.Enqueue(r)
	}
}

// checkRoute reports whether r may be proposed. Otherwise it has refused r, or r waits for its route. The
// retries of commands for a dead or busy partition would each cost an item on every replica.
func (t *Table) checkRoute(r *request.Request) bool {
	if r.GetCommand() == nil || !t.IsLeading() {
		return true
	}
	switch refusal := t.GetMachine().CheckRoute(r.GetCommand(), t.ListFullRoutes()); {
	case refusal.Code == wire.Code_CODE_OK || !t.CheckMachine() || t.GetUnavailableReason() != "":
		return true
	case refusal.FullRoute != "":
		t.routeQueues.HandleRefusal(t.Requests, r, &refusal, t.Loop.GetElapsed())
	default:
		t.Requests.Refuse(r, refusal.Code, "%s", refusal.Message)
	}
	return false
}

// ListFullRoutes returns the routes for which commands wait.
func (t *Table) ListFullRoutes() []string { return t.routeQueues.ListRoutes() }

// AnswerEntry passes the results of a released entry to the requests that wait for them.
func (t *Table) AnswerEntry(entry *release.Entry) {
	// A proposal from before a cold start may have committed, and paid, in history that was lost.
	for entry.Epoch != nil && !entry.Epoch.Genesis && len(t.proposals) > 0 {
		ended := t.popProposal()
		t.Requests.RedirectReads(ended.Reads)
		for _, r := range ended.Requests {
			t.Requests.Abandon(r, wire.Code_CODE_NOT_LEADER, "a cold start has ended the epoch of the request")
		}
	}
	// A proposal that an entry of a later term has overtaken can never commit.
	for len(t.proposals) > 0 && t.proposals[0].Term < entry.Term {
		stepProposalLost.Record()
		lost := t.popProposal()
		t.Requests.RedirectReads(lost.Reads)
		for _, r := range lost.Requests {
			r.InLog = false
			t.Enqueue(r)
		}
	}
	var proposeTime time.Duration
	if len(t.proposals) > 0 && t.proposals[0].Term == entry.Term && len(entry.Data) > 0 {
		if !bytes.Equal(entry.Data, t.proposals[0].Data) {
			t.CheckRead(fmt.Errorf("entry %d of term %d is not the oldest proposal of that term", entry.Index, entry.Term))
			return
		}
		now, proposed := t.Loop.GetElapsed(), t.popProposal()
		proposeTime = proposed.ProposeTime
		t.Requests.Flow.RecordRelease(now - proposeTime)
		if t.IsLeading() {
			t.RecordConfirmation(entry.Index, now-proposed.ProposeTime)
		}
		for _, read := range proposed.Reads {
			t.ReleaseAnswer(read)
		}
		for index, result := range entry.Results[len(entry.Results)-len(proposed.Requests):] {
			t.HandleResult(proposed.Requests[index], result, &entry.Summary)
		}
	}
	for _, completion := range entry.Completions {
		if t.IsLeading() {
			t.GetLoggedQueries().AdvanceSlowQuery(completion, &entry.Summary, proposeTime)
		}
		t.AnswerAttemptWaiters(completion, &entry.Summary)
	}
}

// AnswerAttemptWaiters takes a completion that the released entry of summary has fixed.
func (t *Table) AnswerAttemptWaiters(completion state.Completion, summary *core.Summary) {
	waiters := t.attemptWaiters[completion.Attempt]
	delete(t.attemptWaiters, completion.Attempt)
	waiters = slices.DeleteFunc(waiters, (*request.Request).IsAnswered)
	if completion.QueryAttempt != nil && len(waiters) == 0 && t.IsLeading() {
		t.GetLoggedQueries().Reads.RecordAttempt(completion.QueryAttempt, t.Loop.GetElapsed())
	}
	for _, r := range waiters {
		result := completion.Result
		result.Replayed = r.JoinedAttempt
		t.HandleResult(r, result, summary)
	}
}

func (t *Table) popProposal() *Proposal {
	first := t.proposals[0]
	t.proposals = slices.Delete(t.proposals, 0, 1)
	return first
}

// HandleResult takes a result of the released entry that summary describes.
func (t *Table) HandleResult(r *request.Request, result state.Result, summary *core.Summary) {
	if t.mustRestartWait(&result) {
		r.StartTime = t.Loop.GetElapsed()
	}
	switch {
	case r.IsAnswered():
	case result.PendingAttempt != 0:
		r.JoinedAttempt = result.Replayed
		waiters := slices.DeleteFunc(t.attemptWaiters[result.PendingAttempt], (*request.Request).IsAnswered)
		if t.attemptWaiters == nil {
			t.attemptWaiters = map[uint64][]*request.Request{}
		}
		t.attemptWaiters[result.PendingAttempt] = append(waiters, r)
		if t.IsLeading() {
			t.GetLoggedQueries().TrackSlowQuery(r, result.PendingAttempt)
		}
	case result.FullRoute != "" && r.GetCommand() != nil:
		r.InLog = false
		t.routeQueues.HandleRefusal(t.Requests, r, &result, t.Loop.GetElapsed())
	case result.Conflict || result.IsUndecided:
		r.InLog, r.TryDuration, r.HasMetBusyLock = false, t.Loop.GetElapsed()-r.ProposeTime, result.IsLockBusy
		t.RetryAfterConflict(r, result.LockedEntity)
		t.wakeIfUnlocked(result.LockedEntity)
	case result.IsFenced:
		t.answerResult(r, dedup.RefuseBeforeFence(), summary)
	case result.IsResultOmitted:
		t.Requests.Refuse(r, wire.Code_CODE_OUTCOME_UNKNOWN, "partition %d is returning too many large results to retries; repeat the request", t.ID)
	default:
		t.answerResult(r, result, summary)
	}
}

// RefuseLostSession reports whether it has refused r, which must not have run. A peer can report its loss while
// r waits, for example for the lock of the lost transaction, so the check is repeated at the end of each wait.
func (t *Table) RefuseLostSession(r *request.Request) bool {
	isLost := len(r.Session) > 0 && t.GetMachine() != nil && t.GetMachine().GetLineage().CheckSession(r.Session) == lineage.SessionLost
	if isLost {
		t.Requests.Answer(r, request.NewLostSessionResponse(t.ID))
	}
	return isLost
}

// answerResult responds with a final result of the released entry that summary describes.
func (t *Table) answerResult(r *request.Request, result state.Result, summary *core.Summary) {
	if r.JoinedAttempt && t.RefuseLostSession(r) {
		return
	}
	commandID := r.GetCommand().GetId()
	if operation := r.GetEffectOperation(); operation != nil {
		commandID = operation.OperationId
	}
	response := t.Requests.MakeResponse(r, result, summary)
	if result.Record != nil && commandID != nil {
		if !bytes.Equal(commandID, result.RequestID[:]) {
			t.CheckRead(fmt.Errorf("request %x was paired with the result of request %x", commandID, result.RequestID))
			return
		}
		stored := result.Record.Receipt
		response.HomeSequence = result.Record.HomeSequence
		response.Receipt = &wire.Receipt{
			CommandId: commandID, Partition: stored.Partition, Epoch: stored.Epoch, LogIndex: stored.LogIndex,
			LeafIndex: stored.LeafIndex, TreeSize: stored.TreeSize, AuditRoot: stored.AuditRoot, CodeHash: stored.CodeHash,
		}
	}
	if !t.HoldUntilStable(r, response, summary.Position.Index) {
		t.Requests.Answer(r, response)
	}
}
