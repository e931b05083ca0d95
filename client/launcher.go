package client

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/catalog"
	"github.com/nivara-health/quorate/internal/server/protocol"
)

// launcher builds the requests of new calls, and starts them within Config.MaxInFlight.
type launcher struct {
	client *Client
	// slots holds one element for each unfinished call.
	slots chan struct{}
}

// requestBuilder sets a call's request, and returns its home entity.
type requestBuilder func(modules *catalog.Catalog, text []byte) (home string, err error)

func (l *launcher) startCall(ctx context.Context, pending *call, request any, build requestBuilder) {
	c := l.client
	start := time.Now()
	text, current, failure := l.prepareRequest(ctx, request)
	if failure == nil {
		failure = l.acquireSlot(ctx, start)
	}
	if failure != nil {
		pending.refuseCall(failure)
		return
	}
	if home, err := build(current.catalog, text); err == nil {
		l.launchCall(ctx, pending, home, start)
		return
	}
	// Every known version refuses the request, but a deployment may have made it valid.
	// The catalog is reloaded in the background, so that a run of such requests shares one reload.
	retainedText := bytes.Clone(text)
	retryBuild := func() {
		if home, failure := l.buildWithRefresh(ctx, retainedText, build); failure == nil {
			l.launchCall(ctx, pending, home, start)
		} else {
			<-l.slots
			pending.refuseCall(failure)
		}
	}
	if !c.startGoroutine(retryBuild) {
		retryBuild()
	}
}

func (l *launcher) launchCall(ctx context.Context, pending *call, home string, start time.Time) {
	c := l.client
	// The request's ID aliases this array. It is stamped last, so that waiting does not age it.
	if pending.request.GetCommand() != nil && pending.history.id.IsZero() {
		pending.history.id = c.NewCommandID()
	}
	pending.partition = int(c.router.topology.Load().placement.GetPartition(home))
	if pending.session != nil {
		pending.request.SessionToken = pending.session.getEncoded()
	}
	pending.startCall(ctx, c.config.RequestTimeout-time.Since(start))
}

func (l *launcher) prepareRequest(ctx context.Context, request any) (text []byte, current *topology, failure *Error) {
	c := l.client
	text, err := encodeRequest(request)
	if err != nil {
		return nil, nil, newError(CodeInvalidRequest, "encode %T as JSON: %v", request, err)
	}
	if current, err = c.refresher.getTopology(ctx); err != nil {
		failure, _ = errors.AsType[*Error](err)
	}
	return text, current, failure
}

func (l *launcher) buildWithRefresh(
	ctx context.Context, text []byte, build requestBuilder,
) (home string, failure *Error) {
	c := l.client
	err := c.runWithRetries(ctx, CommandID{}, c.config.RequestTimeout, func(ctx context.Context) *Error {
		if failure := c.refresher.refreshTopology(ctx); failure != nil {
			return failure
		}
		var err error
		home, err = build(c.router.topology.Load().catalog, text)
		if refusal, ok := errors.AsType[*catalog.Error](err); ok {
			return &Error{Code: Code(protocol.FormatCode(refusal.Code)), Message: refusal.Message}
		}
		return nil
	})
	failure, _ = errors.AsType[*Error](err)
	return home, failure
}

func (l *launcher) acquireSlot(ctx context.Context, start time.Time) *Error {
	c := l.client
	if err := ctx.Err(); err != nil {
		return &Error{Code: CodeUnavailable, Message: "request was not sent", cause: err}
	}
	select {
	case l.slots <- struct{}{}:
		return nil
	default:
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(c.config.RequestTimeout))
	defer cancel()
	select {
	case l.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return &Error{
			Code: CodeOverloaded, Message: "the client has Config.MaxInFlight unfinished requests", cause: ctx.Err(),
		}
	}
}

// refuseCall ends a call that has not started, and holds no slot.
func (c *call) refuseCall(failure *Error) {
	refusal := *failure // Callers of one reload share its failure.
	refusal.CommandID = c.history.id
	c.done(nil, &refusal)
}
