package core

// Linear two-phase commit. An attempt travels along its route. Each partition
// before the last locks its entities, adds their rows and passes the attempt
// on. The last one, the decider, runs the handler and commits in one entry, so
// it never holds a lock. It then sends the outcome to all the others.
//
// A partition that meets a lock ends the attempt instead of passing it on, unless the attempt
// may wait (waiters.go). Exactly one partition thus ends each attempt, and
// channels deliver its outcome exactly once.

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// maxRestartCount suffices for every read and lock that a handler may discover.
	maxRestartCount = maxUndeclaredReadCount + maxEntityCount + schema.MaxEntityDeclarations*schema.MaxRowDeclarations
	// maxAttemptBytes bounds an attempt with its rows. Only rows that grow
	// between restarts can reach it, and the next try then starts afresh.
	maxAttemptBytes = 4 * maxReadBytes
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
// have discovered. The attempt keeps c's versions through every restart.
func (m *Machine) beginAttempt(c *call, identity requestIdentity, attempt *corepb.Attempt) state.Result {
	if c.mayPrecedePeerFence {
		return state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "the command ID may precede the fence of another partition's cold start; renew it")
	}
	attempt.Route = planRoute(&m.locator, c, attempt)
	isRestart := len(attempt.Priority) > 0 // Below protocol 3, a restart counts as a new attempt.
	if c.send != nil && (m.holds.isSendShareFull(c.command.Module, attempt.Route) || !isRestart && m.isAnyEntityAwaited(c)) {
		return state.Result{Conflict: true}
	}
	if refusal := m.holds.admitAttempt(attempt.Route, isRestart); refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if overdue := m.findOverduePeer(attempt.Route); overdue != nil {
		return refuseThrottled(c, overdue)
	}
	// The hold outlives the entry, whose commands are reused.
	attempt.Number, attempt.Command = m.metadata.LastAttemptNumber+1, c.command.CloneVT()
	attempt.CodeHash, attempt.Send = c.version.CodeHash[:], c.send
	attempt.CalleeCodeHashes, attempt.SessionToken = c.linkage.GetCalleeCodeHashes(), slices.Clone(c.sessionToken)
	if !isRestart {
		attempt.Priority = m.makePriority(attempt, c.queryWaitNanos)
	}
	if attempt.HomeSequence = 0; !c.isQuery() && attempt.Route[len(attempt.Route)-1] != attempt.Route[0] {
		attempt.HomeSequence = m.getHomeSequence()
	}
	if passed, lockedEntity := m.passAttempt(attempt, 0, c, identity); !passed {
		return state.Result{Conflict: true, LockedEntity: lockedEntity}
	}
	stepBeginAttempt.Record()
	m.metadata.LastAttemptNumber++
	return state.Result{PendingAttempt: attempt.Number}
}

// isAnyEntityAwaited reports whether clients wait for a declared entity of c. A backlog
// of sends would otherwise lock it again in each entry that unlocks it.
func (m *Machine) isAnyEntityAwaited(c *call) bool {
	return slices.ContainsFunc(c.declared, func(access schema.Access) bool {
		return slices.Contains(m.entry.AwaitedEntities, access.Entity)
	})
}

// passAttempt locks the local entities of attempt and sends it, with their
// rows, from the partition at routeIndex to the next. If it cannot, it changes
// nothing and returns the locked entity that is the cause, if there is one.
func (m *Machine) passAttempt(
	attempt *corepb.Attempt, routeIndex int, c *call, identity requestIdentity,
) (bool, string) {
	var entities []string
	// A home that also decides reads its entities when the attempt returns.
	if attempt.Route[routeIndex] != attempt.Route[len(attempt.Route)-1] {
		var lockedEntity string
		if entities, lockedEntity = m.runner.fetchLocalRows(attempt, c); lockedEntity != "" {
			stepLockConflict.Record()
			return false, lockedEntity
		}
		if m.waiters.isAnyEntityScheduled(entities, attempt.Priority) {
			attempt.Fetched = nil
			return false, ""
		}
	}
	attempt.UnixNanos = max(attempt.UnixNanos, state.GetRunTime(m.metadata))
	m.sends.recordFullShares(attempt, c)
	byteCount := attempt.SizeVT()
	if byteCount > maxAttemptBytes && version.LargeRowHints.AppliesAt(m.metadata.Version) {
		dropLargeHints(attempt)
		byteCount = attempt.SizeVT()
	}
	if m.entry.Budget.ChargeBytes(m.entry.Budget.Class, byteCount); byteCount > maxAttemptBytes {
		attempt.Fetched = nil
		return false, ""
	}
	message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}
	m.channels.sendMessage(group.ID(attempt.Route[routeIndex+1]), message)
	attempt.Fetched = nil
	m.holds.addHold(&hold{&corepb.Hold{Attempt: attempt, LockedEntities: entities}, identity})
	return true, ""
}

