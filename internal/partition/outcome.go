package partition

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

var stepProposalLost = probe.NewStep("partition.proposal_lost")

// proposal is an entry that this replica has proposed.
type proposal struct {
	term        uint64
	proposeTime time.Duration
	data        []byte
	// requests belong to the entry's last items, in order.
	requests []*request
}

// proposalTable pairs the results of released entries with the requests that wait for them.
type proposalTable struct {
	partition *Partition
	// pending are the entries that this replica has proposed and not yet answered, in the order of the log.
	// They outlive its leadership, because they may still commit.
	pending []*proposal
	// attemptWaiters are the requests that wait for each undecided attempt.
	attemptWaiters map[uint64][]*request
}

// dropRequests forgets every request without answering it.
func (t *proposalTable) dropRequests() {
	t.pending = nil
	clear(t.attemptWaiters)
}

// answerEntry passes the results of a released entry to the requests that wait for them.
func (t *proposalTable) answerEntry(entry *executedEntry) {
	p := t.partition
	// A proposal from before a cold start may have committed, and paid, in history that was lost.
	for entry.Epoch != nil && !entry.Epoch.Genesis && len(t.pending) > 0 {
		ended := t.popProposal()
		for _, r := range ended.requests {
			p.requests.abandon(r, wire.Code_CODE_NOT_LEADER, "a cold start has ended the epoch of the request")
		}
	}
	// A proposal that an entry of a later term has overtaken can never commit.
	for len(t.pending) > 0 && t.pending[0].term < entry.Term {
		stepProposalLost.Record()
		lost := t.popProposal()
		for _, r := range lost.requests {
			r.inLog = false
			p.enqueueRequest(r)
		}
	}
	if len(t.pending) > 0 && t.pending[0].term == entry.Term && len(entry.Data) > 0 {
		if !bytes.Equal(entry.Data, t.pending[0].data) {
			p.checkRead(fmt.Errorf("entry %d of term %d is not the oldest proposal of that term",
				entry.Index, entry.Term))
			return
		}
		now, proposed := p.loop.GetElapsed(), t.popProposal()
		p.requests.flow.RecordRelease(now - proposed.proposeTime)
		if p.leader != nil {
			p.leader.recordConfirmation(entry.Index, now-proposed.proposeTime)
		}
		for index, result := range entry.results[len(entry.results)-len(proposed.requests):] {
			t.handleResult(proposed.requests[index], result, &entry.summary)
		}
	}
	for _, completion := range entry.completions {
		waiters := t.attemptWaiters[completion.Attempt]
		delete(t.attemptWaiters, completion.Attempt)
		for _, r := range waiters {
			result := completion.Result
			result.Replayed = r.joinedAttempt
			t.handleResult(r, result, &entry.summary)
		}
	}
}

func (t *proposalTable) popProposal() *proposal {
	first := t.pending[0]
	t.pending = slices.Delete(t.pending, 0, 1)
	return first
}

// handleResult takes a result of the released entry that summary describes.
func (t *proposalTable) handleResult(r *request, result core.Result, summary *core.Summary) {
	p := t.partition
	switch {
	case r.IsAnswered():
	case result.PendingAttempt != 0:
		r.joinedAttempt = result.Replayed
		waiters := slices.DeleteFunc(t.attemptWaiters[result.PendingAttempt], (*request).IsAnswered)
		t.attemptWaiters[result.PendingAttempt] = append(waiters, r)
	case result.FullRoute != "":
		r.inLog = false
		p.routeWaiters.handleRefusal(r, result)
	case result.Conflict:
		r.inLog = false
		p.lockWaiters.retryAfterConflict(r, result.LockedEntity)
	default:
		t.answerResult(r, result, summary)
	}
}

// answerResult responds with a final result of the released entry that summary describes.
func (t *proposalTable) answerResult(r *request, result core.Result, summary *core.Summary) {
	p := t.partition
	commandID := r.GetCommand().GetId()
	if operation := r.GetEffectOperation(); operation != nil {
		commandID = operation.OperationId
	}
	response := p.requests.makeResponse(r, result, summary)
	if result.Record != nil && commandID != nil {
		if !bytes.Equal(commandID, result.RequestID[:]) {
			p.checkRead(fmt.Errorf("request %x was paired with the result of request %x", commandID, result.RequestID))
			return
		}
		stored := result.Record.Receipt
		response.Receipt = &wire.Receipt{
			CommandId: commandID, Partition: stored.Partition, Epoch: stored.Epoch, LogIndex: stored.LogIndex,
			LeafIndex: stored.LeafIndex, TreeSize: stored.TreeSize, AuditRoot: stored.AuditRoot,
			CodeHash: stored.CodeHash,
		}
	}
	p.requests.answer(r, response)
}
