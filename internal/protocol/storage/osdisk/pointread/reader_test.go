package pointread

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const keyCount = 300

// fixture is a database with blocks, tables and levels of a few rows each, and the values that it must return.
type fixture struct {
	*Reader
	t        *testing.T
	expected map[string][]byte
}

// change deletes the keys with an index in [deletedStart, deletedEnd), and then writes rows. A nil value deletes.
type change struct {
	deletedStart, deletedEnd int
	rows                     map[int][]byte
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "k%04d%s", 3*index, "suffix"[:index%7]) }

func newFixture(t *testing.T, fileSystem vfs.FS, modifiers ...func(*pebble.Options)) *fixture {
	reader := NewReader(fileSystem, t.TempDir(), 1<<30)
	options := &pebble.Options{
		FS: fileSystem, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, LBaseMaxBytes: 2 << 10,
		L0CompactionThreshold: 12, L0StopWritesThreshold: 1000, Logger: pebble.DefaultLogger,
		EventListener: &pebble.EventListener{TableDeleted: reader.ForgetTable},
	}
	options.TargetFileSizes[0] = 1 << 10
	options.Levels[0] = pebble.LevelOptions{BlockSize: 128, IndexBlockSize: 128, FilterPolicy: bloom.FilterPolicy(2)}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	for _, modifyOptions := range modifiers {
		modifyOptions(options)
	}
	options.EnsureDefaults()
	db, err := pebble.Open(reader.directory, options)
	require.NoError(t, err)
	reader.attachDatabase(db, options)
	t.Cleanup(func() {
		reader.Close()
		assert.Zero(t, reader.residentBytes.Load()|reader.demandBytes.Load()|reader.files.openCount.Load())
		require.NoError(t, db.Close())
	})
	return &fixture{Reader: reader, t: t, expected: map[string][]byte{}}
}

// recordChange updates f.expected, and visits the writes of c in the order that a table requires.
func (f *fixture) recordChange(c change, deleteRange, writeRow func(first, second []byte) error) {
	if start, end := formatKey(c.deletedStart), formatKey(c.deletedEnd); c.deletedStart < c.deletedEnd {
		require.NoError(f.t, deleteRange(start, end))
		maps.DeleteFunc(f.expected, func(key string, _ []byte) bool { return key >= string(start) && key < string(end) })
	}
	for index := range keyCount {
		if value, isWritten := c.rows[index]; isWritten {
			require.NoError(f.t, writeRow(formatKey(index), value))
			f.expected[string(formatKey(index))] = value
		}
	}
}

func (f *fixture) commitChange(c change) {
	batch := f.db.NewBatch()
	var keys WrittenKeys
	f.recordChange(c, func(start, end []byte) error {
		keys.AddRange(start, end)
		return batch.DeleteRange(start, end, nil)
	}, func(key, value []byte) error {
		if keys.AddKey(key); value == nil {
			return batch.Delete(key, nil)
		}
		return batch.Set(key, value, nil)
	})
	require.NoError(f.t, f.RunWrite(&keys, func() error { return batch.Commit(pebble.NoSync) }))
}

