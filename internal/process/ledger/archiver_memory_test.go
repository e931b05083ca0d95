package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

type segmentWriter struct {
	checkpoint.ArchiveClient
	write func(*auditlog.Segment) error
}

func (w segmentWriter) WriteSegment(_ context.Context, segment *auditlog.Segment, _ *config.Cluster) error {
	return w.write(segment)
}

func TestLeadersOfANodeShareABudgetForUnwrittenSegments(t *testing.T) {
	const leaderCount, maxHeldBytes, writeDuration = 160, 64 << 20, 3 * time.Second
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	for p.GetLedger().GetArchiveState().BacklogBytes < checkpoint.SegmentBytes {
		p.runCommands(100)
	}
	expected, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	scheduler := simloop.NewScheduler(1)
	applyLoop := scheduler.NewProcess().NewLoop("apply")
	heldBytes, markCount, writeErr := uint64(0), 0, errors.New("the archive is down")
	archive := &checkpoint.Archive{
		MaxBacklogBytes: math.MaxUint64,
		Client: segmentWriter{write: func(segment *auditlog.Segment) error {
			require.True(t, proto.Equal(expected.Mark, segment.Mark))
			require.Equal(t, expected.Leaves, segment.Leaves)
			heldBytes -= expected.Mark.ByteCount
			return writeErr
		}},
		RunTask: func(_ time.Duration, task func(context.Context)) {
			heldBytes += expected.Mark.ByteCount
			require.LessOrEqual(t, heldBytes, uint64(maxHeldBytes))
			scheduler.Schedule(writeDuration, func() { task(t.Context()) })
		},
	}
	startLeader := func(releasedIndex uint64) (archiver *checkpoint.Archiver) {
		advance := func() { archiver.AdvanceAsLeader(p.Machine) }
		archiver = checkpoint.NewArchiver(checkpoint.ArchiverConfig{
			Archive: archive, Frontier: checkpoint.NewFrontier(1), Cluster: cluster, Loop: applyLoop, Advance: advance,
			CheckRead: func(err error) bool { return err == nil }, Logger: slog.New(slog.DiscardHandler), Propose: func(*corepb.Item) { markCount++ },
		})
		archiver.RecordRelease(session.Position{Epoch: 1, Index: releasedIndex}, core.ArchiveProgress{})
		advance()
		loop.PostEvery(applyLoop, 500*time.Millisecond, advance)
		return archiver
	}
	for range leaderCount {
		startLeader(0) // These have no majority, and are first in the queue.
	}
	var archivers []*checkpoint.Archiver
	for range leaderCount {
		archivers = append(archivers, startLeader(p.index))
	}
	scheduler.RunFor(checkpoint.StallTimeout + time.Second)
	for _, archiver := range archivers {
		require.GreaterOrEqual(t, archiver.GetWriteDuration(), checkpoint.StallTimeout, "a leader that waits for memory must give way too")
	}
	writeErr = nil
	scheduler.RunFor(4 * writeDuration)
	require.Equal(t, leaderCount, markCount)
}