// applyPrepare handles an attempt that arrives from the previous partition of its route.
// Unless overload is nil, it ends the attempt.
func (m *Machine) applyPrepare(attempt *corepb.Attempt, overload *wire.Rejection) {
	if retention := attempt.LockRetention; retention != nil {
		defer m.runUnlockedCallbacks(m.holds.unlockRetained(attemptID{group.ID(attempt.Route[0]), retention.AttemptNumber}))
	}
	routeIndex := 1 + slices.Index(attempt.Route[1:], uint32(m.partition))
	identity := m.scratch.identifyCommand(attempt.Command)
	// The version is staged everywhere before it is active anywhere, so only lost history makes this fail.
	resolved, refusal := m.calls.resolveAttempt(&m.scratch.planner.resolver, attempt)
	outcome, lockedEntity := &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}, ""
	if overload == nil {
		overload = m.findOverduePeer(attempt.Route[routeIndex+1:])
	}
	switch {
	case len(attempt.Command.Id) > 0 && m.dedup.isBeforeFence(attempt.Command.Id):
		// Lost history may have passed or decided this attempt, and a conflict would let it run again.
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD
	case !m.lineage.HasSession(attempt.SessionToken):
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_SESSION_LOST
	case refusal.Code != wire.Code_CODE_OK:
	case overload != nil:
		outcome.Status, outcome.Rejection = corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED, overload
	case routeIndex < len(attempt.Route)-1:
		var passed bool
		if passed, lockedEntity = m.passAttempt(attempt, routeIndex, &resolved, identity); passed {
			stepPassAttempt.Record()
			return
		}
	default:
		if outcome = m.decideWithinBudget(attempt, &resolved, identity); outcome == nil {
			return
		}
		if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT {
			lockedEntity = m.scratch.workspace.lockedEntity
		}
	}
	if lockedEntity != "" &&
		m.waiters.addWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}, attempt, lockedEntity) {
		return
	}
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		stepAbortAttempt.Record()
	}
	m.distributeOutcome(attempt, attempt.Route[:routeIndex], outcome)
}

// runAttempt runs the handler on the decider. It replaces seed if the run used another.
func (r *handlerRunner) runAttempt(attempt *corepb.Attempt, c *call, seed *audit.Hash) *corepb.Outcome {
	first, hasStableInputs := attempt.FirstRun, version.StableRunInputs.AppliesAt(r.metadata.Version)
	if first != nil && hasStableInputs {
		copy(seed[:], first.Seed)
	}
	outcome := r.runHandler(c, attempt.Fetched, max(attempt.UnixNanos, state.GetRunTime(r.metadata)), *seed)
	missingRead, earlierFuel := outcome.MissingRead, r.scratch.workspace.consumedFuel
	if first == nil || missingRead == nil {
		return outcome
	}
	// If a row key depends on the time or the seed, each fresh run misses another
	// row, and only the first run's inputs lead to the rows that were fetched.
	copy(seed[:], first.Seed)
	outcome = r.runHandler(c, attempt.Fetched, first.UnixNanos, *seed)
	r.scratch.workspace.consumedFuel += earlierFuel
	if hasStableInputs && !isAborted(outcome) && !isSameRead(missingRead, outcome.MissingRead) {
		if lookahead := planLookahead(missingRead, attempt.Discovered); lookahead != nil {
			return &corepb.Outcome{
				Status: corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ, MissingRead: lookahead, MissingReadRun: first,
			}
		}
	}
	return outcome
}

