package blobstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/library/linkfile"
)

const (
	// A call fails after defaultCallTimeout without progress, plus the time of its content at minBytesPerSecond.
	defaultCallTimeout = 15 * time.Second
	minBytesPerSecond  = 64 << 10
	// maxCallCount bounds a Store's calls in flight, including those blocked in the kernel after their timeout.
	maxCallCount = 512
)

// ErrTimeout means that the storage did not answer.
var ErrTimeout = errors.New("the storage did not answer")

// callLimits bounds the calls of a Store and of those pinned from it.
type callLimits struct {
	timeout   time.Duration
	semaphore chan struct{}
	// linkFiles is Config.LinkFiles.
	linkFiles [2]string
}

// emulateLink delays a call by linkFiles[0] before it starts, and by linkFiles[1] after it has ended.
func (l *callLimits) emulateLink(ctx context.Context, index int) error {
	if l.linkFiles[index] == "" {
		return nil
	}
	return linkfile.WaitForDelivery(ctx, l.linkFiles[index])
}

type timeoutExtensionKey struct{}

// extendTimeout records progress of the call that ctx belongs to, and grants time to transfer byteCount.
func extendTimeout(ctx context.Context, byteCount int) {
	if extend, isLimited := ctx.Value(timeoutExtensionKey{}).(func(int)); isLimited {
		extend(byteCount)
	}
}

// runCall returns at the timeout even if call does not, as on a hung network mount. Nil limits run call directly.
func runCall[T any](ctx context.Context, limits *callLimits, call func(context.Context) (T, error)) (T, error) {
	if limits == nil {
		return call(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(limits.timeout, func() { cancel(fmt.Errorf("%w within %s", ErrTimeout, limits.timeout)) })
	defer timer.Stop()
	ctx = context.WithValue(ctx, timeoutExtensionKey{}, func(byteCount int) {
		timer.Reset(limits.timeout + time.Duration(byteCount/minBytesPerSecond)*time.Second)
	})
	var zero, value T
	select {
	case limits.semaphore <- struct{}{}:
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
	done := make(chan error, 1)
	go func() {
		err := limits.emulateLink(ctx, 0)
		if err == nil {
			value, err = call(ctx)
			err = cmp.Or(limits.emulateLink(ctx, 1), err)
		}
		<-limits.semaphore
		done <- err
	}()
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return value, err
		}
	case <-ctx.Done():
	}
	return zero, context.Cause(ctx)
}

func runAction(ctx context.Context, limits *callLimits, action func(context.Context) error) error {
	_, err := runCall(ctx, limits, func(ctx context.Context) (struct{}, error) { return struct{}{}, action(ctx) })
	return err
}
