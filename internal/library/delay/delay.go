// Package delay waits on the system clock. Protocol code uses loop.Loop instead.
package delay

import (
	"context"
	"time"
)

// SleepFor blocks until duration has elapsed or ctx is done. It returns false if ctx is done.
func SleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
