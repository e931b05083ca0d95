package core

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/scrub"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/channels"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/expiry"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/index"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/reference"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// coordinator runs commands and queries on their home, and takes part in the attempts of those that need other partitions.
// It has no state of its own.
type coordinator struct {
	partition  group.ID
	metadata   *corepb.Metadata
	scratch    *scratchSlot
	store      *state.Store
	locator    *state.Locator
	entry      *state.Entry
	lineage    *lineage.Lineage
	ledger     *auditlog.Ledger
	modules    *modules.Table
	calls      runner.CallResolver
	holds      *holds.Table
	waiters    *holds.WaiterTable
	dedup      *dedup.Table
	channels   *channels.Table
	references *reference.Publisher
	sends      *sendqueue.Queue
	scrubber   *scrub.Scrubber
	runner     *runner.Runner
	committer  *committer
	callbacks  *callbackRunner
	sweeper    *expiry.Sweeper
	jobs       *jobs.Table
	indexes    *index.Table
}

func (co *coordinator) applyQuery(item *corepb.Item) (result state.Result) {
	if co.isIndexScan(item.GetQuery()) {
		return co.applyIndexScan(item.GetQuery().IndexScan)
	}
	var resolved runner.Call
	if refusal := co.calls.ResolveQuery(&resolved, item.GetQuery(), co.entry.GetCaller(item), co.metadata.Version); refusal != nil {
		return *refusal
	}
	if co.entry.Budget.IsSpent(state.WorkRequests) {
		return co.refuseOverBudget()
	}
	resolved.SessionToken, resolved.WaitNanos = item.SessionToken, item.WaitNanos
	isRemote := func(read *corepb.Read) bool { return co.locator.GetRowPartition(read.Key) != co.partition }
	co.scrubber.AddChecksumsAfter(func() {
		if slices.ContainsFunc(item.Discovered, isRemote) {
			result = co.beginAttempt(&resolved, state.RequestIdentity{}, (&corepb.Attempt{Discovered: item.Discovered}).CloneVT())
		} else {
			result = co.runCall(&resolved, state.RequestIdentity{})
		}
	})
	co.chargeResult(result.Record.GetResult())
	return result
}

// runCall runs resolved here if it needs no other partition, and otherwise begins an attempt.
func (co *coordinator) runCall(resolved *runner.Call, identity state.RequestIdentity) state.Result {
	if resolved.IsReferenceWriter(co.metadata) {
		return co.runReferenceWriter(resolved, identity)
	}
	if !resolved.IsAllLocal {
		return co.beginAttempt(resolved, identity, co.scratch.resetAttempt())
	}
	seedNumber := co.entry.SkipSeed()
	seed := co.runner.ComputeRunSeed(resolved, seedNumber)
	outcome := co.runner.RunLocally(resolved, seed)
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ {
		outcome = co.sends.LimitSends(resolved, outcome, nil)
		return co.finishLocalRun(resolved, identity, outcome, seed)
	}
	// The decider may still have a protocol whose leaves need the seed.
	seed = co.entry.ComputeSeed(seedNumber)
	copy(outcome.MissingReadRun.Seed, seed[:])
	return co.beginAttempt(resolved, identity, &corepb.Attempt{
		Discovered: []*corepb.Read{outcome.MissingRead}, FirstRun: outcome.MissingReadRun,
	})
}

// finishLocalRun is finishCall for the outcome of the runner's last run.
func (co *coordinator) finishLocalRun(c *runner.Call, identity state.RequestIdentity, outcome *corepb.Outcome, seed audit.Hash) state.Result {
	result := co.finishCall(c, identity, outcome, seed, co.runner.GetLockedEntity())
	if result.Record != nil && c.IsQuery() {
		result.OtherEntities = co.runner.ListOtherEntities(c)
	}
	return result
}

// finishCall turns the final outcome of a call into its answer, on the home partition.
func (co *coordinator) finishCall(
	c *runner.Call, identity state.RequestIdentity, outcome *corepb.Outcome, seed audit.Hash, lockedEntity string,
) state.Result {
	switch {
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD:
		// Without a record, a retry could run after a deployment had changed its decider.
		co.dedup.AddRecord(&identity)
		return dedup.RefuseBeforeFence()
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL:
		return state.NewRefusal(wire.Code_CODE_OVERLOADED,
			"the command adds to a send queue that has reached its limit of %d bytes", sendqueue.MaxQueuedSendBytesForClients)
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SESSION_LOST:
		return state.NewRefusal(wire.Code_CODE_SESSION_LOST,
			"session token names history that another partition of the request has discarded")
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED:
		return state.Result{SendFailure: outcome.Rejection}
	case runner.IsAborted(outcome) && !state.IsSent(c.Command.Id):
		return runner.RefuseThrottled(c, outcome.Rejection)
	case outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return state.Result{Conflict: true, LockedEntity: lockedEntity, IsLockBusy: outcome.IsLockBusy, IsLockStalled: outcome.IsLockStalled}
	case c.IsQuery():
		receipt := &wire.Receipt{CodeHash: c.Version.CodeHash[:]}
		record := &corepb.DedupRecord{Result: bytes.Clone(outcome.Result), Rejection: outcome.Rejection, Receipt: receipt}
		return state.Result{Record: record, MissingIndexScan: outcome.MissingIndexScan.CloneVT(), HasReadTime: outcome.HasReadTime}
	}
	input := &auditlog.LeafInput{
		Kind: audit.KindCommand, CodeHash: c.Version.CodeHash[:], Seed: seed, UnixNanos: outcome.UnixNanos,
		Outcome: outcome, Handler: c.Handler.Name, Home: c.Command.Home, Send: c.Send, Caller: c.Caller, Trace: c.Command.Trace,
	}
	if outcome.DecidingEntry != nil {
		return co.committer.commitDecidedRequest(identity, input, c.HomeSequence)
	}
	return co.committer.commitRequest(identity, input)
}

