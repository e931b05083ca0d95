package client

import (
	"bytes"
	"context"
	stdjson "encoding/json"
	"errors"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
)

// Command is a request that may change state.
type Command struct {
	// ID is kept by every retry. If it is zero, the client stamps one, and renews it before a
	// retry for as long as every attempt was definitely refused.
	ID     CommandID
	Module string
	Name   string
	// Request is JSON text (a string, []byte or json.RawMessage), or a Go value with json tags.
	Request any
	// Session, if set, advances past this command.
	Session *Session
	// BatchPriority marks work that yields to other work under overload. It waits for capacity until Config.RequestTimeout.
	BatchPriority bool
	// IDStore, if set, states that ID has never been executed, and lets the client renew it as it does its own.
	IDStore IDStore
}

// IDStore keeps the ID of one command, so that the command can be retried after a crash.
type IDStore interface {
	// ReplaceID stores renewed durably in place of the previous ID. It runs on a goroutine of its own, and
	// returns before renewed is sent and before the command ends. Its error ends the command.
	ReplaceID(renewed CommandID) error
}

// IDStoreFunc adapts a function to IDStore.
type IDStoreFunc func(renewed CommandID) error

// ReplaceID implements IDStore.
func (f IDStoreFunc) ReplaceID(renewed CommandID) error { return f(renewed) }

// Consistency selects what a query must see.
type Consistency int

const (
	// ConsistencyStrong sees every acknowledged command.
	ConsistencyStrong Consistency = iota
	// ConsistencySession sees at least what the query's Session has seen.
	ConsistencySession
)

// Query is a read.
type Query struct {
	Module string
	Name   string
	// Request has the same forms as in Command.
	Request     any
	Session     *Session
	Consistency Consistency
}

// Submit runs command exactly once, with retries, and returns its
// result and receipt. A handler's rejection is a Result. The error is an *Error.
// If ctx has an OpenTelemetry span, the command continues its trace.
func (c *Client) Submit(ctx context.Context, command Command) (*Result, error) {
	return waitForResult(func(done func(*Result, error)) { c.SubmitAsync(ctx, command, done) })
}

// Query runs query, with retries. The error is an *Error.
func (c *Client) Query(ctx context.Context, query Query) (*Result, error) {
	return waitForResult(func(done func(*Result, error)) { c.QueryAsync(ctx, query, done) })
}

// SubmitAsync is Submit without waiting for the result. It blocks only while
// MaxInFlight calls are unfinished or the cluster's description is loading, and
// does not retain command.Request.
//
// done is called exactly once, from any goroutine, possibly before SubmitAsync
// returns. It must not block, so it must not wait for another request.
func (c *Client) SubmitAsync(ctx context.Context, command Command, done func(*Result, error)) {
	pending := &call{client: c, handler: command.Name, isBatch: command.BatchPriority, session: command.Session, done: done}
	pending.history.id = command.ID
	pending.renewal = renewal{isAllowed: command.ID.IsZero() || command.IDStore != nil, store: command.IDStore}
	if command.ID.IsZero() && command.IDStore != nil {
		done(nil, newError(CodeInvalidRequest, "Command.IDStore is set, but Command.ID is zero"))
		return
	}
	if !command.ID.IsZero() && !protocol.IsUUIDv7(pending.history.id[:]) {
		done(nil, newError(CodeInvalidRequest, "Command.ID is not a UUIDv7"))
		return
	}
	c.startCall(ctx, pending, command.Request, func(modules *catalog.Catalog, text []byte) (string, error) {
		built, codeHash, err := modules.EncodeCommand(pending.history.id[:], command.Module, command.Name, text)
		pending.request, pending.commandOperation.Command = &pending.commandRequest, built
		pending.request.BatchPriority, pending.request.Operation = command.BatchPriority, &pending.commandOperation
		pending.request.EncodingCodeHash = codeHash
		return built.GetHome(), err
	})
}

// QueryAsync is to Query what SubmitAsync is to Submit.
func (c *Client) QueryAsync(ctx context.Context, query Query, done func(*Result, error)) {
	pending := &call{client: c, handler: query.Name, session: query.Session, done: done}
	c.startCall(ctx, pending, query.Request, func(modules *catalog.Catalog, text []byte) (string, error) {
		built, codeHash, err := modules.EncodeQuery(query.Module, query.Name, text)
		if err != nil {
			return "", err
		}
		built.SessionConsistency = query.Consistency == ConsistencySession
		pending.request = &wire.Request{EncodingCodeHash: codeHash, Operation: &wire.Request_Query{Query: built}}
		return built.Home, nil
	})
}

// requestBuilder sets a call's request, and returns its home entity.
type requestBuilder func(modules *catalog.Catalog, text []byte) (home string, err error)

