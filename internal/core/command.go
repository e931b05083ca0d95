package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// call is a request that has been validated against one module version.
type call struct {
	// command.Id is empty for a query.
	command *wire.Command
	version *modules.Version
	handler *schema.Handler
	// linkage has the versions that the handler can call. It is nil if version has no imports, and for a callback.
	linkage *modules.Linkage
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
func findHandler(command *wire.Command, version *modules.Version) (call, state.Result) {
	if version == nil {
		return call{}, state.NewRefusal(wire.Code_CODE_NOT_FOUND, "module is not deployed")
	}
	expectedKind, kindName := wire.HandlerKind_HANDLER_KIND_COMMAND, "command"
	if len(command.Id) == 0 {
		expectedKind, kindName = wire.HandlerKind_HANDLER_KIND_QUERY, "query"
	}
	handler := version.GetHandler(command.Handler)
	if handler == nil || handler.Kind != expectedKind {
		return call{}, state.NewRefusal(wire.Code_CODE_NOT_FOUND,
			"the active version of module %s has no such %s", version.Manifest.Module, kindName)
	}
	return call{command: command, version: version, handler: handler}, state.Result{}
}

// resolveCall validates command against version. If it fails, the Result is the refusal.
func resolveCall(
	resolver *schema.Resolver, command *wire.Command, version *modules.Version, linked *modules.Linkage,
) (call, state.Result) {
	resolved, refusal := findHandler(command, version)
	if refusal.Code != wire.Code_CODE_OK {
		return call{}, refusal
	}
	declared, err := resolver.ResolveWithCalls(resolved.handler, command.Payload, linked.GetCallees())
	if err != nil {
		return call{}, state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	if declared[0].Entity != command.Home {
		return call{}, state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not the entity that the request names")
	}
	resolved.declared, resolved.linkage = declared, linked
	return resolved, state.Result{}
}

// callResolver validates requests against the module versions of this partition.
type callResolver struct {
	modules *modules.Table
	locator *state.Locator
}

// resolveAttempt is resolveCall with the versions under which attempt began.
func (t callResolver) resolveAttempt(resolver *schema.Resolver, attempt *corepb.Attempt) (call, state.Result) {
	version, linked := t.modules.LinkPinnedVersions(attempt.CodeHash, attempt.CalleeCodeHashes)
	resolved, refusal := resolveCall(resolver, attempt.Command, version, linked)
	resolved.sessionToken, resolved.priority = attempt.SessionToken, attempt.Priority
	return resolved, refusal
}

// resolveActiveCall is resolveCall on the home partition, with the active version.
func (t callResolver) resolveActiveCall(resolver *schema.Resolver, command *wire.Command) (call, state.Result) {
	if !t.locator.IsLocal(command.Home) {
		return call{}, state.NewRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not on partition %d", t.locator.Partition)
	}
	version := t.modules.GetActiveVersion(command.Module)
	if version != nil {
		if handler := version.GetHandler(command.Handler); handler != nil {
			if refusal := t.modules.CheckActiveHandler(command, handler); refusal.Code != wire.Code_CODE_OK {
				return call{}, refusal
			}
		}
	}
	linked := t.modules.LinkActiveVersions(version)
	if err := t.modules.CheckImports(linked); err != nil {
		return call{}, state.NewRefusal(wire.Code_CODE_UNAVAILABLE,
			"module %s awaits a deployment on partition %d: %v", command.Module, t.locator.Partition, err)
	}
	resolved, refusal := resolveCall(resolver, command, version, linked)
	resolved.isAllLocal = refusal.Code == wire.Code_CODE_OK && t.locator.AreAllLocal(resolved.declared[1:])
	return resolved, refusal
}

func (m *Machine) applyCommand(planned *plannedCommand) state.Result {
	// Dedup precedes validation, so that a retry works across a deployment.
	if result, found := m.dedup.findEarlierResult(planned.identity); found {
		return result
	}
	if planned.refusal.Code != wire.Code_CODE_OK {
		return planned.refusal
	}
	if m.entry.Budget.IsSpent(state.WorkRequests) {
		return m.refuseOverBudget()
	}
	return m.runCall(&planned.call, planned.identity)
}

func (t callResolver) resolveQuery(query *wire.Query) (call, state.Result) {
	command := &wire.Command{
		Module: query.Module, Handler: query.Handler, Payload: query.Payload, Home: query.Home,
		FieldPresence: query.FieldPresence,
	}
	return t.resolveActiveCall(&schema.Resolver{}, command)
}

func (m *Machine) applyQuery(item *corepb.Item) (result state.Result) {
	resolved, refusal := m.calls.resolveQuery(item.GetQuery())
	if refusal.Code != wire.Code_CODE_OK {
		return refusal
	}
	if m.entry.Budget.IsSpent(state.WorkRequests) {
		return m.refuseOverBudget()
	}
	resolved.sessionToken, resolved.queryWaitNanos = item.SessionToken, item.QueryWaitNanos
	isRemote := func(read *corepb.Read) bool { return m.locator.GetRowPartition(read.Key) != m.partition }
	m.scrubber.AddChecksumsAfter(func() {
		if slices.ContainsFunc(item.Discovered, isRemote) {
			result = m.beginAttempt(&resolved, requestIdentity{}, (&corepb.Attempt{Discovered: item.Discovered}).CloneVT())
		} else {
			result = m.runCall(&resolved, requestIdentity{})
		}
	})
	return result
}

// runCall runs resolved here if it needs no other partition, and otherwise begins an attempt.
func (m *Machine) runCall(resolved *call, identity requestIdentity) state.Result {
	if resolved.isReferenceWriter(m.metadata) {
		return m.runReferenceWriter(resolved, identity)
	}
	if !resolved.isAllLocal {
		return m.beginAttempt(resolved, identity, &corepb.Attempt{})
	}
	seed := m.entry.DeriveSeed()
	outcome := m.runner.runInEntry(resolved, false, func() *corepb.Outcome {
		if speculated := m.speculator.takeSpeculation(resolved, seed); speculated != nil {
			return speculated
		}
		return m.runner.runHandler(resolved, nil, state.GetRunTime(m.metadata), seed)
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
) state.Result {
	switch {
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_TOO_OLD:
		// Without a record, a retry could run after a deployment had changed its decider.
		m.dedup.addDedupRecord(identity)
		return refuseBeforeFence()
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_QUEUE_FULL:
		return state.NewRefusal(wire.Code_CODE_OVERLOADED,
			"the command adds to a send queue that has reached its limit of %d bytes", MaxQueuedSendBytesForClients)
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SESSION_LOST:
		return state.NewRefusal(wire.Code_CODE_SESSION_LOST,
			"session token names history that another partition of the request has discarded")
	case outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_SEND_FAILED:
		return state.Result{SendFailure: outcome.Rejection}
	case isAborted(outcome) && !state.IsSent(c.command.Id):
		return refuseThrottled(c, outcome.Rejection)
	case outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return state.Result{Conflict: true, LockedEntity: lockedEntity}
	case c.isQuery():
		receipt := &wire.Receipt{CodeHash: c.version.CodeHash[:]}
		record := &corepb.DedupRecord{Result: outcome.Result, Rejection: outcome.Rejection, Receipt: receipt}
		return state.Result{Record: record}
	}
	input := &leafInput{
		kind: audit.KindCommand, codeHash: c.version.CodeHash[:], seed: seed, unixNanos: outcome.UnixNanos,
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
func (m *Machine) RunQuery(query *wire.Query, unixNanos int64, seed audit.Hash) (state.Result, bool) {
	resolved, refusal := m.calls.resolveQuery(query)
	if refusal.Code != wire.Code_CODE_OK {
		return refusal, true
	}
	// A command may have computed other rows from a corrupt one.
	if !resolved.isAllLocal || m.metadata.HasReadCorruptValue {
		return state.Result{}, false
	}
	var outcome *corepb.Outcome
	unixNanos = max(unixNanos, state.GetRunTime(m.metadata))
	uncheckedKeys := m.store.Checksums.ListUncheckedKeys(func() {
		outcome = m.runner.runThrottled(m.runner.getQueryThrottle(unixNanos), &resolved, false, func() *corepb.Outcome {
			return m.runner.runHandler(&resolved, nil, unixNanos, seed)
		})
	})
	if outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ || len(uncheckedKeys) > 0 {
		return state.Result{}, false
	}
	return m.finishCall(&resolved, requestIdentity{}, outcome, seed, m.scratch.workspace.lockedEntity), true
}

// planRoute returns the home, the other partitions in order of their first use, and the decider. attempt may be nil.
func planRoute(l *state.Locator, c *call, attempt *corepb.Attempt) []uint32 {
	decider, discovered := uint32(l.GetPartition(c.getLastEntity())), attempt.GetDiscovered()
	route := append(make([]uint32, 0, 2), uint32(l.Partition))
	addEntity := func(entity string) {
		if partition := uint32(l.GetPartition(entity)); partition != decider && !slices.Contains(route, partition) {
			route = append(route, partition)
		}
	}
	for _, access := range c.declared {
		addEntity(access.Entity)
	}
	for _, read := range discovered {
		addEntity(state.GetRowEntity(read.Key))
	}
	return append(route, decider)
}
