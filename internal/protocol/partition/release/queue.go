// Package release holds the outputs of a replica until their entry has committed and a majority has confirmed its digest.
package release

// An entry is executed, then committed, then released. The machine is at the last executed
// entry, which may never commit. So nothing that leaves the partition is read from it
// directly: it is copied after each entry, or held until that entry has been released.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Entry is an entry with what it has computed.
type Entry struct {
	group.Entry
	Summary core.Summary
	// Results and completions are copied only if a request may wait for them.
	Results     []state.Result
	Completions []state.Completion
	// OnRelease is set by the leader that has executed the entry. It gets the channels and outboxes that the entry has changed.
	OnRelease    func(*Entry)
	Channels     []channels.Summary
	Outboxes     []*wire.OutboxState
	PaymentHolds []*wire.PaymentHold
	// Commits are set by that leader too, with the StartTime of the execution.
	Commits   []Commit
	StartTime time.Duration

	NeedsRelease bool
	CommitTime   time.Duration
}

// Config holds the dependencies of a Queue.
type Config struct {
	*view.Replica
	// AnswerEntry passes the results of a released entry to their requests. OnRelease follows one or more such calls.
	AnswerEntry func(*Entry)
	OnRelease   func()
	// ReleaseAnswer takes an answer whose entry may leave.
	ReleaseAnswer func(request.HeldAnswer)
}

// Queue holds what may not leave yet. Its queues are oldest first.
type Queue struct {
	Config
	Uncommitted []*Entry
	// Unconfirmed are the committed entries that need a release.
	Unconfirmed []*Entry
	// Answers wait for the release of their entry on a leader, and for its commit on a follower.
	Answers []request.HeldAnswer
	// Committed describes the last committed entry.
	Committed core.Summary
	// requestedIndex is the last entry whose commit this follower has asked the leader for.
	requestedIndex uint64
}

// Reset follows the loss of the machine.
func (q *Queue) Reset() { *q = Queue{Config: q.Config} }

// RollBack forgets the uncommitted entries.
func (q *Queue) RollBack() { q.Uncommitted, q.requestedIndex = nil, 0 }

// CommitOldest returns the oldest uncommitted entry, which is committed from now on.
func (q *Queue) CommitOldest() *Entry {
	entry := q.Uncommitted[0]
	if reason := entry.Summary.HaltReason; reason != "" && q.Committed.HaltReason == "" {
		q.Logger.Error("partition halted on this replica; confirm with 'quorate status', because a diverged replica is rebuilt instead",
			"partition", q.ID, "reason", reason)
	}
	q.Uncommitted, q.Committed = slices.Delete(q.Uncommitted, 0, 1), entry.Summary
	if entry.CommitTime = q.Loop.GetElapsed(); entry.NeedsRelease {
		q.Unconfirmed = append(q.Unconfirmed, entry)
	}
	return entry
}

// GetExecutedIndex returns the index of the last executed entry.
func (q *Queue) GetExecutedIndex() uint64 {
	return q.Committed.Position.Index + uint64(len(q.Uncommitted))
}

// FindLastChannelIndex returns the last uncommitted entry that has changed a channel under a leader, or 0.
func (q *Queue) FindLastChannelIndex() (index uint64) {
	for _, entry := range q.Uncommitted {
		if len(entry.Channels) > 0 {
			index = entry.Index
		}
	}
	return index
}

// RecordExecution copies the outputs of the entry that the machine has just executed. isAwaited is true if a request may wait for its results.
func (q *Queue) RecordExecution(entry group.Entry, applied *state.Applied, isAwaited bool) *Entry {
	executed := &Entry{Entry: entry, Summary: q.GetMachine().Summarize()}
	if executed.NeedsRelease = isAwaited; isAwaited {
		executed.Results, executed.Completions = slices.Clone(applied.Results), slices.Clone(applied.Completions)
	} else {
		q.GetMachine().GetDedup().ReleaseRecords()
	}
	q.Uncommitted = append(q.Uncommitted, executed)
	return executed
}

// releaseOutputs releases the entries up to releasedIndex, and the answers that depend on them.
func (q *Queue) releaseOutputs(releasedIndex uint64) {
	unconfirmedCount := len(q.Unconfirmed)
	for len(q.Unconfirmed) > 0 && q.Unconfirmed[0].Index <= releasedIndex {
		q.releaseOldestEntry()
	}
	if q.GetMachine() == nil {
		return
	}
	if !q.IsLeading() {
		releasedIndex = q.Committed.Position.Index
	}
	q.Answers = slices.DeleteFunc(q.Answers, func(held request.HeldAnswer) bool {
		if held.Index <= releasedIndex {
			q.ReleaseAnswer(held)
		}
		return held.Request.IsAnswered()
	})
	if len(q.Unconfirmed) < unconfirmedCount {
		q.OnRelease()
	}
}

func (q *Queue) releaseOldestEntry() {
	entry := q.Unconfirmed[0]
	q.Unconfirmed = slices.Delete(q.Unconfirmed, 0, 1)
	q.AnswerEntry(entry)
	if entry.OnRelease != nil {
		entry.OnRelease(entry)
	}
}

// HoldAnswer answers r with response, which was read from the machine, once the machine's last entry may leave.
func (q *Queue) HoldAnswer(r *request.Request, response *wire.Response) {
	q.HoldAnswers(request.HeldAnswer{Request: r, Response: response, Index: q.GetExecutedIndex()})
}

// HoldAnswers answers each request once the entry from which its response was read may leave.
func (q *Queue) HoldAnswers(answers ...request.HeldAnswer) {
	for _, held := range answers {
		if !q.IsLeading() && held.Index <= q.Committed.Position.Index || q.IsLeading() && held.Index <= q.GetReleased().Position.Index {
			q.ReleaseAnswer(held)
			continue
		}
		q.Answers = append(q.Answers, held)
		q.RequestCommit(held.Index)
	}
}

// RequestCommit makes the leader send this follower the entry at index and its commit, if it has delayed them.
func (q *Queue) RequestCommit(index uint64) {
	if index != q.requestedIndex && q.RequestFollowerUpdate() {
		q.requestedIndex = index
	}
}

// RequestFollowerUpdate makes the leader send every follower what it has delayed. It reports whether another node is known to lead.
func (q *Queue) RequestFollowerUpdate() bool {
	leaderNode := q.Status.Leader
	if leaderNode == 0 || leaderNode == q.NodeID {
		return false
	}
	q.SendPeerMessage(leaderNode, q.ID, &corepb.PeerMessage{CommitRequested: true})
	return true
}
