package ledger_test

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
)

func newArchivedPartition(t *testing.T, location blobstore.Config) *testPartition {
	p := newTestPartition(t, location, kvtest.NewStore())
	for range 3 {
		p.runCommands(10)
		p.archiveBacklog(0)
	}
	return p
}

func (p *testPartition) tryWriteSegment(archive *ledger.Archive) error {
	segment, err := p.GetLedger().ReadSegment()
	require.NoError(p, err)
	return archive.WriteSegment(p.Context(), segment, cluster)
}

func (p *testPartition) listSegmentNames() []string {
	names, err := p.blobs.List(p.Context(), "ledger/00000/")
	require.NoError(p, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "-") })
}

func TestEmptyLocationReceivesNothing(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, location blobstore.Config) {
		store := blobtest.Open(t, location)
		unarchived := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
		for _, p := range []*testPartition{unarchived, newArchivedPartition(t, blobtest.NewDirectory(t))} {
			p.runCommands(10)
			require.ErrorIs(t, p.tryWriteSegment(ledger.NewArchiveAt(store)), ledger.ErrNotContinued)
		}
		names, err := store.List(t.Context(), "")
		require.NoError(t, err)
		require.Empty(t, names)
		require.ErrorIs(t, ledger.NewArchiveAt(store).CheckComplete(t.Context(), nil), ledger.ErrEmpty)
	})
}

func TestArchiveOfAnotherHistoryWithEqualNamesIsRefused(t *testing.T) {
	p, other := newArchivedPartition(t, blobtest.NewDirectory(t)), newArchivedPartition(t, blobtest.NewDirectory(t))
	require.Equal(t, p.listSegmentNames(), other.listSegmentNames())
	p.runCommands(10)
	require.ErrorIs(t, p.tryWriteSegment(other.archive), ledger.ErrNotContinued)
}

func TestArchiveWithoutIdentityIsAdoptedByItsContent(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	require.NoError(t, p.blobs.Delete(t.Context(), "ledger/identity"))
	p.archive = ledger.NewArchiveAt(p.blobs)
	p.runCommands(10)
	p.archiveBacklog(0)
	p.requireReplay(0)
	require.NoError(t, p.archive.CheckEnd(t.Context(), ledger.End{Partition: 1}), "another partition may begin")
}

func TestTruncatedArchiveIsNeitherReplayedNorContinued(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, location blobstore.Config) {
		p := newArchivedPartition(t, location)
		require.NoError(t, p.archive.CheckComplete(t.Context(), nil))
		names := p.listSegmentNames()
		require.NoError(t, p.blobs.Delete(t.Context(), names[len(names)-1]))
		require.ErrorIs(t, p.replayArchive(replay.Options{}).Err, ledger.ErrGap)
		require.ErrorIs(t, p.archive.CheckComplete(t.Context(), nil), ledger.ErrIncomplete)
		p.runCommands(10)
		require.ErrorIs(t, p.tryWriteSegment(p.archive), ledger.ErrNotContinued)

		require.NoError(t, p.archive.AcceptGap(t.Context(), 0, p.GetLedger().GetArchiveState().ArchivedIndex))
		p.archiveBacklog(0)
		require.NoError(t, p.archive.CheckComplete(t.Context(), nil))
		require.ErrorIs(t, p.replayArchive(replay.Options{}).Err, ledger.ErrGap)
	})
}

func TestLostLineageDoesNotSelectAnOlderEpoch(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	p.beginEpoch(2)
	for range 2 {
		p.runCommands(10)
		p.archiveBacklog(0)
	}
	require.NoError(t, p.blobs.Delete(t.Context(), "ledger/00000/epochs/0000000000000002"))
	_, err := p.archive.ReadLineage(t.Context(), 0, 0)
	require.ErrorIs(t, err, blobstore.ErrNotFound)
}

func TestForeignFilesDoNoHarm(t *testing.T) {
	location := blobtest.NewDirectory(t)
	p := newArchivedPartition(t, location)
	names, err := p.blobs.List(t.Context(), "ledger/")
	require.NoError(t, err)
	for _, name := range names {
		path := filepath.Join(location.URL, name)
		for _, suffix := range []string{"~", ".bak", " (copy)"} {
			require.NoError(t, os.WriteFile(path+suffix, []byte("foreign"), 0o600))
		}
		for directory := filepath.Dir(path); len(directory) >= len(location.URL); directory = filepath.Dir(directory) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, ".DS_Store"), nil, 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "Thumbs.db"), nil, 0o600))
			require.NoError(t, os.MkdirAll(filepath.Join(directory, "lost+found"), 0))
		}
	}
	_, err = blobstore.AddKey(location.KeyFile)
	require.NoError(t, err)
	objectCount, rewrittenCount, err := p.blobs.RekeyAll(t.Context(), ledger.IsArchiveName, nil)
	require.NoError(t, err)
	require.Equal(t, [2]int{len(names), len(names)}, [2]int{int(objectCount), int(rewrittenCount)})
	require.NoError(t, p.archive.CheckComplete(t.Context(), nil))
	p.archive = ledger.NewArchiveAt(p.blobs)
	p.runCommands(10)
	p.archiveBacklog(0)
	p.requireProofs()
	p.requireReplay(0)
}