// RunQuery runs query on this replica's state, which it does not change. Of the
// Result's receipt, only the code hash is set. It returns false if the query
// must be proposed: it needs another partition, or only a majority can verify its rows. Check Err afterwards.
func (m *Machine) RunQuery(query *wire.Query, caller wire.Caller, unixNanos int64, seed audit.Hash) (state.Result, bool) {
	if query.GetCutRead() != nil {
		return NewCutReader(m).read(query.IndexInputs, caller, unixNanos, seed), true
	}
	if query.IndexScan != nil {
		return m.coordinator.runIndexScan(query.IndexScan)
	}
	var resolved runner.Call
	if refusal := m.calls.ResolveQuery(&resolved, query, caller, m.metadata.Version); refusal != nil {
		return *refusal, true
	}
	// A command may have computed other rows from a corrupt one.
	if !resolved.IsAllLocal || m.metadata.HasReadCorruptValue {
		return state.Result{}, false
	}
	var outcome *corepb.Outcome
	unixNanos = max(unixNanos, state.GetRunTime(m.metadata))
	uncheckedKeys := m.store.Checksums.ListUncheckedKeys(func() { outcome = m.runner.RunQuery(&resolved, unixNanos, seed) })
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ || len(uncheckedKeys) > 0 {
		return state.Result{}, false
	}
	return m.coordinator.finishLocalRun(&resolved, state.RequestIdentity{}, outcome, seed), true
}

// planRoute overwrites route with the home, the other partitions in order of their first use, and the decider. attempt may be nil.
func planRoute(route []uint32, l *state.Locator, c *runner.Call, attempt *corepb.Attempt) []uint32 {
	decider, discovered := uint32(l.GetPartition(c.GetLastEntity())), attempt.GetDiscovered()
	route = append(route[:0], uint32(l.Partition))
	addEntity := func(entity string) {
		if partition := uint32(l.GetPartition(entity)); partition != decider && !slices.Contains(route, partition) {
			route = append(route, partition)
		}
	}
	for _, access := range c.Declared[1 : max(len(c.Declared), 2)-1] { // The first is the home, and the last is on the decider.
		addEntity(access.Entity)
	}
	for _, read := range discovered {
		addEntity(state.GetRowEntity(read.Key))
	}
	return append(route, decider)
}

// applyMessage takes the next message of the channel from sender.
func (co *coordinator) applyMessage(encoded []byte, sender uint32) {
	message, err := co.scratch.messageDecoder.DecodeMessage(encoded)
	co.advanceRunClock(getWriteTime(message))
	co.references.AdoptVersion(message)
	switch {
	case err == nil && (message.GetPrepare() != nil || message.GetOutcome() != nil):
		co.applyWithinBudget(message)
	case err == nil && state.IsSent(message.GetSend().GetCommand().GetId()):
		co.sends.QueueForwardedSend(message.GetSend(), sender)
	case err == nil && message.GetSendBacklog() != nil:
		co.sends.RecordPeerBacklog(message.GetSendBacklog())
	case err == nil && co.sweeper.ApplyMessage(message):
	case err == nil && (message.GetJobDirective() != nil || message.GetJobReport() != nil):
		co.jobs.ApplyMessage(message, group.ID(sender))
	case err == nil && message.GetReferenceUpdate() != nil:
		co.references.ApplyUpdate(message.GetReferenceUpdate())
	case err == nil && message.GetReferenceNotice() != corepb.ReferenceNotice_REFERENCE_NOTICE_UNSPECIFIED:
		co.commitPublished(co.references.ApplyNotice(message.GetReferenceNotice(), message.ReferenceVersion))
	default:
		co.store.RecordFault(
			fmt.Errorf("entry %d has a channel message that is malformed or of an unknown kind", co.entry.Index))
	}
	co.resumeWaiters()
}
