package runner

import (
	"bytes"
	"cmp"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Call is a request that has been validated against one module version.
type Call struct {
	// Command.Id is empty for a query.
	Command *wire.Command
	Version *modules.Version
	Handler *schema.Handler
	// Caller is empty below protocol 4, and if no client has caused the call.
	Caller wire.Caller
	// Linkage has the versions that the handler can call. It is nil if version has no imports, and for a callback.
	Linkage *modules.Linkage
	// Declared are the declared entities, with those of declared calls; the first is the home.
	Declared []schema.Access
	// IsAllLocal is true if this is the home, and it has every declared entity.
	IsAllLocal bool
	// speculation is nil unless a worker was given the call.
	speculation *speculation
	// Send is nil unless the command was sent under protocol 2. It is the Send without its command.
	Send *corepb.Send
	// fuelLimit is 0 unless the module is throttled. A run that reaches it is aborted.
	fuelLimit uint64
	// priority and HomeSequence are those of the attempt, if there is one.
	priority     []byte
	HomeSequence uint64
	// IndexInputs is nil unless this repeats a query that has lacked the page of an index scan.
	IndexInputs *wire.IndexInputs
	// Cut is nil unless the query runs at a cut, outside the log. CutReads then has its rows of other partitions.
	Cut      *wire.CutRead
	CutReads []*corepb.Read
	// WaitNanos, SessionToken and MayPrecedePeerFence are those of the request's Item.
	WaitNanos           int64
	SessionToken        []byte
	MayPrecedePeerFence bool
}

// IsQuery reports whether the handler is a query.
func (c *Call) IsQuery() bool { return c.Handler.Kind == wire.HandlerKind_HANDLER_KIND_QUERY }

// GetLastEntity returns the entity on whose partition the handler runs.
func (c *Call) GetLastEntity() string { return c.Declared[len(c.Declared)-1].Entity }

// IsReferenceWriter reports whether c is a command whose home is a reference table.
func (c *Call) IsReferenceWriter(metadata *corepb.Metadata) bool {
	return schema.IsReferenceEntity(c.Version.Module, c.Command.Home) &&
		c.Handler.Kind == wire.HandlerKind_HANDLER_KIND_COMMAND && version.ReferenceTables.AppliesAt(metadata.Version)
}

func newRefusal(code wire.Code, format string, arguments ...any) *state.Result {
	return new(state.NewRefusal(code, format, arguments...))
}

// SetHandler overwrites c with a call that lacks its declared entities. Like the other methods that
// resolve a call, it returns nil or the refusal. version may be nil.
func (c *Call) SetHandler(command *wire.Command, version *modules.Version) *state.Result {
	if *c = (Call{}); version == nil {
		return newRefusal(wire.Code_CODE_NOT_FOUND, "module is not deployed")
	}
	return c.checkHandler(command, version, version.GetHandler(command.Handler))
}

// checkHandler takes the handler, which may be nil, that command names in version.
func (c *Call) checkHandler(command *wire.Command, version *modules.Version, handler *schema.Handler) *state.Result {
	expectedKind, kindName := wire.HandlerKind_HANDLER_KIND_COMMAND, "command"
	if len(command.Id) == 0 {
		expectedKind, kindName = wire.HandlerKind_HANDLER_KIND_QUERY, "query"
	}
	if handler == nil || handler.Kind != expectedKind {
		return newRefusal(wire.Code_CODE_NOT_FOUND, "the active version of module %s has no such %s", version.Manifest.Module, kindName)
	}
	c.Command, c.Version, c.Handler = command, version, handler
	return nil
}

// resolveEntities validates the request of c. The declared entities are valid until resolver is reset.
func (c *Call) resolveEntities(resolver *schema.Resolver, linked *modules.Linkage) *state.Result {
	declared, err := resolver.ResolveWithCalls(c.Handler, c.Command.Payload, linked.GetCallees())
	if err != nil {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "%v", err)
	}
	if declared[0].Entity != c.Command.Home {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not the entity that the request names")
	}
	c.Declared, c.Linkage = declared, linked
	return nil
}

// CallResolver validates requests against the module versions of this partition.
type CallResolver struct {
	Modules  *modules.Table
	Locator  *state.Locator
	Metadata *corepb.Metadata
}

// ResolveAttempt overwrites c with the call of attempt, under the versions with which that began.
func (t CallResolver) ResolveAttempt(c *Call, resolver *schema.Resolver, attempt *corepb.Attempt) *state.Result {
	version, linked := t.Modules.LinkPinnedVersions(attempt.CodeHash, attempt.CalleeCodeHashes)
	if refusal := c.SetHandler(attempt.Command, version); refusal != nil {
		return refusal
	}
	c.SessionToken, c.priority, c.Caller = attempt.SessionToken, attempt.Priority, attempt.Caller
	c.IndexInputs = attempt.IndexInputs
	return c.resolveEntities(resolver, linked)
}