// switchingBackend sends the calls numbered in [dropCall, returnCall) to an empty bucket.
type switchingBackend struct {
	blobstore.Backend
	empty                           blobstore.Backend
	callCount, dropCall, returnCall int
}

func (b *switchingBackend) selectBackend() blobstore.Backend {
	if b.callCount++; b.dropCall <= b.callCount && b.callCount < b.returnCall {
		return b.empty
	}
	return b.Backend
}

func (b *switchingBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (*switchingBackend) Close() error { return nil }

func (b *switchingBackend) Write(ctx context.Context, name string, content []byte) error {
	return b.selectBackend().Write(ctx, name, content)
}

func (b *switchingBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return b.selectBackend().ReadRange(ctx, name, offset, length)
}

func (b *switchingBackend) List(ctx context.Context, prefix string, isRecursive bool) ([]string, error) {
	return b.selectBackend().List(ctx, prefix, isRecursive)
}

func TestNoIntervalWithoutTheMountLeavesAGap(t *testing.T) {
	for _, priorSegmentCount := range []int{0, 1} {
		testEveryInterval(t, priorSegmentCount)
	}
}

// testEveryInterval drops the mount during the write that follows priorSegmentCount others.
func testEveryInterval(t *testing.T, priorSegmentCount int) {
	const maxCallCount = 18
	newBucket := func() blobstore.Backend { return blobstore.NewBucketBackend(memblob.OpenBucket(nil)) }
	original := newTestPartition(t, blobtest.NewDirectory(t), kvtest.NewStore())
	for dropCall := 1; dropCall <= maxCallCount; dropCall++ {
		for returnCall := dropCall + 1; returnCall <= maxCallCount+1; returnCall++ {
			p, backend := original.clonePartition(), &switchingBackend{Backend: newBucket(), empty: newBucket()}
			p.archive = ledger.NewArchiveAt(blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) {
				return []blobstore.Key{{}}, nil
			}))
			require.NoError(t, p.archive.Initialize(t.Context(), cluster))
			for range priorSegmentCount {
				p.archiveBacklog(0)
				p.runCommands(3)
			}
			backend.callCount, backend.dropCall, backend.returnCall = 0, dropCall, returnCall
			err := p.tryWriteSegment(p.archive)
			require.Less(t, backend.callCount, maxCallCount)
			if err != nil {
				// What the attempt has left in the empty bucket must not make that an archive.
				backend.callCount, backend.dropCall, backend.returnCall = 0, 0, math.MaxInt
				require.Error(t, p.tryWriteSegment(p.archive))
				continue
			}
			backend.returnCall = 0
			var treeSize uint64
			for entry, err := range p.archive.ReadEntries(t.Context(), 0, 0, ledger.Position{}) {
				require.NoError(t, err)
				treeSize = entry.TreeSize
			}
			require.Equal(t, p.GetTree().GetSize(), treeSize, "calls %d to %d were lost", dropCall, returnCall)
		}
	}
}

func TestPartitionWithoutALedgerNeedsAnAcceptedGap(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	require.NoError(t, p.archive.CheckBegun(t.Context(), 1))
	require.ErrorIs(t, p.archive.CheckBegun(t.Context(), 2), ledger.ErrEmpty)
	require.NoError(t, p.archive.AcceptGap(t.Context(), 1, 0))
	require.NoError(t, p.archive.CheckBegun(t.Context(), 2))
}

func TestAcceptedGapMaySpanEpochs(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	p.beginEpoch(2)
	p.runCommands(10)
	p.archiveBacklog(0)
	for _, name := range p.listSegmentNames() {
		require.NoError(t, p.blobs.Delete(t.Context(), name))
	}
	require.ErrorIs(t, p.archive.CheckComplete(t.Context(), nil), ledger.ErrIncomplete)
	require.NoError(t, p.archive.AcceptGap(t.Context(), 0, p.GetLedger().GetArchiveState().ArchivedIndex))
	p.runCommands(10)
	p.archiveBacklog(0)
	require.NoError(t, p.archive.CheckComplete(t.Context(), nil))
	require.ErrorIs(t, p.replayArchive(replay.Options{}).Err, ledger.ErrGap)
}

func TestLostEndOfAnEarlierEpochIsAGap(t *testing.T) {
	p := newArchivedPartition(t, blobtest.NewDirectory(t))
	names := p.listSegmentNames()
	p.beginEpoch(2)
	p.runCommands(10)
	p.archiveBacklog(0)
	require.NoError(t, p.blobs.Delete(t.Context(), names[len(names)-1]))
	require.ErrorIs(t, p.archive.CheckComplete(t.Context(), nil), ledger.ErrIncomplete)
}