// decideAttempt runs the handler and commits the decider's share of its changes.
// It returns nil if the attempt waits for the time of its scheduled run.
func (m *Machine) decideAttempt(attempt *corepb.Attempt, c *call, identity requestIdentity) *corepb.Outcome {
	seed := m.entry.DeriveSeed()
	isRestart := len(attempt.Discovered) > 0
	outcome := m.runner.runInEntry(c, isRestart, func() *corepb.Outcome {
		return m.runner.runOnSchedule(attempt, c, &seed)
	})
	if m.isEarly(attempt, outcome) {
		if m.awaitSchedule(attempt) {
			return nil
		}
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT}
	}
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ {
		m.planRetention(attempt, outcome)
	}
	outcome = m.sends.limitSends(c, outcome, attempt)
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || c.isQuery() {
		return outcome
	}
	stepDecide.Record()
	leafIndex, leafHash := m.ledger.appendLeaf(&leafInput{
		kind: m.getDecidingLeafKind(attempt), commandID: identity.id, codeHash: attempt.CodeHash, requestHash: identity.requestHash,
		seed: seed, unixNanos: outcome.UnixNanos, outcome: outcome, handler: c.handler.Name, home: c.command.Home,
		send: attempt.Send,
	})
	outcome.Decider = uint32(m.partition)
	outcome.DeciderLeafIndex, outcome.DeciderLeafHash = leafIndex, leafHash[:]
	// A home that also decides applies its share with the outcome, later in this item.
	if group.ID(attempt.Route[0]) != m.partition {
		m.committer.applyChanges(m.selectShare(outcome, m.partition), attempt.CodeHash, leafIndex)
	}
	return outcome
}

// selectShare returns outcome with only the changes on partition, and without the result.
// The next call overwrites it.
func (m *Machine) selectShare(outcome *corepb.Outcome, partition group.ID) *corepb.Outcome {
	share := &m.scratch.share
	*share = corepb.Outcome{
		Writes: share.Writes[:0], Intents: share.Intents[:0], CalleeCodeHashes: outcome.CalleeCodeHashes,
		Status: outcome.Status, UnixNanos: outcome.UnixNanos, ReferenceVersion: outcome.ReferenceVersion,
		Decider: outcome.Decider, DeciderLeafIndex: outcome.DeciderLeafIndex, DeciderLeafHash: outcome.DeciderLeafHash,
	}
	for _, write := range outcome.Writes {
		if m.locator.GetRowPartition(write.Key) == partition {
			share.Writes = append(share.Writes, write)
		}
	}
	for _, intent := range outcome.Intents {
		if m.locator.GetPartition(intent.Entity) == partition {
			share.Intents = append(share.Intents, intent)
		}
	}
	for _, send := range outcome.Sends {
		if m.locator.GetPartition(send.Entity) == partition {
			share.Sends = append(share.Sends, send)
		}
	}
	return share
}

// distributeOutcome ends attempt on holders, of which the first is the home.
func (m *Machine) distributeOutcome(attempt *corepb.Attempt, holders []uint32, outcome *corepb.Outcome) {
	// The home is last: if it is this partition, it may begin the next attempt,
	// which must follow the outcomes on their channels.
	for index, holder := range slices.Backward(holders) {
		share := m.selectShare(outcome, group.ID(holder))
		share.Home, share.Number, share.RetainsLocks = holders[0], attempt.Number, outcome.RetainsLocks
		if index == 0 {
			share.Result, share.Rejection, share.ThrottleNanos = outcome.Result, outcome.Rejection, outcome.ThrottleNanos
			share.MissingRead, share.MissingReadRun, share.IsRescheduled = outcome.MissingRead, outcome.MissingReadRun, outcome.IsRescheduled
		}
		if group.ID(holder) == m.partition {
			m.applyOutcome(share, nil)
		} else {
			message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: share}}
			hasReceipt := index == 0 && len(outcome.DeciderLeafHash) > 0 && m.isDecisionTheReceipt(attempt)
			m.channels.queueMessage(group.ID(holder), message, hasReceipt)
		}
	}
}

