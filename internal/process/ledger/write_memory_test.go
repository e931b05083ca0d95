package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestLargeSegmentsWaitForTheMemoryOfEarlierWrites(t *testing.T) {
	archive := NewArchiveAt(blobtest.Open(t, blobtest.NewDirectory(t)))
	makeSegment := func(byteCount uint64) *auditlog.Segment {
		return &auditlog.Segment{Mark: &corepb.ArchiveMark{ByteCount: byteCount, TreeSize: 1}, Epochs: []*corepb.Epoch{{Id: 1}}}
	}
	release, err := archive.reserveWrite(t.Context(), makeSegment(2*maxWritingBytes))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorContains(t, archive.WriteSegment(ctx, makeSegment(maxUnreservedBytes+1), nil), "earlier segments")
	_, err = archive.reserveWrite(ctx, makeSegment(maxUnreservedBytes))
	require.NoError(t, err)

	release()
	require.Error(t, archive.WriteSegment(t.Context(), makeSegment(maxWritingBytes), nil), "the segment lacks its leaf")
	require.True(t, archive.writingBytes.TryAcquire(maxWritingBytes), "a failed write keeps its reservation")
}
