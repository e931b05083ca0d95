package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// call is a request that has been validated against one module version.
type call struct {
	// command.Id is empty for a query.
	command *wire.Command
	version *moduleVersion
	handler *schema.Handler
	// linkage has the versions that the handler can call. It is nil if version has no imports, and for a callback.
	linkage *linkage
	// declared are the declared entities, with those of declared calls; the first is the home.
	declared []schema.Access
	// isAllLocal is true if this is the home, and it has every declared entity.
	isAllLocal bool
	// speculation is nil unless a worker was given the call.
	speculation *speculation
	// send is nil unless the command was sent under protocol 2. It is the Send without its command.
	send *corepb.Send
	// fuelLimit is 0 unless the module is throttled. A run that reaches it is aborted.
	fuelLimit uint64
	// priority and homeSequence are those of the attempt, if there is one.
	priority     []byte
	homeSequence uint64
	// queryWaitNanos, sessionToken and mayPrecedePeerFence are those of the request's Item.
	queryWaitNanos      int64
	sessionToken        []byte
	mayPrecedePeerFence bool
}

func (c *call) isQuery() bool { return c.handler.Kind == wire.HandlerKind_HANDLER_KIND_QUERY }

// getLastEntity returns the entity on whose partition the handler runs.
func (c *call) getLastEntity() string { return c.declared[len(c.declared)-1].Entity }

// findHandler returns a call without its declared entities. If it fails, the Result is the refusal.
func findHandler(command *wire.Command, version *moduleVersion) (call, Result) {
	if version == nil {
		return call{}, newRefusal(wire.Code_CODE_NOT_FOUND, "module is not deployed")
	}
	expectedKind, kindName := wire.HandlerKind_HANDLER_KIND_COMMAND, "command"
	if len(command.Id) == 0 {
		expectedKind, kindName = wire.HandlerKind_HANDLER_KIND_QUERY, "query"
	}
	handler := version.GetHandler(command.Handler)
	if handler == nil || handler.Kind != expectedKind {
		return call{}, newRefusal(wire.Code_CODE_NOT_FOUND,
			"the active version of module %s has no such %s", version.Manifest.Module, kindName)
	}
	return call{command: command, version: version, handler: handler}, Result{}
}