// applyOutcome applies this partition's share of an attempt and releases its locks.
// Unless overload is nil, the attempt does not restart.
func (m *Machine) applyOutcome(outcome *corepb.Outcome, overload *wire.Rejection) {
	id := attemptID{group.ID(outcome.Home), outcome.Number}
	held := m.holds.byAttempt[id]
	if held == nil {
		// A second outcome releases retained locks. Otherwise only lost history
		// removes a hold early, and the channel that carried its attempt reports that.
		m.runUnlockedCallbacks(m.holds.unlockRetained(id))
		return
	}
	switch {
	case outcome.MissingRead == nil || overload != nil: // No restart follows. Only the home is told of a missing read.
	case m.waiters.hasWaiterFor(held):
		// A restart would lock the entities again before the older attempt has resumed.
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT
	case m.waiters.addWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Outcome{Outcome: outcome}},
		held.Attempt, state.GetRowEntity(outcome.MissingRead.Key)):
		return
	}
	stepApplyOutcome.Record()
	m.holds.removeHold(held)
	attempt := held.Attempt
	switch {
	case group.ID(outcome.Home) == m.partition:
		if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || outcome.MissingRead != nil {
			m.holds.markOvertaken(attempt)
		}
		completion := state.Completion{Attempt: attempt.Number, Result: m.finishAttempt(held, outcome, overload)}
		if len(attempt.Command.Id) == 0 && len(attempt.Discovered) > 0 {
			completion.QueryAttempt = attempt
		}
		m.entry.Applied.Completions = append(m.entry.Applied.Completions, completion)
		if state.IsSent(attempt.Command.Id) {
			m.sends.settleSendAttempt(attempt, outcome, completion.Result)
		}
		if outcome.RetainsLocks || attempt.LockRetention != nil {
			m.releaseUnusedLocks(attempt, outcome, completion.Result)
		}
	case outcome.RetainsLocks:
		m.holds.retainLocks(attempt, held.LockedEntities)
	case len(outcome.DeciderLeafHash) > 0:
		m.committer.commitOutcome(&leafInput{
			kind: audit.KindParticipant, commandID: attempt.Command.Id, codeHash: attempt.CodeHash,
			requestHash: held.identity.requestHash, seed: m.entry.DeriveSeed(), unixNanos: outcome.UnixNanos,
			outcome: outcome, handler: attempt.Command.Handler, home: attempt.Command.Home, send: attempt.Send,
		})
	}
	m.runUnlockedCallbacks(held.LockedEntities)
}

// runUnlockedCallbacks runs the callbacks that have waited for entities, except for those that are locked again.
func (m *Machine) runUnlockedCallbacks(entities []string) {
	for _, entity := range entities {
		m.callbacks.runPendingCallbacks(entity)
	}
}

// finishAttempt runs on the home. It answers the command, or restarts it with one more read.
func (m *Machine) finishAttempt(held *hold, outcome *corepb.Outcome, overload *wire.Rejection) state.Result {
	attempt := held.Attempt
	resolved, refusal := findHandler(attempt.Command, m.modules.GetVersion(attempt.CodeHash))
	needsRestart := outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ &&
		attempt.RestartCount < maxRestartCount
	if needsRestart {
		resolved, refusal = m.calls.resolveAttempt(&m.scratch.planner.resolver, attempt)
	}
	if refusal.Code != wire.Code_CODE_OK {
		m.store.RecordFault(fmt.Errorf("attempt %d no longer resolves: %s", attempt.Number, refusal.Message))
		return refusal
	}
	resolved.send, resolved.homeSequence = attempt.Send, attempt.HomeSequence
	switch {
	case !needsRestart:
	case !resolved.isQuery() && m.dedup.isBeforeFence(attempt.Command.Id):
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD
	case overload != nil:
		outcome.Status, outcome.Rejection = corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED, overload
	default:
		stepRestartAttempt.Record()
		return m.beginAttempt(&resolved, held.identity, planRestart(attempt, outcome))
	}
	return m.finishCall(&resolved, held.identity, outcome, m.entry.DeriveSeed(), "")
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
