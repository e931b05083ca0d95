package osdisk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// DefaultBlockCacheBytes is the default of Options.BlockCacheBytes.
const DefaultBlockCacheBytes = 64 << 20

const (
	defaultMemTableBytes = 16 << 20
	maxMemTableCount     = 3
	maxCompactionCount   = 3
	// A new key is tested against every level, and each false positive costs a block. The two
	// sizes have 0.4% and 1.2% of those. The last level has nine tenths of the keys, and so of the memory.
	upperBloomBitsPerKey, lastBloomBitsPerKey = 14, 10
	// maxOpenTableCount keeps nearly two terabytes open. Further tables are opened for each use.
	maxOpenTableCount = 32 << 10
	// openVerifiedBytes bounds the time of a start. Package storage reads the other tables in the background.
	openVerifiedBytes = 256 << 20
	// compactionSublevels is the depth of level 0 at which its compaction starts. Twice the depth rewrites
	// a quarter fewer rows. A scan then seeks in more tables, but a point read only tests their filters (journal/row-table.md).
	compactionSublevels = 18
)

// getOpenTableLimit applies to Pebble and to the pointread.Reader, so that
// together they take at most a quarter of the process's file descriptors.
func getOpenTableLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Fails only for an unknown resource.
	return int(min(limit.Cur/8, maxOpenTableCount))
}

func newPebbleOptions(settings Options, fileSystem vfs.FS, faults *faultReporter, pacer *compactionPacer) *pebble.Options {
	memTableBytes := cmp.Or(settings.MemTableBytes, defaultMemTableBytes)
	options := &pebble.Options{
		FS:                 newEngineFileSystem(fileSystem, faults, pacer),
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges its memtables, and one that it recycles, to the block cache.
		CacheSize:                   cmp.Or(settings.BlockCacheBytes, DefaultBlockCacheBytes) + (maxMemTableCount+1)*int64(memTableBytes),
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTableCount,
		L0CompactionThreshold:       2 * compactionSublevels,
		L0StopWritesThreshold:       5 * compactionSublevels,
		LBaseMaxBytes:               256 << 20,
		MaxOpenFiles:                getOpenTableLimit(),
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
		Logger:                      faults,
		EventListener: &pebble.EventListener{
			BackgroundError: faults.reportBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { faults.reportFault(info.Details) },
		},
	}
	options.TargetFileSizes[0] = 4 << 20
	options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 8<<10, 4<<10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(upperBloomBitsPerKey) // The following levels inherit it.
	options.Levels[len(options.Levels)-1].FilterPolicy = bloom.FilterPolicy(lastBloomBitsPerKey)
	// Row blocks cost a third less CPU to write and to compact. See checkTableVersion.
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	// Tables of level 0 are short-lived, so compressing them saves little disk space.
	compression := pebble.DBCompressionFastest
	compression.Levels[0] = pebble.DBCompressionNone.Levels[0]
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	// A second compaction would mostly rewrite level 0 into itself, so it starts only for a large backlog.
	options.Experimental.L0CompactionConcurrency, options.Experimental.CompactionDebtConcurrency = 3*compactionSublevels, 16<<30
	options.Experimental.CompactionGarbageFractionForMaxConcurrency = func() float64 { return 0 }
	splitCompactionsAtSpanEnds(options)
	// Without Pebble's log, a table that is queued behind a memtable would not be durable.
	// The pointread.Reader would not see it either, and would return stale values.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Value separation stays off. Rows are too small to gain from it (journal/storage-lifetimes.md),
	// and Pebble 2.1 panics on a missing or damaged blob file, also on its own
	// goroutines. Turn it on for large rows once that is an error (journal/storage-layout.md).
	options.EnsureDefaults()
	return options
}

// openVerified opens Pebble and checks every block of its newest tables, including
// the filter blocks and overwritten rows that a scan would not read.
func openVerified(directory string, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	if err := verifyTables(db, directory, options); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

func verifyTables(db *pebble.DB, directory string, options *pebble.Options) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	var totalBytes uint64
	for _, tables := range levels {
		for _, table := range tables {
			if totalBytes += table.Size; totalBytes > openVerifiedBytes {
				return workers.Wait()
			}
			name := table.BackingSSTNum.String() + ".sst"
			workers.Go(func() error {
				// Open has checked that the file exists, so only a compaction can have removed it.
				if err := verifyTable(filepath.Join(directory, name), options); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("table %s: %w", name, err)
				}
				return nil
			})
		}
	}
	return workers.Wait()
}

func verifyTable(path string, options *pebble.Options) (err error) {
	defer convertPanic(&err)
	table, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(table)
	if err != nil {
		return errors.Join(err, table.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(verifyBlocks(reader, table), reader.Close())
}
