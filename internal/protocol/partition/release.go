package partition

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
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// executedEntry is an entry with what it has computed.
type executedEntry struct {
	group.Entry
	summary core.Summary
	// results and completions are copied only if a request may wait for them.
	results     []state.Result
	completions []state.Completion
	// leader executed the entry, or is nil. It gets the channels and outboxes that the entry has changed.
	leader       *leader
	channels     []channels.Summary
	outboxes     []*wire.OutboxState
	paymentHolds []*wire.PaymentHold

	needsRelease bool
	commitTime   time.Duration
}

// outputQueue holds what may not leave yet. Its queues are oldest first.
type outputQueue struct {
	uncommitted []*executedEntry
	// unconfirmed are the committed entries that need a release.
	unconfirmed []*executedEntry
	// answers wait for the release of their entry on a leader, and for its commit on a follower.
	answers []request.HeldAnswer
	// committed describes the last committed entry.
	committed core.Summary
	// requestedIndex is the last entry whose commit this follower has asked the leader for.
	requestedIndex uint64
}

func (q *outputQueue) getExecutedIndex() uint64 {
	return q.committed.Position.Index + uint64(len(q.uncommitted))
}

// findLastChannelIndex returns the last uncommitted entry that has changed a channel under a leader, or 0.
func (q *outputQueue) findLastChannelIndex() (index uint64) {
	for _, entry := range q.uncommitted {
		if len(entry.channels) > 0 {
			index = entry.Index
		}
	}
	return index
}

// recordExecution copies the outputs of the entry that the machine has just executed.
func (p *Partition) recordExecution(entry group.Entry, applied *state.Applied) {
	executed := &executedEntry{Entry: entry, summary: p.machine.Summarize(), leader: p.leader}
	if executed.needsRelease = len(p.proposals) > 0 || len(p.attemptWaiters) > 0; executed.needsRelease {
		executed.results, executed.completions = slices.Clone(applied.Results), slices.Clone(applied.Completions)
	} else {
		p.machine.GetDedup().ReleaseRecords()
	}
	if p.leader != nil {
		p.leader.copyOutputs(executed, applied.ChangedChannels, applied.OutboxesChanged)
	}
	p.outputs.uncommitted = append(p.outputs.uncommitted, executed)
	p.digests.tracker.RecordExecution(executed.summary.OutputDigest)
}

// recordCommit follows the commit of the oldest executed entry.
func (p *Partition) recordCommit() {
	q := &p.outputs
	entry := q.uncommitted[0]
	if reason := entry.summary.HaltReason; reason != "" && q.committed.HaltReason == "" {
		p.config.Logger.Error("partition halted on this replica; confirm with 'quorate status', because a diverged replica is rebuilt instead",
			"partition", p.config.ID, "reason", reason)
	}
	q.uncommitted, q.committed = slices.Delete(q.uncommitted, 0, 1), entry.summary
	if entry.commitTime = p.loop.GetElapsed(); entry.needsRelease {
		q.unconfirmed = append(q.unconfirmed, entry)
		p.armBusyTick()
	}
	p.archiving.DropTail()
	p.digests.tracker.RecordCommit()
	p.readWitness.ServeWaiting()
	p.verifier.RecordCommit(entry.summary.TreeSize)
	if p.machine != nil && len(q.unconfirmed)+len(q.answers) > 0 {
		p.digests.compareDigests()
	}
}

// releaseOutputs releases the entries up to releasedIndex, and the answers that depend on them.
func (p *Partition) releaseOutputs(releasedIndex uint64) {
	q := &p.outputs
	unconfirmedCount := len(q.unconfirmed)
	for len(q.unconfirmed) > 0 && q.unconfirmed[0].Index <= releasedIndex {
		p.releaseOldestEntry()
	}
	if p.machine == nil {
		return
	}
	if p.leader == nil {
		releasedIndex = q.committed.Position.Index
	}
	q.answers = slices.DeleteFunc(q.answers, func(held request.HeldAnswer) bool {
		if held.Index <= releasedIndex {
			p.readChecker.ReleaseAnswer(held)
		}
		return held.Request.IsAnswered()
	})
	if len(q.unconfirmed) < unconfirmedCount {
		p.wakeLockWaiters()
	}
}

func (p *Partition) releaseOldestEntry() {
	entry := p.outputs.unconfirmed[0]
	p.outputs.unconfirmed = slices.Delete(p.outputs.unconfirmed, 0, 1)
	p.answerEntry(entry)
	if entry.leader != nil && !entry.leader.isStopped() {
		entry.leader.releaseEntry(entry)
	}
}

// holdAnswer answers r with response, which was read from the machine, once the machine's last entry may leave.
func (p *Partition) holdAnswer(r *request.Request, response *wire.Response) {
	p.holdAnswers(request.HeldAnswer{Request: r, Response: response, Index: p.outputs.getExecutedIndex()})
}

func (p *Partition) holdAnswers(answers ...request.HeldAnswer) {
	q := &p.outputs
	for _, held := range answers {
		if p.leader == nil && held.Index <= q.committed.Position.Index || p.leader != nil && held.Index <= p.leader.released.Position.Index {
			p.readChecker.ReleaseAnswer(held)
			continue
		}
		q.answers = append(q.answers, held)
		p.requestCommit(held.Index)
	}
}

// discardOutputs forgets the fate of everything proposed, if any outputs wait for their confirmation.
func (p *Partition) discardOutputs(reason string) {
	if len(p.outputs.unconfirmed) == 0 {
		return
	}
	for _, pending := range p.requests.Unanswered {
		p.requests.Abandon(pending, wire.Code_CODE_NOT_LEADER, reason)
	}
	p.outputs.unconfirmed, p.proposals = nil, nil
	clear(p.attemptWaiters)
}

// copyOutputs adds what the leader may use once entry is released.
func (l *leader) copyOutputs(entry *executedEntry, peers []group.ID, areOutboxesChanged bool) {
	entry.needsRelease, entry.channels = true, make([]channels.Summary, len(peers))
	for index, peer := range peers {
		entry.channels[index] = l.machine.GetChannels().SummarizeChannel(peer)
	}
	entry.paymentHolds = l.paymentHolds.ListCurrentHolds()
	if areOutboxesChanged {
		entry.outboxes = l.machine.GetOutboxes().CopyOutboxes()
	}
}

// releaseEntry lets channel messages, intents, checkpoints and archive segments leave.
func (l *leader) releaseEntry(entry *executedEntry) {
	l.released = entry.summary
	l.channels.Release(&entry.summary, entry.channels)
	if entry.outboxes != nil {
		l.releasedOutboxes = entry.outboxes
	}
	l.sampleRelease()
	l.updatePaymentHolds(entry.paymentHolds)
	l.wakeReleaseWaiters()
	if l.executor != nil {
		l.executor.Notify()
	}
	l.collector.Release(entry.summary.TreeSize, entry.summary.AuditRoot)
	l.triggerPropose()
	l.archiving.UpdateArchive()
	l.feedReader.WakeWaiters(entry.summary.TreeSize)
}
