package client

import (
	"context"
	stdjson "encoding/json"

	"github.com/go-json-experiment/json"

	"github.com/nivara-health/quorate/internal/catalog"
	"github.com/nivara-health/quorate/internal/server/protocol"
	"github.com/nivara-health/quorate/internal/wire"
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
	// BatchPriority marks work that is refused first under overload.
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
	pending := &call{client: c, handler: command.Name, session: command.Session, done: done}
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
	c.launcher.startCall(ctx, pending, command.Request, func(modules *catalog.Catalog, text []byte) (string, error) {
		built, err := modules.BuildCommand(pending.history.id[:], command.Module, command.Name, text)
		pending.request, pending.commandOperation.Command = &pending.commandRequest, built
		pending.request.BatchPriority, pending.request.Operation = command.BatchPriority, &pending.commandOperation
		return built.GetHome(), err
	})
}

// QueryAsync is to Query what SubmitAsync is to Submit.
func (c *Client) QueryAsync(ctx context.Context, query Query, done func(*Result, error)) {
	pending := &call{client: c, handler: query.Name, session: query.Session, done: done}
	c.launcher.startCall(ctx, pending, query.Request, func(modules *catalog.Catalog, text []byte) (string, error) {
		built, err := modules.BuildQuery(query.Module, query.Name, text)
		if err != nil {
			return "", err
		}
		built.SessionConsistency = query.Consistency == ConsistencySession
		pending.request = &wire.Request{Operation: &wire.Request_Query{Query: built}}
		return built.Home, nil
	})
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
