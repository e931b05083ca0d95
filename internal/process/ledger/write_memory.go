package ledger

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/core/auditlog"
)

const (
	// maxWritingBytes bounds the segments that a process writes at a time. Each write has two encoded copies of its segment.
	maxWritingBytes = 64 << 20
	// A segment of up to maxUnreservedBytes waits for no other.
	maxUnreservedBytes = 64 << 10
)

// reserveWrite waits, in order of arrival, until there is memory to write segment.
func (a *Archive) reserveWrite(ctx context.Context, segment *auditlog.Segment) (release func(), err error) {
	byteCount := int64(min(segment.Mark.ByteCount, maxWritingBytes))
	if byteCount <= maxUnreservedBytes {
		return func() {}, nil
	}
	if err := a.writingBytes.Acquire(ctx, byteCount); err != nil {
		return nil, fmt.Errorf("wait for the writes of earlier segments: %w", err)
	}
	return func() { a.writingBytes.Release(byteCount) }, nil
}
