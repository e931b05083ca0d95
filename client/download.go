package client

import (
	"context"
	"time"
)

// downloadIdleTimeout ends a response whose body has stopped arriving.
const downloadIdleTimeout = attemptTimeout + feedPageTimeout

// progressWriter discards its input.
type progressWriter func()

func (onProgress progressWriter) Write(data []byte) (int, error) {
	onProgress()
	return len(data), nil
}

// downloadDocument is sendHTTP, but attemptContext applies only until the body begins. Pages that share
// a slow link would otherwise all time out, and each retry would transfer the same bytes again.
func (c *Client) downloadDocument(ctx, attemptContext context.Context, destination *node, call httpCall, target any) *Error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })()
	expire := func() { cancel(context.DeadlineExceeded) }
	detachAttempt := context.AfterFunc(attemptContext, expire)
	defer detachAttempt()
	idleTimer := time.AfterFunc(downloadIdleTimeout, expire)
	idleTimer.Stop()
	defer idleTimer.Stop()
	call.onProgress = func() {
		detachAttempt()
		idleTimer.Reset(downloadIdleTimeout)
	}
	return c.sendHTTP(ctx, destination, call, target)
}
