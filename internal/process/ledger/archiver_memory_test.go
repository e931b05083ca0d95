package ledger_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestLeadersOfANodeShareABudgetForUnwrittenSegments(t *testing.T) {
	const leaderCount, maxHeldBytes = 160, 128 << 20
	p := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	for p.GetLedger().GetArchiveState().BacklogBytes < checkpoint.SegmentBytes {
		p.runCommands(100)
	}
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(t, err)
	var heldBytes uint64
	silentArchive := &checkpoint.Archive{
		MaxBacklogBytes: math.MaxUint64,
		RunTask:         func(time.Duration, func(context.Context)) { heldBytes += segment.Mark.ByteCount },
	}
	applyLoop := simloop.NewScheduler(1).NewProcess().NewLoop("apply")
	for range leaderCount {
		archiver := checkpoint.NewArchiver(checkpoint.ArchiverConfig{
			Archive: silentArchive, Frontier: checkpoint.NewFrontier(1), Cluster: cluster, Loop: applyLoop,
			CheckRead: func(err error) bool { return err == nil }, Logger: slog.New(slog.DiscardHandler),
		})
		archiver.RecordRelease(session.Position{Epoch: 1, Index: p.index}, core.ArchiveProgress{})
		archiver.AdvanceAsLeader(p.Machine)
	}
	require.Positive(t, heldBytes)
	knownbug.ExpectFailure(t, "segments_wait_in_memory", func() error {
		if heldBytes > maxHeldBytes {
			return fmt.Errorf("%d leaders hold %d bytes of segments, expected at most %d", leaderCount, heldBytes, maxHeldBytes)
		}
		return nil
	})
}