// ResolveActiveCall fills c, which must be zero, with the call of command on its home, under the active versions.
func (t CallResolver) ResolveActiveCall(c *Call, resolver *schema.Resolver, command *wire.Command) *state.Result {
	homeKey := t.Locator.Placement.GetRoutingKey(command.Home)
	if t.Locator.Placement.GetIDPartition(homeKey) != t.Locator.Partition {
		return newRefusal(wire.Code_CODE_INVALID_REQUEST, "home is not on partition %d", t.Locator.Partition)
	}
	version := t.Modules.GetActiveVersion(command.Module)
	if version == nil {
		return c.SetHandler(command, nil)
	}
	handler := version.GetHandler(command.Handler)
	if handler != nil {
		if refusal := t.Modules.CheckActiveHandler(command, handler); refusal != nil {
			return refusal
		}
	}
	linked := t.Modules.LinkActiveVersions(version)
	if err := t.Modules.CheckImports(linked); err != nil {
		return newRefusal(wire.Code_CODE_UNAVAILABLE,
			"module %s awaits a deployment on partition %d: %v", command.Module, t.Locator.Partition, err)
	}
	refusal := c.checkHandler(command, version, handler)
	if refusal == nil {
		refusal = c.resolveEntities(resolver, linked)
	}
	c.IsAllLocal = refusal == nil && t.Locator.AreAllLocalWith(homeKey, c.Declared[1:])
	return refusal
}

// AuthorizeClient follows ResolveActiveCall, and refuses a caller that may not submit the request.
func (c *Call) AuthorizeClient(protocolVersion uint32) *state.Result {
	if !version.Callers.AppliesAt(protocolVersion) {
		return nil
	}
	if err := c.Handler.AuthorizeClient(c.Caller, c.Command.Payload); err != nil {
		c.IsAllLocal = false // No worker runs it then.
		return newRefusal(wire.Code_CODE_FORBIDDEN, "%v", err)
	}
	return nil
}

// RefuseEarlyTenant returns the refusal for a tenant's request to a partition that has not adopted version.Callers, or nil.
func RefuseEarlyTenant(caller wire.Caller, protocolVersion uint32) *state.Result {
	if version.Callers.AppliesAt(protocolVersion) || !caller.HasTenant() {
		return nil
	}
	return newRefusal(wire.Code_CODE_UNAVAILABLE, "the partition has protocol version %d, and a caller with a tenant needs %d", protocolVersion, version.Fourth)
}

// ResolveQuery is ResolveActiveCall and AuthorizeClient for a query.
func (t CallResolver) ResolveQuery(c *Call, query *wire.Query, caller wire.Caller, protocolVersion uint32) *state.Result {
	command := &wire.Command{
		Module: query.Module, Handler: query.Handler, Payload: query.Payload, Home: query.Home,
		FieldPresence: query.FieldPresence,
	}
	if refusal := cmp.Or(RefuseEarlyTenant(caller, protocolVersion), t.ResolveActiveCall(c, &schema.Resolver{}, command)); refusal != nil {
		return refusal
	}
	if version.Callers.AppliesAt(protocolVersion) {
		c.Caller = caller
	}
	if version.SecondaryIndexes.AppliesAt(protocolVersion) {
		c.IndexInputs = query.IndexInputs
	}
	return c.AuthorizeClient(protocolVersion)
}

// ResolveSend sets the home of send's command. The version that accepted
// the send serves where the active one cannot, as it may after a rollback.
func (t CallResolver) ResolveSend(send *corepb.Send, protocolVersion uint32) (Call, error) {
	resolved, err := t.resolveSentCommand(send, t.Modules.GetActiveVersion(send.Command.Module))
	accepting := t.Modules.GetVersion(send.AcceptingCodeHash)
	if err != nil && accepting != nil && (resolved.Handler == nil || version.SendFallback.AppliesAt(protocolVersion)) {
		if err = t.Modules.CheckFallback(accepting); err == nil {
			resolved, err = t.resolveSentCommand(send, accepting)
		}
	}
	if err != nil {
		return Call{}, err
	}
	// Below protocol 3, the last version that has tried the send counts as the accepting one.
	throttledCodeHash := send.ThrottledAttempt.GetCodeHash()
	if accepting == nil || !version.SendFallback.AppliesAt(protocolVersion) {
		throttledCodeHash, send.AcceptingCodeHash = send.AcceptingCodeHash, resolved.Version.CodeHash[:]
	}
	if !bytes.Equal(throttledCodeHash, resolved.Version.CodeHash[:]) {
		send.ThrottledAttempt = nil // Another version may read other rows.
	}
	send.Command.Home = resolved.Declared[0].Entity
	return resolved, nil
}

// resolveSentCommand accepts a nil receiver. After an error, the call has a handler if only its declarations failed.
func (t CallResolver) resolveSentCommand(send *corepb.Send, receiver *modules.Version) (Call, error) {
	handler, err := FindReceivingHandler(send.Command, receiver)
	if err != nil {
		return Call{}, err
	}
	return t.resolveSentHandler(send, receiver, handler)
}

func (t CallResolver) resolveSentHandler(send *corepb.Send, receiver *modules.Version, handler *schema.Handler) (Call, error) {
	command, linked := send.Command, t.Modules.LinkActiveVersions(receiver)
	declared, err := new(schema.Resolver).ResolveWithCalls(handler, command.Payload, linked.GetCallees())
	if err == nil {
		err = handler.AuthorizeInherited(send.Caller, command.Payload, t.Metadata.Version)
	}
	return Call{
		Command: command, Version: receiver, Linkage: linked, Handler: handler, Declared: declared, Caller: send.Caller,
		IsAllLocal: t.Locator.AreAllLocal(declared),
	}, err
}
