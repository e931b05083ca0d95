package pointread

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	equalTableCount, equalTableKeyCount = 8, 10_000
	equalFilterBytes                    = equalTableKeyCount * 10 / 8
)

// formatEqualTableKey returns a stored key if index is even.
func formatEqualTableKey(tableIndex, index int) []byte {
	return fmt.Appendf(nil, "%d/%06d", tableIndex, index)
}

// newEqualTablesFixture has disjoint tables of one size, which are loaded with all their parts.
func newEqualTablesFixture(t *testing.T) *fixture {
	f := newFixture(t, vfs.Default, disableCompactions, func(options *pebble.Options) {
		options.Levels[0] = pebble.LevelOptions{BlockSize: 2 << 10, IndexBlockSize: 1 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	})
	for tableIndex := range equalTableCount {
		path := f.directory + "/ingested"
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.options.MakeWriterOptions(0, f.db.TableFormat()))
		for index := range equalTableKeyCount {
			require.NoError(t, writer.Set(formatEqualTableKey(tableIndex, 2*index), []byte("a value of some bytes")))
		}
		require.NoError(t, writer.Close())
		require.NoError(t, f.RunIngestion(func() error { return f.db.Ingest(t.Context(), []string{path}) }))
		f.getAfterLoading(formatEqualTableKey(tableIndex, 0))
	}
	return f
}

func (f *fixture) getEqualTable(tableIndex int) *table {
	return f.view.Load().lowerLevels[0][tableIndex]
}

func (f *fixture) setAllResidencies(parts residency) {
	for _, loaded := range f.listLoadedTables() {
		f.raiseResidency(plannedRaise{loaded, parts})
	}
}

// readEqualTable reads all stored keys of a table, or as many absent ones, and returns the blocks that each took.
func (f *fixture) readEqualTable(tableIndex int, isStored bool) (readsPerKey float64) {
	readCount, offset := f.blockingReadCount.Load(), 1
	if isStored {
		offset = 0
	}
	for index := range equalTableKeyCount {
		if value, isDecided := f.Get(formatEqualTableKey(tableIndex, 2*index+offset)); !isDecided || (value != nil) != isStored {
			f.t.Fatalf("table %d, key %d: value is %q and isDecided %t", tableIndex, 2*index+offset, value, isDecided)
		}
	}
	return float64(f.blockingReadCount.Load()-readCount) / equalTableKeyCount
}

func TestReadsOfEachResidency(t *testing.T) {
	f := newEqualTablesFixture(t)
	for parts, expected := range map[residency]struct{ absent, stored float64 }{
		{filterWhole, true}: {0.01, 1}, {filterFolded, true}: {0.12, 1}, {filterOnDisk, true}: {1.01, 2},
		{filterWhole, false}: {0.02, 2}, {filterFolded, false}: {0.14, 3}, {filterOnDisk, false}: {1.02, 3},
	} {
		f.setAllResidencies(parts)
		require.InDelta(t, expected.absent, f.readEqualTable(0, false), 0.02, "%+v", parts)
		require.InDelta(t, expected.stored, f.readEqualTable(0, true), 0.001, "%+v", parts)
	}
}

func TestDamagedFilterPageRulesOutNoKey(t *testing.T) {
	f := newEqualTablesFixture(t)
	f.setAllResidencies(residency{})
	damaged := f.getEqualTable(0)
	filter := damaged.index.Load().filter
	file, err := os.OpenFile(damaged.file.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, filter.lineCount*filterLineBytes), int64(filter.offset)) // Zeros would rule out every key.
	require.NoError(t, err)
	require.NoError(t, file.Close())
	f.raiseResidency(plannedRaise{damaged, allParts})
	require.InDelta(t, 3, f.readEqualTable(0, true), 0.001)
}

func TestEveryFilterIsFoldedBeforeOneIsDropped(t *testing.T) {
	f := newEqualTablesFixture(t)
	limitBytes := int64(equalTableCount * equalFilterBytes * 6 / 10)
	f.SetLimitBytes(limitBytes)
	for round := range 3 {
		for tableIndex := range equalTableCount {
			if readsPerKey := f.readEqualTable(tableIndex, false); round > 0 {
				require.Less(t, readsPerKey, 0.17)
			}
		}
		raises := f.planResidency()
		require.Empty(t, raises, "an even load exchanges no parts")
		require.LessOrEqual(t, f.residentBytes.Load(), limitBytes)
	}
}

func TestMemoryFollowsTheReads(t *testing.T) {
	f := newEqualTablesFixture(t)
	limitBytes := f.demandBytes.Load() / 5
	f.SetLimitBytes(limitBytes)
	require.Len(t, f.planRequests, 1)
	for _, tableIndex := range []int{1, 5} {
		for range 4 {
			f.readEqualTable(tableIndex, true)
			f.applyWholePlan()
			require.LessOrEqual(t, f.residentBytes.Load(), limitBytes)
		}
		parts := f.getEqualTable(tableIndex).index.Load().residency
		require.True(t, parts.hasIndexBlocks && parts.filter >= filterFolded, "table %d has %+v", tableIndex, parts)
	}
	f.SetLimitBytes(1 << 30)
	for tableIndex := range equalTableCount {
		f.readEqualTable(tableIndex, false)
	}
	f.applyWholePlan()
	require.Equal(t, f.demandBytes.Load(), f.residentBytes.Load())
}

func TestTablesAreLoadedBeforeTheirFirstRead(t *testing.T) {
	f := newFixture(t, vfs.NewMem(), disableCompactions)
	f.ingestChange(makeRowChange(0, "value"))
	f.applyWholePlan()
	_, isDecided := f.Get(formatKey(0))
	require.True(t, isDecided)
}

func TestKeySetReadsNoFile(t *testing.T) {
	f := newEqualTablesFixture(t)
	f.setAllResidencies(residency{})
	set, file := f.CaptureKeys(), &countingFile{File: f.getEqualTable(0).file.kept}
	f.getEqualTable(0).file.kept = file
	require.True(t, set.MayContain(formatEqualTableKey(0, 1)))
	require.Zero(t, file.readCount)
}

// waitCountingFile counts the waits for a device that serves all requested blocks at once.
type waitCountingFile struct {
	vfs.File
	isCached  map[int64]bool
	waitCount int
}

func (f *waitCountingFile) Prefetch(offset, _ int64) error {
	if _, isRequested := f.isCached[offset]; !isRequested {
		f.isCached[offset] = false
	}
	return nil
}

func (f *waitCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.isCached[offset] {
		f.waitCount, f.isCached[offset] = f.waitCount+1, true
		for requested := range f.isCached {
			f.isCached[requested] = true
		}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestBeginReadsWaitsOnceForEachKindOfBlock(t *testing.T) {
	f := newEqualTablesFixture(t)
	var keys [][]byte
	for index := range 40 {
		keys = append(keys, formatEqualTableKey(0, index*499))
	}
	kept := f.getEqualTable(0).file.kept
	for parts, expectedCount := range map[residency]int{allParts: 1, {filter: filterWhole}: 2, {}: 3} {
		f.setAllResidencies(parts)
		file := &waitCountingFile{File: kept, isCached: map[int64]bool{}}
		f.getEqualTable(0).file.kept = file
		searches := f.BeginReads(keys)
		for index := range searches {
			value, isDecided := searches[index].FinishSearch()
			require.True(t, isDecided)
			require.Equal(t, index%2 == 0, value != nil)
		}
		require.Equal(t, expectedCount, file.waitCount, "%+v", parts)
	}
}
