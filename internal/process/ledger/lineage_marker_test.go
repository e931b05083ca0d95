package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/process/replay"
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
	segmentName := slices.Max(p.listSegmentNames())
	p.downgradeSegment(segmentName)
	p.requireCurrentEpoch(2)

	require.NoError(t, p.blobs.Delete(t.Context(), secondLineageName))
	_, err := p.archive.ReadLineage(t.Context(), 0, 0)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
	require.ErrorContains(t, err, "move ledger/00000/0000000000000002/ out of the archive")
	require.NoError(t, p.blobs.Delete(t.Context(), segmentName))
	p.requireCurrentEpoch(1)
}

// downgradeSegment rewrites a segment's header as an older release writes it.
func (p *testPartition) downgradeSegment(name string) {
	object, err := p.blobs.LoadObject(p.Context(), name)
	require.NoError(p, err)
	var blocks [][]byte
	for block, err := object.ReadBlock(p.Context(), 0); err == nil; block, err = object.ReadBlock(p.Context(), len(blocks)) {
		blocks = append(blocks, block)
	}
	header := &ledgerpb.SegmentHeader{}
	require.NoError(p, header.UnmarshalVT(blocks[0]))
	header.WriterUsesMarkers = false
	blocks[0] = wire.Marshal(header)
	require.NoError(p, p.blobs.Write(p.Context(), name, blocks...))
}
