package core

// Linear two-phase commit. An attempt travels along its route. Each partition
// before the last locks its entities, adds their rows and passes the attempt
// on. The last one, the decider, runs the handler and commits in one entry, so
// it never holds a lock. It then sends the outcome to all the others.
//
// A partition that meets a lock ends the attempt instead of passing it on, unless the attempt
// may wait (holds.WaiterTable). Exactly one partition thus ends each attempt, and
// channels deliver its outcome exactly once.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

const (
	// maxRestartCount suffices for every read and lock that a handler may discover.
	maxRestartCount = limits.MaxUndeclaredReadCount + limits.MaxEntityCount + schema.MaxEntityDeclarations*schema.MaxRowDeclarations
)

var (
	stepBeginAttempt   = probe.NewStep("core.begin_attempt")
	stepRestartAttempt = probe.NewStep("core.restart_attempt")
	stepPassAttempt    = probe.NewStep("core.pass_attempt")
	stepDecide         = probe.NewStep("core.decide")
	stepAbortAttempt   = probe.NewStep("core.abort_attempt")
	stepApplyOutcome   = probe.NewStep("core.apply_outcome")
)

// beginAttempt runs on the home, with an attempt that has only what earlier runs
// have discovered. The attempt keeps c's versions through every restart. Only its encoding is kept.
func (co *coordinator) beginAttempt(c *runner.Call, identity state.RequestIdentity, attempt *corepb.Attempt) state.Result {
	if c.MayPrecedePeerFence {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the command ID may precede the fence of another partition's cold start; renew it")
	}
	attempt.Route = planRoute(co.scratch.route[:], co.locator, c, attempt)
	isRestart := len(attempt.Priority) > 0 // Below protocol 3, a restart counts as a new attempt.
	if c.Send != nil && (co.holds.IsSendShareFull(c.Command.Module, attempt.Route) || !isRestart && co.isAnyEntityAwaited(c)) {
		return state.Result{Conflict: true}
	}
	if refusal := co.holds.AdmitAttempt(attempt.Route, isRestart); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if overdue := co.findOverduePeer(attempt.Route); overdue != nil {
		return runner.RefuseThrottled(c, overdue)
	}
	attempt.Number, attempt.Command = co.metadata.LastAttemptNumber+1, c.Command
	attempt.CodeHash, attempt.Send, attempt.Caller = c.Version.CodeHash[:], c.Send, c.Caller
	attempt.CalleeCodeHashes, attempt.SessionToken = c.Linkage.GetCalleeCodeHashes(), c.SessionToken
	attempt.IndexInputs = c.IndexInputs
	if !isRestart {
		attempt.Priority = co.makePriority(attempt, c.WaitNanos)
	}
	if attempt.HomeSequence = 0; !c.IsQuery() && attempt.Route[len(attempt.Route)-1] != attempt.Route[0] {
		attempt.HomeSequence = co.getHomeSequence()
	}
	if passed, lockedEntity := co.passAttempt(attempt, 0, c, identity); !passed {
		return state.Result{Conflict: true, LockedEntity: lockedEntity}
	}
	stepBeginAttempt.Record()
	co.metadata.LastAttemptNumber++
	return state.Result{PendingAttempt: attempt.Number}
}

// isAnyEntityAwaited reports whether clients wait for a declared entity of c. A backlog
// of sends would otherwise lock it again in each entry that unlocks it.
func (co *coordinator) isAnyEntityAwaited(c *runner.Call) bool {
	return slices.ContainsFunc(c.Declared, func(access schema.Access) bool {
		return slices.Contains(co.entry.AwaitedEntities, access.Entity)
	})
}

