package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/internal/replay"
)

const secondLineageName = "ledger/00000/epochs/0000000000000002"

func TestLostLineageOfASingleSegmentIsRefused(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	p.beginEpoch(2)
	p.runCommands(10)
	p.applyMark(p.writeSegment())
	require.NoError(t, p.blobs.Delete(t.Context(), secondLineageName))
	require.ErrorIs(t, p.replayArchive(replay.Options{Partitions: []group.ID{0}}).Err, blobstore.ErrNotFound)
	require.ErrorContains(t, p.archive.CheckComplete(t.Context(), nil), secondLineageName)

	p.runCommands(1)
	p.archiveBacklog(0)
	p.requireCurrentEpoch(2)
	p.requireReplay(0)
}

func TestFailedWriteOfAFirstLineageLeavesThePreviousEpochCurrent(t *testing.T) {
	location := blobtest.NewDirectory(t)
	p := newArchivedPartition(t, location)
	p.beginEpoch(2)
	p.runCommands(10)
	// A directory at the path of the lineage fails its write, after the segment's.
	lineagePath := filepath.Join(location.URL, secondLineageName)
	require.NoError(t, os.Mkdir(lineagePath, 0o700))
	segmentCount := len(p.listSegmentNames())
	require.Error(t, p.tryWriteSegment(p.archive))
	require.NoError(t, os.Remove(lineagePath))
	require.Len(t, p.listSegmentNames(), segmentCount+1)
	p.requireCurrentEpoch(1)

	p.archiveBacklog(0)
	p.requireCurrentEpoch(2)
}

func TestLostLineageOfASingleSegmentOfAnOlderRelease(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	p.beginEpoch(2)
	p.runCommands(10)
	p.applyMark(p.writeSegment())
	require.NoError(t, p.blobs.Delete(t.Context(), "ledger/00000/markers/0000000000000002"))
	p.requireCurrentEpoch(2)

	require.NoError(t, p.blobs.Delete(t.Context(), secondLineageName))
	knownbug.ExpectFailure(t, "lost_lineage_of_older_release", func() error {
		lineage, err := p.archive.ReadLineage(t.Context(), 0, 0)
		if err == nil && lineage.GetEpochID() != 2 {
			return fmt.Errorf("the current epoch is %d, expected 2 or an error", lineage.GetEpochID())
		}
		return nil
	})
}
