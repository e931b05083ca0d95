package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
)

func TestCommandsAfterAnAcceptedGapKeepTheirProofs(t *testing.T) {
	for _, lostCount := range []int{1, 2, 101, 700} {
		p := newArchivedPartition(t, blobtest.NewDirectory(t))
		p.runCommands(lostCount)
		p.archiveBacklog(0)
		for _, name := range p.listSegmentNames() {
			require.NoError(t, p.blobs.Delete(t.Context(), name))
		}
		require.NoError(t, p.archive.AcceptGap(t.Context(), 0, p.GetLedger().GetArchiveState().ArchivedIndex))
		lastLostLeaf := p.GetTree().GetSize() - 1
		if p.receipts = nil; lostCount%2 == 0 {
			p.beginEpoch(2)
		}
		for _, commandCount := range []int{1, 1, 5, 300, 40} {
			p.runCommands(commandCount)
			p.archiveBacklog(0)
		}
		p.requireProofs()
		_, err := p.proveLeaf(lastLostLeaf, p.GetTree().GetSize())
		require.ErrorIs(t, err, ledger.ErrGap)
	}
}

func TestSegmentWithATruncatedFeedIsNeitherReplayedNorContinued(t *testing.T) {
	location := blobtest.NewDirectory(t)
	p := newArchivedPartition(t, location)
	p.applyEntry(group.Entry{Data: wire.Marshal(&corepb.Entry{Version: version.Second})})
	p.applyFeedAction(wire.EffectAction_EFFECT_ACTION_ENABLE_FEED)
	p.runCommands(10)
	p.archiveBacklog(0)
	names := p.listSegmentNames()
	path := filepath.Join(location.URL, names[len(names)-1])
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	t.Run("replay", func(t *testing.T) {
		require.ErrorIs(t, p.replayArchive(replay.Options{}).Err, blobstore.ErrDamaged)
	})
	p.runCommands(1)
	require.ErrorIs(t, p.tryWriteSegment(p.archive), ledger.ErrNotContinued)
}