// passAttempt locks the local entities of attempt and sends it, with their
// rows, from the partition at routeIndex to the next. If it cannot, it changes
// nothing and returns the locked entity that is the cause, if there is one.
func (co *coordinator) passAttempt(
	attempt *corepb.Attempt, routeIndex int, c *runner.Call, identity state.RequestIdentity,
) (bool, string) {
	var entities []string
	// A home that also decides reads its entities when the attempt returns.
	if attempt.Route[routeIndex] != attempt.Route[len(attempt.Route)-1] {
		var lockedEntity string
		if entities, lockedEntity = co.runner.FetchLocalRows(attempt, c); lockedEntity != "" {
			runner.StepLockConflict.Record()
			return false, lockedEntity
		}
		if co.waiters.IsAnyEntityScheduled(entities, attempt.Priority) {
			attempt.Fetched = nil
			return false, ""
		}
		if reservedEntity := co.findReservedEntity(attempt, entities); reservedEntity != "" {
			attempt.Fetched = nil
			return false, reservedEntity
		}
	}
	attempt.UnixNanos = max(attempt.UnixNanos, state.GetRunTime(co.metadata))
	attempt.ExpiryFloors = co.sweeper.Floors.ListFloors()
	co.sends.RecordFullShares(attempt, c)
	byteCount := attempt.SizeVT()
	if byteCount > holds.MaxAttemptBytes && version.LargeRowHints.AppliesAt(co.metadata.Version) {
		runner.DropLargeHints(attempt)
		byteCount = attempt.SizeVT()
	}
	if co.entry.Budget.ChargeBytes(co.entry.Budget.Class, byteCount); byteCount > holds.MaxAttemptBytes {
		attempt.Fetched = nil
		return false, ""
	}
	encoded := co.channels.SendPrepare(group.ID(attempt.Route[routeIndex+1]), attempt, byteCount)
	attempt.Fetched = nil
	co.holds.AddHold(encoded, entities, &identity.RequestHash)
	return true, ""
}

// applyPrepare handles an attempt that arrives from the previous partition of its route.
// Unless overload is nil, it ends the attempt.
func (co *coordinator) applyPrepare(attempt *corepb.Attempt, overload *wire.Rejection) {
	if retention := attempt.LockRetention; retention != nil {
		defer co.runUnlockedCallbacks(co.holds.UnlockRetained(holds.AttemptID{Home: group.ID(attempt.Route[0]), Number: retention.AttemptNumber}))
	}
	co.sweeper.Floors.AdoptFloors(attempt.ExpiryFloors...)
	routeIndex := 1 + slices.Index(attempt.Route[1:], uint32(co.partition))
	if attempt.Expiry != nil {
		co.applyExpiryPrepare(attempt, routeIndex)
		return
	}
	identity := co.scratch.IdentifyCommand(attempt.Command)
	// The version is staged everywhere before it is active anywhere, so only lost history makes this fail.
	resolved := &co.scratch.preparedCall
	refusal := co.calls.ResolveAttempt(resolved, &co.scratch.planner.resolver, attempt)
	var outcome *corepb.Outcome
	lockedEntity := ""
	if overload == nil {
		overload = co.findOverduePeer(attempt.Route[routeIndex+1:])
	}
	switch {
	case len(attempt.Command.Id) > 0 && co.dedup.IsBeforeFence(attempt.Command.Id):
		// Lost history may have passed or decided this attempt, and a conflict would let it run again.
		outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD}
	case !co.lineage.HasSession(attempt.SessionToken):
		outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_SESSION_LOST}
	case refusal != nil:
		outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	case overload != nil:
		outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED, Rejection: overload}
	case routeIndex < len(attempt.Route)-1:
		var passed bool
		if passed, lockedEntity = co.passAttempt(attempt, routeIndex, resolved, identity); passed {
			stepPassAttempt.Record()
			return
		}
		outcome = &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	default:
		if outcome = co.decideWithinBudget(attempt, resolved, identity); outcome == nil {
			return
		}
		if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT {
			lockedEntity = co.runner.GetLockedEntity()
		}
	}
	if lockedEntity != "" &&
		co.waiters.AddWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}, attempt, lockedEntity) {
		return
	}
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		stepAbortAttempt.Record()
		if lockedEntity != "" && version.LockWaitAges.AppliesAt(co.metadata.Version) {
			outcome.IsLockStalled = co.holds.IsLockStalled(lockedEntity, co.metadata.LogUnixNanos)
			outcome.IsLockBusy = !outcome.IsLockStalled
		}
	}
	co.distributeOutcome(attempt, attempt.Route[:routeIndex], outcome)
}