func (c *Client) startCall(ctx context.Context, pending *call, request any, build requestBuilder) {
	start := time.Now()
	text, current, failure := c.prepareRequest(ctx, request)
	if failure != nil {
		pending.refuse(failure)
		return
	}
	home, err := build(current.catalog, text)
	if err == nil {
		pending.partition = int(current.placement.GetPartition(home))
	}
	if failure := pending.acquireSlot(ctx, start, err == nil); failure != nil {
		pending.refuse(failure)
		return
	}
	if err == nil {
		c.launchCall(ctx, pending, start)
		return
	}
	// Every known version refuses the request, but a deployment may have made it valid.
	// The catalog is reloaded in the background, so that a run of such requests shares one reload.
	retainedText := bytes.Clone(text)
	retryBuild := func() {
		if home, failure := c.buildWithRefresh(ctx, pending, retainedText, build); failure == nil {
			pending.partition = int(c.router.topology.Load().placement.GetPartition(home))
			c.launchCall(ctx, pending, start)
		} else {
			<-pending.slotPool
			pending.refuse(failure)
		}
	}
	if !c.startGoroutine(retryBuild) {
		retryBuild()
	}
}

// refuse ends a call that has not started, and holds no slot.
func (c *call) refuse(failure *Error) {
	refusal := *failure // Callers of one reload share its failure.
	refusal.CommandID = c.history.id
	c.done(nil, &refusal)
}

func (c *Client) launchCall(ctx context.Context, pending *call, start time.Time) {
	// The request's ID aliases this array. It is stamped last, so that waiting does not age it.
	if pending.request.GetCommand() != nil && pending.history.id.IsZero() {
		pending.history.id = c.NewCommandID()
	}
	pending.request.Trace = tracecontext.ReadContext(ctx)
	if pending.session != nil {
		pending.request.SessionToken = pending.session.getEncoded()
	}
	pending.start(ctx, c.config.RequestTimeout-time.Since(start))
}

func (c *Client) prepareRequest(ctx context.Context, request any) (text []byte, current *topology, failure *Error) {
	text, err := encodeRequest(request)
	if err != nil {
		return nil, nil, newError(CodeInvalidRequest, "encode %T as JSON: %v", request, err)
	}
	if current, err = c.getTopology(ctx); err != nil {
		failure, _ = errors.AsType[*Error](err)
	}
	return text, current, failure
}

func (c *Client) buildWithRefresh(ctx context.Context, pending *call, text []byte, build requestBuilder) (home string, failure *Error) {
	err := c.retry(ctx, CommandID{}, c.config.RequestTimeout, func(ctx context.Context) *Error {
		if failure := c.refreshTopology(ctx); failure != nil {
			return failure
		}
		var err error
		current := c.router.topology.Load()
		if home, err = build(current.catalog, text); err != nil && current.isCatalogUnconfirmed {
			return newError(CodeUnavailable, "the control group has not confirmed the catalog that refuses the request: %v", err)
		}
		if refusal, ok := errors.AsType[*catalog.Error](err); ok {
			if refusal.Code == wire.Code_CODE_UNAVAILABLE {
				return newError(CodeUnavailable, "%s", refusal.Message)
			}
			failure = pending.convertRefusal(current, refusal)
		}
		return nil
	})
	if err != nil {
		failure, _ = errors.AsType[*Error](err)
	}
	return home, failure
}

// convertRefusal wraps refusal if an earlier call may have run the command under a version that current lacks.
func (c *call) convertRefusal(current *topology, refusal *catalog.Error) *Error {
	failure := &Error{Code: Code(protocol.FormatCode(refusal.Code)), Message: refusal.Message, CommandID: c.history.id}
	if c.history.id.IsZero() || c.renewal.isAllowed {
		return failure
	}
	if converted := current.catalog.ConvertRetryRefusal(refusal, current.clusterID, c.history.id.GetTime()); converted != refusal {
		return &Error{Code: Code(protocol.FormatCode(converted.Code)), Message: converted.Message, cause: failure}
	}
	return failure
}

func encodeRequest(request any) ([]byte, error) {
	switch text := request.(type) {
	case nil:
		return []byte("{}"), nil
	case string:
		return []byte(text), nil
	case []byte:
		return text, nil
	case stdjson.RawMessage:
		return text, nil
	default:
		// Unlike encoding/json, this writes a nil slice as [] and refuses invalid UTF-8.
		return json.Marshal(request)
	}
}

func waitForResult(start func(done func(*Result, error))) (result *Result, err error) {
	finished := make(chan struct{})
	start(func(asyncResult *Result, asyncError error) {
		result, err = asyncResult, asyncError
		close(finished)
	})
	<-finished
	return result, err
}