func (f *fixture) ingestChange(c change) {
	path := filepath.Join(f.directory, "ingested")
	file, err := f.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	writerOptions := f.options.MakeWriterOptions(0, f.db.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	f.recordChange(c, writer.DeleteRange, func(key, value []byte) error {
		if value == nil {
			return writer.Delete(key)
		}
		return writer.Set(key, value)
	})
	require.NoError(f.t, writer.Close())
	require.NoError(f.t, f.RunIngestion(func() error { return f.db.Ingest(f.t.Context(), []string{path}) }))
}

// getAfterLoading does the worker's work itself, until Get requests no more.
func (f *fixture) getAfterLoading(key []byte) (value []byte, isDecided bool) {
	for range 100 {
		if value, isDecided = f.Get(key); !f.serveRequests() {
			break
		}
	}
	return value, isDecided
}

// serveRequests reports whether the worker would have had work.
func (f *fixture) serveRequests() bool {
	select {
	case <-f.listRequests:
		f.publishTables(nil)
	case requested := <-f.loadRequests:
		f.loadTable(requested)
	default:
		return false
	}
	return true
}

// applyWholePlan is applyPlan without its timeout.
func (f *fixture) applyWholePlan() {
	if len(f.planRequests) > 0 {
		<-f.planRequests
	}
	f.applyPlan(time.Now().Add(time.Hour))
}

// shuffleResidency gives each loaded table a random residency.
func (f *fixture) shuffleResidency(random *rand.Rand) {
	for _, loaded := range f.listLoadedTables() {
		f.raiseResidency(plannedRaise{loaded, residency{filterResidency(random.IntN(3)), random.IntN(2) == 0}})
	}
}

func (f *fixture) requireValue(index int, expected string) {
	value, isDecided := f.getAfterLoading(formatKey(index))
	require.True(f.t, isDecided)
	require.Equal(f.t, expected, string(value))
}

func (f *fixture) requireUndecided(index int) {
	_, isDecided := f.getAfterLoading(formatKey(index))
	require.False(f.t, isDecided)
}

func makeRowChange(index int, value string) change {
	return change{rows: map[int][]byte{index: []byte(value)}}
}

func generateChange(random *rand.Rand) change {
	c, start, width := change{rows: map[int][]byte{}}, random.IntN(keyCount), 1+random.IntN(keyCount/2)
	if random.IntN(5) == 0 {
		c.deletedStart = random.IntN(keyCount)
		c.deletedEnd = c.deletedStart + 1 + random.IntN(20)
	}
	for range 1 + random.IntN(40) {
		var value []byte
		if random.IntN(4) > 0 {
			value = bytes.Repeat(strconv.AppendUint(nil, random.Uint64(), 36), 1+random.IntN(8))
		}
		c.rows[min(start+random.IntN(width), keyCount-1)] = value
	}
	return c
}

func TestDecidedValuesMatchModel(t *testing.T) {
	seed := rand.Uint64()
	random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, vfs.NewMem())
	// A snapshot makes compactions keep several records of a key in one table.
	snapshot := f.db.NewSnapshot()
	defer func() { require.NoError(t, snapshot.Close()) }()
	const stepCount = 600
	decidedCount := 0
	var keys [][]byte
	for index := range 2 * keyCount {
		keys = append(keys, append(formatKey(index/2), "-absent"[:7*(index%2)]...))
	}
	for step := range stepCount {
		switch choice := random.IntN(20); {
		case choice < 10:
			f.ingestChange(generateChange(random))
		case choice < 15:
			f.commitChange(generateChange(random))
		case choice < 19:
			require.NoError(t, f.RunFlush(f.db.Flush))
		default:
			require.NoError(t, snapshot.Close())
			snapshot = f.db.NewSnapshot()
		}
		if step%10 == 0 {
			f.shuffleResidency(random)
		}
		searches := f.BeginReads(keys)
		for index, key := range keys {
			checkValue := func(value []byte, isDecided bool) {
				if !isDecided {
					return
				}
				if decidedCount++; !bytes.Equal(value, f.expected[string(key)]) {
					t.Fatalf("seed %d, step %d: %s is %q, expected %q", seed, step, key, value, f.expected[string(key)])
				}
			}
			checkValue(f.getAfterLoading(key))
			checkValue(searches[index].FinishSearch())
		}
	}
	require.Greater(t, decidedCount, stepCount*keyCount)
}

func TestConcurrentReadsSeeEveryFinishedWrite(t *testing.T) {
	f := newFixture(t, vfs.Default)
	f.Start(f.db, f.options)
	const lastVersion = 200
	var finishedVersion atomic.Int64
	var readers sync.WaitGroup
	defer readers.Wait()
	defer finishedVersion.Store(lastVersion)
	for range 2 {
		readers.Go(func() {
			for expected := int64(0); expected < lastVersion; expected = finishedVersion.Load() {
				value, isDecided := f.Get(formatKey(0))
				if version, _ := strconv.ParseInt(string(value), 10, 64); isDecided && version < expected {
					t.Errorf("read version %d, expected at least %d", version, expected)
					return
				}
			}
		})
	}
	for version := 1; version <= lastVersion; version++ {
		[]func(change){f.ingestChange, f.commitChange}[rand.IntN(2)](makeRowChange(0, strconv.Itoa(version)))
		if finishedVersion.Store(int64(version)); version%3 == 0 {
			require.NoError(t, f.RunFlush(f.db.Flush))
		}
	}
}

func TestWriteLeavesOnlyItsOwnKeysUndecided(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.ingestChange(makeRowChange(1, "old"))
	require.NoError(t, f.RunIngestion(func() error {
		f.requireValue(1, "old")
		return nil
	}))
	f.commitChange(change{rows: map[int][]byte{0: []byte("first"), 9: []byte("last")}, deletedStart: 4, deletedEnd: 6})
	f.requireValue(1, "old")
	f.requireValue(7, "")
	for _, index := range []int{0, 4, 5, 9} {
		f.requireUndecided(index)
	}
}

func TestWriteThatOverlapsAFlushStaysUnflushed(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.ingestChange(makeRowChange(0, "old"))
	var keys WrittenKeys
	keys.AddKey(formatKey(0))
	require.NoError(t, f.RunWrite(&keys, func() error {
		return errors.Join(f.RunFlush(f.db.Flush), f.db.Set(formatKey(0), []byte("new"), pebble.NoSync))
	}))
	f.requireUndecided(0)
	require.NoError(t, f.RunFlush(f.db.Flush))
	f.requireValue(0, "new")
	require.Empty(t, f.view.Load().unflushed)
}

func TestTableMayBeginAtEndOfRangeDeletion(t *testing.T) {
	f := newFixture(t, vfs.NewMem(), disableCompactions)
	f.ingestChange(change{deletedStart: 0, deletedEnd: 1})
	f.ingestChange(makeRowChange(1, "value"))
	f.requireValue(1, "value")
}