// decideAttempt runs the handler and commits the decider's share of its changes.
// It returns nil if the attempt waits for the time of its scheduled run.
func (co *coordinator) decideAttempt(attempt *corepb.Attempt, c *runner.Call, identity state.RequestIdentity) *corepb.Outcome {
	seed := co.entry.DeriveSeed()
	outcome := co.runner.RunOnDecider(attempt, c, &seed)
	if co.isEarly(attempt, outcome) {
		if co.awaitSchedule(attempt) {
			return nil
		}
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	}
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ {
		co.planRetention(attempt, outcome)
	}
	outcome = co.sends.LimitSends(c, outcome, attempt)
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || c.IsQuery() {
		return outcome
	}
	stepDecide.Record()
	leafIndex, leafHash := co.ledger.AppendLeaf(&auditlog.LeafInput{
		Kind: co.getDecidingLeafKind(attempt), CommandID: identity.ID, CodeHash: attempt.CodeHash, RequestHash: identity.RequestHash,
		Seed: seed, UnixNanos: outcome.UnixNanos, Outcome: outcome, Handler: c.Handler.Name, Home: c.Command.Home,
		Send: attempt.Send, Caller: attempt.Caller, Trace: attempt.Command.Trace,
	})
	outcome.Decider = uint32(co.partition)
	co.scratch.deciderLeafHash = leafHash
	outcome.DeciderLeafIndex, outcome.DeciderLeafHash = leafIndex, co.scratch.deciderLeafHash[:]
	// A home that also decides applies its share with the outcome, later in this item.
	if group.ID(attempt.Route[0]) != co.partition {
		co.committer.applyChanges(co.selectShare(outcome, co.partition), attempt.CodeHash, leafIndex)
	}
	return outcome
}

// selectShare returns outcome with only the changes on partition, and without the result.
// The next call overwrites it.
func (co *coordinator) selectShare(outcome *corepb.Outcome, partition group.ID) *corepb.Outcome {
	share := &co.scratch.share
	*share = corepb.Outcome{
		Writes: share.Writes[:0], Intents: share.Intents[:0], CalleeCodeHashes: outcome.CalleeCodeHashes,
		Status: outcome.Status, UnixNanos: outcome.UnixNanos, ReferenceVersion: outcome.ReferenceVersion,
		Decider: outcome.Decider, DeciderLeafIndex: outcome.DeciderLeafIndex, DeciderLeafHash: outcome.DeciderLeafHash,
	}
	var entityPrefix []byte
	isSelected := false
	for _, write := range outcome.Writes {
		if entityPrefix == nil || !bytes.HasPrefix(write.Key, entityPrefix) { // The writes of an entity are mostly adjacent.
			entityPrefix, isSelected = write.Key[:bytes.IndexByte(write.Key, 0)+1], co.locator.GetRowPartition(write.Key) == partition
		}
		if isSelected {
			share.Writes = append(share.Writes, write)
		}
	}
	for _, intent := range outcome.Intents {
		if co.locator.GetPartition(intent.Entity) == partition {
			share.Intents = append(share.Intents, intent)
		}
	}
	for _, send := range outcome.Sends {
		if co.locator.GetPartition(send.Entity) == partition {
			share.Sends = append(share.Sends, send)
		}
	}
	return share
}

