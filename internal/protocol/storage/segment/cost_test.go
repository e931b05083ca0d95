package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// mediumLimits give runs of about a thousand dedup records.
var mediumLimits = Limits{MaxMemtableBytes: 256 << 10, MinFlushBytes: 16 << 10, MaintenanceBytes: 8 << 10, RunBytes: 32 << 10, MinFileBytes: 64 << 10, CacheBytes: 8 << 10}

func newFixtureWithRecords(t *testing.T, recordCount uint64) *fixture {
	f := newFixture(t, 1, mediumLimits)
	f.directory.EnableFiles()
	f.appendDedupRecords(0, recordCount)
	f.writeDurableCheckpoint()
	f.restart(0)
	return f
}

func TestNewIDReadsNeitherFilesNorRows(t *testing.T) {
	f := newFixtureWithRecords(t, 5000)
	require.Nil(t, f.store.Get(makeDedupKey(5000), false))
	require.Zero(t, f.directory.GetStatistics().ReadCount)
	require.Zero(t, f.rows.getCount)
}

func TestOldIDCostsTwoReadsBesidesItsDirectory(t *testing.T) {
	const recordCount = 20_000
	f := newFixtureWithRecords(t, recordCount)
	for position := uint64(0); position < recordCount; position += 97 {
		readCount := f.directory.GetStatistics().ReadCount
		f.checkValue(makeDedupKey(position*7919%recordCount), true)
		require.LessOrEqual(t, f.directory.GetStatistics().ReadCount-readCount, uint64(3))
		require.LessOrEqual(t, f.directory.cache.usedBytes, mediumLimits.CacheBytes)
	}
	require.Zero(t, f.directory.GetStatistics().MemtableBytes)
}

func TestFilterAnswersLateIDs(t *testing.T) {
	const recordCount = 5000
	f := newFixtureWithRecords(t, recordCount)
	for position := range uint64(recordCount) {
		require.Nil(t, f.store.Get(makeKey("d", position, "member:2"), false))
	}
	require.Less(t, f.directory.GetStatistics().ReadCount, uint64(recordCount/50))
}

func TestRecordsThatAreDeletedEarlyAreNeverWritten(t *testing.T) {
	const lagCount = 50
	f := newFixture(t, 1, mediumLimits)
	f.directory.EnableFiles()
	value := bytes.Repeat([]byte{1}, 500)
	for position := uint64(lagCount); position < 5000; position++ {
		f.store.Set(makeKey("Le", position, "i"), value)
		f.store.Set(makeKey("igateway\x00", position, ""), value)
		f.store.DeleteRange(makeKey("Le", position-lagCount, "\x00"), makeKey("Le", position-lagCount+1, "\x00"))
		f.store.Set(makeKey("igateway\x00", position-lagCount, ""), nil)
		if f.store.FinishEntry(); position%(2*lagCount) == 0 {
			f.writeDurableCheckpoint()
		}
		require.Less(t, f.directory.GetStatistics().MemtableBytes, uint64(3*lagCount*len(value)))
	}
	require.Empty(t, f.listFiles())
	require.Zero(t, f.rows.setCount)
}

func TestRecordThatOutlivesTwoCheckpointsLeavesTheTail(t *testing.T) {
	f := newFixture(t, 1, mediumLimits)
	f.directory.EnableFiles()
	for position := range uint64(5) {
		f.setValue(makeKey("igateway\x00", position, ""), []byte("intent"))
		f.writeDurableCheckpoint()
		require.EqualValues(t, position, f.rows.setCount)
		require.Equal(t, 1, bytes.Count(f.markers[0].manifest.Tail, []byte("intent")))
	}
	f.restart(0)
	f.checkAll()
}

func TestExpiredFilesAreRemovedWhole(t *testing.T) {
	const retainedCount, stepCount = 10_000, 1000
	f := newFixtureWithRecords(t, retainedCount)
	for first := uint64(0); first < 3*retainedCount; first += stepCount {
		f.appendDedupRecords(first+retainedCount, first+retainedCount+stepCount)
		f.deleteRange(makeKey("d", first, ""), makeKey("d", first+stepCount, ""))
		f.writeDurableCheckpoint()
		require.LessOrEqual(t, len(f.listFiles()), fileShareOfStream+2)
	}
	require.Zero(t, f.rows.setCount)
	f.checkAll()
}

func TestNoFileIsWrittenUntilFilesAreEnabled(t *testing.T) {
	f := newFixture(t, 1, mediumLimits)
	f.appendDedupRecords(0, 5000)
	f.writeDurableCheckpoint()
	require.Empty(t, f.listFiles())
	requireSameScan(t, f.expected.copies[0], scanModel(f.markers[0].rows), nil, keySpaceEnd, 1<<30)
}

func TestAppendAllocatesAlmostNothing(t *testing.T) {
	f := newFixture(t, 1, Limits{})
	key, value, position := makeDedupKey(0), makeReceipt(0), uint64(0)
	allocationCount := testing.AllocsPerRun(10_000, func() {
		position++
		key[7], key[8] = byte(position>>8), byte(position)^1
		f.store.BeginEntry()
		if f.store.Get(key, false) == nil {
			f.store.Set(key, value)
		}
		f.store.CommitEntry()
	})
	require.Zero(t, allocationCount)
}

func TestTailsOfANodeShareOneBudget(t *testing.T) {
	f := newFixture(t, 1, Limits{MaxMemtableBytes: 64 << 10, NodeMemtableBytes: 256 << 10})
	f.directory.EnableFiles()
	tailBytes := 0
	for range 100 {
		f.resetRows(f.markers[0])
		store := f.directory.NewStore(&f.rows)
		store.Set(makeKey("igateway\x00", 1, ""), make([]byte, 16<<10))
		tailBytes += len(store.BeginCheckpoint().tail)
	}
	require.Positive(t, tailBytes)
	require.Less(t, tailBytes, f.limits.NodeMemtableBytes)
}

func TestLateWritesRarelyUndoTheUncommittedEntries(t *testing.T) {
	const entryCount, uncommittedCount = 400, 16
	limits := mediumLimits
	limits.MaintenanceBytes = 1
	f := newFixture(t, 1, limits)
	f.directory.EnableFiles()
	f.setValue(makeDedupKey(entryCount), makeReceipt(entryCount))
	f.writeDurableCheckpoint()
	undoneEntryCount := 0
	for position := range uint64(entryCount) {
		f.beginEntry()
		f.setValue(makeDedupKey(position), makeReceipt(position))
		if setCount := f.rows.setCount; position >= uncommittedCount {
			if f.commitEntry(); f.rows.setCount > setCount {
				undoneEntryCount += uncommittedCount
			}
		}
	}
	require.Positive(t, undoneEntryCount)
	require.LessOrEqual(t, undoneEntryCount, entryCount/commitsPerUndoneEntry)
	f.checkAll()
}