// resolveCall validates command against version. If it fails, the Result is the refusal.
func resolveCall(
	resolver *schema.Resolver, command *wire.Command, version *moduleVersion, linked *linkage,
) (call, Result) {
	resolved, refusal := findHandler(command, version)
	if refusal.Code != wire.Code_CODE_OK {
		return call{}, refusal
	}
	declared, err := resolver.ResolveWithCalls(resolved.handler, command.Payload, linked.getCallees())
	if err != nil {
		return call{}, newRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	if declared[0].Entity != command.Home {
		return call{}, newRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not the entity that the request names")
	}
	resolved.declared, resolved.linkage = declared, linked
	return resolved, Result{}
}

// resolveAttempt is resolveCall with the versions under which attempt began.
func (t *ModuleTable) resolveAttempt(resolver *schema.Resolver, attempt *corepb.Attempt) (call, Result) {
	version, linked := t.linkPinnedVersions(attempt.CodeHash, attempt.CalleeCodeHashes)
	resolved, refusal := resolveCall(resolver, attempt.Command, version, linked)
	resolved.sessionToken, resolved.priority = attempt.SessionToken, attempt.Priority
	return resolved, refusal
}

// resolveActiveCall is resolveCall on the home partition, with the active version.
func (t *ModuleTable) resolveActiveCall(resolver *schema.Resolver, command *wire.Command) (call, Result) {
	if !t.locator.isLocal(command.Home) {
		return call{}, newRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not on partition %d", t.partition)
	}
	version := t.getActiveVersion(command.Module)
	if version != nil {
		if handler := version.GetHandler(command.Handler); handler != nil {
			if refusal := t.checkActiveHandler(command, handler); refusal.Code != wire.Code_CODE_OK {
				return call{}, refusal
			}
		}
	}
	linked := t.linkActiveVersions(version)
	if err := t.checkImports(linked); err != nil {
		return call{}, newRefusal(wire.Code_CODE_UNAVAILABLE,
			"module %s awaits a deployment on partition %d: %v", command.Module, t.partition, err)
	}
	resolved, refusal := resolveCall(resolver, command, version, linked)
	resolved.isAllLocal = refusal.Code == wire.Code_CODE_OK && t.locator.areAllLocal(resolved.declared[1:])
	return resolved, refusal
}

func (m *Machine) applyCommand(planned *plannedCommand) Result {
	// Dedup precedes validation, so that a retry works across a deployment.
	if result, found := m.dedup.findEarlierResult(planned.identity); found {
		return result
	}
	if planned.refusal.Code != wire.Code_CODE_OK {
		return planned.refusal
	}
	if m.entry.budget.isSpent(workRequests) {
		return m.refuseOverBudget()
	}
	return m.runCall(&planned.call, planned.identity)
}

func (t *ModuleTable) resolveQuery(query *wire.Query) (call, Result) {
	command := &wire.Command{
		Module: query.Module, Handler: query.Handler, Payload: query.Payload, Home: query.Home,
		FieldPresence: query.FieldPresence,
	}
	return t.resolveActiveCall(&schema.Resolver{}, command)
}

func (m *Machine) applyQuery(item *corepb.Item) (result Result) {
	resolved, refusal := m.modules.resolveQuery(item.GetQuery())
	if refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if m.entry.budget.isSpent(workRequests) {
		return m.refuseOverBudget()
	}
	resolved.sessionToken, resolved.queryWaitNanos = item.SessionToken, item.QueryWaitNanos
	isRemote := func(read *corepb.Read) bool { return m.locator.getRowPartition(read.Key) != m.partition }
	m.scrubber.addChecksumsAfter(func() {
		if slices.ContainsFunc(item.Discovered, isRemote) {
			result = m.beginAttempt(&resolved, requestIdentity{}, (&corepb.Attempt{Discovered: item.Discovered}).CloneVT())
		} else {
			result = m.runCall(&resolved, requestIdentity{})
		}
	})
	return result
}

// runCall runs resolved here if it needs no other partition, and otherwise begins an attempt.
func (m *Machine) runCall(resolved *call, identity requestIdentity) Result {
	if resolved.isReferenceWriter(m.metadata) {
		return m.runReferenceWriter(resolved, identity)
	}
	if !resolved.isAllLocal {
		return m.beginAttempt(resolved, identity, &corepb.Attempt{})
	}
	seed := m.entry.deriveSeed()
	outcome := m.runner.runInEntry(resolved, false, func() *corepb.Outcome {
		if speculated := m.speculator.takeSpeculation(resolved, seed); speculated != nil {
			return speculated
		}
		return m.runner.runHandler(resolved, nil, getRunTime(m.metadata), seed)
	})
	if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ {
		outcome = m.sends.limitSends(resolved, outcome, nil)
		return m.finishCall(resolved, identity, outcome, seed, m.scratch.workspace.lockedEntity)
	}
	return m.beginAttempt(resolved, identity, &corepb.Attempt{
		Discovered: []*corepb.Read{outcome.MissingRead}, FirstRun: outcome.MissingReadRun,
	})
}

// finishCall turns the final outcome of a call into its answer, on the home partition.
func (m *Machine) finishCall(
	c *call, identity requestIdentity, outcome *corepb.Outcome, seed audit.Hash, lockedEntity string,
) Result {
	switch {
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD:
		// Without a record, a retry could run after a deployment had changed its decider.
		m.dedup.addDedupRecord(identity)
		return refuseBeforeFence()
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL:
		return newRefusal(wire.Code_CODE_OVERLOADED,
			"the command adds to a send queue that has reached its limit of %d bytes", MaxQueuedSendBytesForClients)
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SESSION_LOST:
		return newRefusal(wire.Code_CODE_SESSION_LOST,
			"session token names history that another partition of the request has discarded")
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED:
		return Result{SendFailure: outcome.Rejection}
	case isAborted(outcome) && !isSent(c.command.Id):
		return refuseThrottled(c, outcome.Rejection)
	case outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return Result{Conflict: true, LockedEntity: lockedEntity}
	case c.isQuery():
		receipt := &wire.Receipt{CodeHash: c.version.codeHash[:]}
		record := &corepb.DedupRecord{Result: outcome.Result, Rejection: outcome.Rejection, Receipt: receipt}
		return Result{Record: record}
	}
	input := &leafInput{
		kind: audit.KindCommand, codeHash: c.version.codeHash[:], seed: seed, unixNanos: outcome.UnixNanos,
		outcome: outcome, handler: c.handler.Name, home: c.command.Home, send: c.send,
	}
	if outcome.DecidingEntry != nil {
		return m.committer.commitDecidedRequest(identity, input, c.homeSequence)
	}
	return m.committer.commitRequest(identity, input)
}

// RunQuery runs query on this replica's state, which it does not change. Of the
// Result's receipt, only the code hash is set. It returns false if the query
// must be proposed: it needs another partition, or only a majority can verify its rows. Check Err afterwards.
func (m *Machine) RunQuery(query *wire.Query, unixNanos int64, seed audit.Hash) (Result, bool) {
	resolved, refusal := m.modules.resolveQuery(query)
	if refusal.Code != wire.Code_CODE_OK {
		return refusal, true
	}
	// A command may have computed other rows from a corrupt one.
	if !resolved.isAllLocal || m.metadata.HasReadCorruptValue {
		return Result{}, false
	}
	var outcome *corepb.Outcome
	unixNanos = max(unixNanos, getRunTime(m.metadata))
	uncheckedKeys := m.store.checksums.listUncheckedKeys(func() {
		outcome = m.runner.runThrottled(m.runner.getQueryThrottle(unixNanos), &resolved, false, func() *corepb.Outcome {
			return m.runner.runHandler(&resolved, nil, unixNanos, seed)
		})
	})
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ || len(uncheckedKeys) > 0 {
		return Result{}, false
	}
	return m.finishCall(&resolved, requestIdentity{}, outcome, seed, m.scratch.workspace.lockedEntity), true
}