// distributeOutcome ends attempt on holders, of which the first is the home.
func (co *coordinator) distributeOutcome(attempt *corepb.Attempt, holders []uint32, outcome *corepb.Outcome) {
	// The home is last: if it is this partition, it may begin the next attempt,
	// which must follow the outcomes on their channels.
	for index, holder := range slices.Backward(holders) {
		share := co.selectShare(outcome, group.ID(holder))
		share.Home, share.Number, share.RetainsLocks = holders[0], attempt.Number, outcome.RetainsLocks
		if index == 0 {
			share.Result, share.Rejection, share.ThrottleNanos = outcome.Result, outcome.Rejection, outcome.ThrottleNanos
			share.MissingRead, share.MissingReadRun, share.IsRescheduled = outcome.MissingRead, outcome.MissingReadRun, outcome.IsRescheduled
			share.MissingIndexScan, share.IsLockBusy, share.IsLockStalled = outcome.MissingIndexScan, outcome.IsLockBusy, outcome.IsLockStalled
			share.HasReadTime = outcome.HasReadTime
		}
		if group.ID(holder) == co.partition {
			co.applyOutcome(share, nil)
		} else {
			hasReceipt := index == 0 && len(outcome.DeciderLeafHash) > 0 && co.isDecisionTheReceipt(attempt)
			co.channels.SendOutcome(group.ID(holder), share, hasReceipt)
		}
	}
}

// applyOutcome applies this partition's share of an attempt and releases its locks.
// Unless overload is nil, the attempt does not restart.
func (co *coordinator) applyOutcome(outcome *corepb.Outcome, overload *wire.Rejection) {
	id := holds.AttemptID{Home: group.ID(outcome.Home), Number: outcome.Number}
	held := co.holds.FindHold(id)
	if held == nil {
		// A second outcome releases retained locks. Otherwise only lost history
		// removes a hold early, and the channel that carried its attempt reports that.
		co.runUnlockedCallbacks(co.holds.UnlockRetained(id))
		return
	}
	switch {
	case outcome.MissingRead == nil || overload != nil: // No restart follows. Only the home is told of a missing read.
	case co.waiters.HasWaiterFor(held):
		// A restart would lock the entities again before the older attempt has resumed.
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT
	case co.waiters.AddWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: outcome}},
		held.Attempt, state.GetRowEntity(outcome.MissingRead.Key)):
		return
	}
	stepApplyOutcome.Record()
	co.holds.RemoveHold(held)
	attempt := held.Attempt
	switch {
	case attempt.Expiry != nil:
		co.applyExpiryOutcome(held, outcome)
	case group.ID(outcome.Home) == co.partition:
		if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || outcome.MissingRead != nil {
			co.holds.MarkOvertaken(held)
		}
		completion := state.Completion{Attempt: attempt.Number, Result: co.finishAttempt(held, outcome, overload)}
		if len(attempt.Command.Id) == 0 && len(attempt.Discovered) > 0 {
			completion.QueryAttempt = attempt
		}
		co.entry.Applied.Completions = append(co.entry.Applied.Completions, completion)
		isAbandoned := attempt.Send.GetJobVisit() != nil && co.jobs.Runs.RecordResult(attempt.Send, completion.Result)
		if state.IsSent(attempt.Command.Id) && !isAbandoned {
			co.sends.SettleSendAttempt(attempt, outcome, completion.Result)
		}
		if outcome.RetainsLocks || attempt.LockRetention != nil {
			co.releaseUnusedLocks(attempt, outcome, completion.Result)
		}
	case outcome.RetainsLocks:
		co.holds.RetainLocks(attempt, held.LockedEntities)
	case len(outcome.DeciderLeafHash) > 0:
		co.committer.commitOutcome(&auditlog.LeafInput{
			Kind: audit.KindParticipant, CommandID: attempt.Command.Id, CodeHash: attempt.CodeHash,
			RequestHash: held.Identity.RequestHash, Seed: co.entry.DeriveSeed(), UnixNanos: outcome.UnixNanos,
			Outcome: outcome, Handler: attempt.Command.Handler, Home: attempt.Command.Home, Send: attempt.Send, Caller: attempt.Caller,
			Trace: attempt.Command.Trace,
		})
	}
	co.runUnlockedCallbacks(held.LockedEntities)
}