func TestKeysBetweenTheRangeDeletionsOfATableAreDecided(t *testing.T) {
	f := newFixture(t, vfs.NewMem(), disableCompactions, func(options *pebble.Options) { options.FlushSplitBytes = 1 << 30 })
	f.ingestChange(change{rows: map[int][]byte{1: []byte("first"), 50: []byte("kept"), 101: []byte("last")}})
	f.commitChange(change{deletedStart: 0, deletedEnd: 2})
	f.commitChange(change{deletedStart: 100, deletedEnd: 102})
	require.NoError(t, f.RunFlush(f.db.Flush))
	f.requireValue(50, "kept")
	f.requireUndecided(1)
	f.requireUndecided(101)
}

func disableCompactions(options *pebble.Options) { options.DisableAutomaticCompactions = true }

func TestWriteDuringFlushStaysUnflushed(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.commitChange(makeRowChange(0, "flushed"))
	require.NoError(t, f.RunFlush(func() error {
		defer f.commitChange(makeRowChange(1, "unflushed"))
		return f.db.Flush()
	}))
	f.requireValue(0, "flushed")
	f.requireUndecided(1)
}

func TestMergedRangesContainExactlyTheirKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var generation keyGeneration
		var isDeleted [256]bool
		for range 6 {
			var keys WrittenKeys
			first := random.IntN(200)
			last := first + random.IntN(56)
			keys.AddRange([]byte{byte(first)}, []byte{byte(last)})
			generation.addKeys(&keys)
			for key := first; key <= last; key++ {
				isDeleted[key] = true
			}
		}
		for key, expected := range isDeleted {
			require.Equal(t, expected, generation.getRanges().containsKey([]byte{byte(key)}))
		}
	}
}

func TestColumnarTableIsUndecided(t *testing.T) {
	f := newFixture(t, vfs.NewMem(), func(options *pebble.Options) {
		options.Experimental.EnableColumnarBlocks = func() bool { return true }
	})
	f.ingestChange(makeRowChange(0, "value"))
	f.requireUndecided(0)
}

func TestTablePastTheMemoryLimitIsNotLoaded(t *testing.T) {
	f := newFixture(t, vfs.NewMem())
	f.SetLimitBytes(1)
	f.ingestChange(makeRowChange(0, "first"))
	f.ingestChange(makeRowChange(1, "second"))
	f.requireValue(0, "first")
	f.requireUndecided(1)
	f.SetLimitBytes(1 << 30)
	f.requireValue(1, "second")
}

func TestTablesPastTheDescriptorLimitAreRead(t *testing.T) {
	const tableCount, maxOpenCount = 10, 2
	f := newFixture(t, vfs.Default, disableCompactions)
	f.files.maxOpenCount = maxOpenCount
	for index := range tableCount {
		f.ingestChange(makeRowChange(index, "value"))
	}
	for index := range 2 * tableCount {
		f.requireValue(index%tableCount, "value")
	}
	require.EqualValues(t, maxOpenCount, f.files.openCount.Load())
}

func TestSearchOutlivesTheDeletionOfItsTable(t *testing.T) {
	f := newFixture(t, vfs.Default, disableCompactions)
	f.ingestChange(makeRowChange(0, "old"))
	f.ingestChange(makeRowChange(0, "new"))
	f.requireValue(0, "new")
	searches := f.BeginReads([][]byte{formatKey(0)})
	require.NoError(t, f.db.Compact(t.Context(), formatKey(0), formatKey(1), false))
	f.publishTables(nil)
	value, isDecided := searches[0].FinishSearch()
	require.True(t, !isDecided || string(value) == "new", "the value is %q", value)
	f.requireValue(0, "new")
	require.EqualValues(t, 1, f.files.openCount.Load())
}

func TestDamagedTableGivesNoWrongValue(t *testing.T) {
	f := newFixture(t, vfs.Default, disableCompactions)
	f.ingestChange(change{rows: map[int][]byte{0: []byte("old"), 1: []byte("deleted")}})
	f.ingestChange(change{deletedStart: 1, deletedEnd: 2, rows: map[int][]byte{0: []byte("new")}})
	f.requireValue(0, "new")
	damaged := f.view.Load().levelZero.findTables(formatKey(0))[0]
	path := damaged.file.path
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	// Pebble reads its own file in the background, so the Reader gets a damaged copy.
	f.directory = t.TempDir()
	for offset := range original {
		content := bytes.Clone(original)
		content[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, filepath.Base(path)), content, 0o600))
		f.dropTable(f.tablesByNumber[damaged.number])
		f.publishTables(nil)
		for index := range 2 {
			if value, isDecided := f.getAfterLoading(formatKey(index)); isDecided {
				require.Equal(t, f.expected[string(formatKey(index))], value, "offset %d", offset)
			}
		}
	}
}