// runUnlockedCallbacks runs the callbacks that have waited for entities, except for those that are locked again.
func (co *coordinator) runUnlockedCallbacks(entities []string) {
	for _, entity := range entities {
		co.callbacks.runPendingCallbacks(entity)
	}
}

// finishAttempt runs on the home. It answers the command, or restarts it with one more read.
func (co *coordinator) finishAttempt(held *holds.Hold, outcome *corepb.Outcome, overload *wire.Rejection) state.Result {
	attempt := held.Attempt
	resolved := &co.scratch.finishedCall
	refusal := resolved.SetHandler(attempt.Command, co.modules.GetVersion(attempt.CodeHash))
	needsRestart := outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ &&
		attempt.RestartCount < maxRestartCount
	if needsRestart {
		refusal = co.calls.ResolveAttempt(resolved, &co.scratch.planner.resolver, attempt)
	}
	if refusal != nil {
		co.store.RecordFault(fmt.Errorf("attempt %d no longer resolves: %s", attempt.Number, refusal.Message))
		return *refusal
	}
	resolved.Send, resolved.HomeSequence, resolved.Caller = attempt.Send, attempt.HomeSequence, attempt.Caller
	switch {
	case !needsRestart:
	case !resolved.IsQuery() && co.dedup.IsBeforeFence(attempt.Command.Id):
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD
	case overload != nil:
		outcome.Status, outcome.Rejection = corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED, overload
	default:
		stepRestartAttempt.Record()
		return co.beginAttempt(resolved, held.Identity, planRestart(attempt, outcome))
	}
	result := co.finishCall(resolved, held.Identity, outcome, co.runner.ComputeRunSeed(resolved, co.entry.SkipSeed()), "")
	if result.Record != nil && resolved.IsQuery() {
		if query := (&runner.Call{}); co.calls.ResolveAttempt(query, &schema.Resolver{}, attempt) == nil {
			result.OtherEntities = query.ListOtherEntities(attempt.Discovered)
		}
	}
	return result
}

// planRestart returns the argument of beginAttempt that follows an attempt with a missing read.
func planRestart(ended *corepb.Attempt, outcome *corepb.Outcome) *corepb.Attempt {
	next := &corepb.Attempt{
		Discovered: append(ended.Discovered, outcome.MissingRead), FirstRun: outcome.MissingReadRun,
		RestartCount: ended.RestartCount + 1, Priority: ended.Priority,
	}
	if outcome.IsRescheduled {
		next.Discovered = []*corepb.Read{outcome.MissingRead}
	}
	if outcome.RetainsLocks {
		next.LockRetention = &corepb.LockRetention{AttemptNumber: ended.Number, RestartCount: ended.LockRetention.GetRestartCount() + 1}
	}
	return next
}

// decideWithinBudget is decideAttempt, except that a throttled module's
// sent command returns to its home without a run.
func (co *coordinator) decideWithinBudget(attempt *corepb.Attempt, c *runner.Call, identity state.RequestIdentity) *corepb.Outcome {
	if c.Send = attempt.Send; c.Send == nil {
		return co.decideAttempt(attempt, c, identity)
	}
	if co.isStaleVisit(attempt) {
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
	}
	key := sendqueue.GetBudgetKey(c.Command.Module, c.Send)
	// A starving send would lose its locks, and a scheduled one its time. Neither would ever commit if each of its runs throttles its module.
	if sendqueue.IsThrottled(co.metadata, key) && attempt.LockRetention == nil && !co.isScheduledNow(attempt) {
		outcome := &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
		if key.IsRetry && bytes.Equal(c.Send.ActiveCodeHash, co.modules.JoinActiveCodeHashes(key.Module)) {
			outcome.ThrottleNanos = sendqueue.FindThrottle(co.metadata.Sends, key).EndUnixNanos - co.metadata.LogUnixNanos
		}
		return outcome
	}
	outcome := co.decideAttempt(attempt, c, identity)
	co.sends.Budget.ChargeFuel(co.metadata, key, co.runner.GetConsumedFuel())
	return outcome
}
