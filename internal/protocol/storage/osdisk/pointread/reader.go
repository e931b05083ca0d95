// Package pointread reads single keys directly from the tables of a Pebble database.
//
// Pebble's Get opens an iterator on a table of each level and sublevel before it tests that table's filter, and
// allocates each block for its cache. A Reader keeps the filters and indexes in memory, within a budget, and reads one block into
// a reused buffer (journal/point-reads.md).
//
// A Reader decides only the common case, and reports no error. The caller asks Pebble if a write is in progress,
// or if the key may be in a memtable, under a range deletion, or in a table that is not loaded or is damaged.
package pointread

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// maxUnflushedRanges bounds the comparisons of a read. More ranges are replaced by one that contains them.
const maxUnflushedRanges = 64

// Reader is safe for concurrent use. Every write of its database must be made through RunWrite.
type Reader struct {
	directory  string
	limitBytes int64
	db         *pebble.DB
	options    *pebble.Options

	// view is nil, or includes every write that has begun. It is stored under mutex.
	view atomic.Pointer[view]
	// lastView is nil, or the last view that was built. hasDeletedTable means that it may list a closed table.
	lastView        atomic.Pointer[view]
	hasDeletedTable atomic.Bool
	// requests asks the worker for a view, and to load the table if that is not nil.
	requests chan *table
	closed   chan struct{}
	worker   sync.WaitGroup

	// mutex guards the fields below. It is never held during a call of Pebble, which calls ForgetTable.
	mutex sync.Mutex
	// epoch counts the invalidations of view.
	epoch       uint64
	writerCount int
	// unflushedWrites contain every key in a memtable, except those of writes in progress.
	unflushedWrites []unflushedWrite
	tablesByNumber  map[uint64]*table
	loadedCount     int
	loadedBytes     int64
}

type unflushedWrite struct {
	keys     KeyRange
	endEpoch uint64
}

// NewReader returns a Reader that loads no further table while its filters and indexes take limitBytes,
// or while it has Options.MaxOpenFiles tables. It decides nothing before Start.
func NewReader(directory string, limitBytes int64) *Reader {
	return &Reader{
		directory: directory, limitBytes: limitBytes, tablesByNumber: map[uint64]*table{},
		requests: make(chan *table, 1), closed: make(chan struct{}),
	}
}

// Start starts the goroutine that builds views and loads tables, so that no read waits for either.
func (r *Reader) Start(db *pebble.DB, options *pebble.Options) {
	r.db, r.options = db, options
	r.worker.Go(func() {
		for {
			select {
			case <-r.closed:
				return
			case requested := <-r.requests:
				r.buildView()
				r.loadTable(requested)
			}
		}
	})
}

// Close must precede that of the database.
func (r *Reader) Close() {
	close(r.closed)
	r.worker.Wait()
	r.invalidateView(func() {
		for number := range r.tablesByNumber {
			r.dropTable(number)
		}
	})
}

// Get returns a copy of the value of key, or nil if it has none. If isDecided is false, the caller must ask Pebble.
func (r *Reader) Get(key []byte) (value []byte, isDecided bool) {
	var unloaded *table
	if current := r.view.Load(); current != nil {
		if value, isDecided, unloaded = current.findValue(key); unloaded == nil {
			return value, isDecided
		}
	}
	r.requestWork(unloaded)
	return nil, false
}

// requestWork takes an element of requests, and drops it if another waits.
func (r *Reader) requestWork(unloaded *table) {
	select {
	case r.requests <- unloaded:
	default:
	}
}

// RunWrite runs write, which adds only keys of memTableKeys to a memtable. An ingestion adds none.
func (r *Reader) RunWrite(memTableKeys KeyRange, write func() error) error {
	r.invalidateView(func() { r.writerCount++ })
	defer r.invalidateView(func() {
		if r.writerCount--; memTableKeys.isEmpty() {
			return
		}
		if len(r.unflushedWrites) == maxUnflushedRanges {
			for _, earlier := range r.unflushedWrites {
				memTableKeys.AddKeys(earlier.keys.first, earlier.keys.last)
			}
			r.unflushedWrites = nil
		}
		r.unflushedWrites = append(r.unflushedWrites, unflushedWrite{memTableKeys, r.epoch})
	})
	return write()
}

// RunFlush runs flush, which moves the keys of all earlier writes from the memtables to tables.
func (r *Reader) RunFlush(flush func() error) error {
	startEpoch := r.getEpoch()
	if err := flush(); err != nil {
		return err
	}
	isFlushed := func(write unflushedWrite) bool { return write.endEpoch <= startEpoch }
	r.invalidateView(func() { r.unflushedWrites = slices.DeleteFunc(r.unflushedWrites, isFlushed) })
	return nil
}

// ForgetTable closes a table that Pebble has deleted. It must be the database's EventListener.TableDeleted.
func (r *Reader) ForgetTable(info pebble.TableDeleteInfo) {
	r.invalidateView(func() { r.dropTable(uint64(info.FileNum)) })
}

func (r *Reader) dropTable(number uint64) {
	if dropped := r.tablesByNumber[number]; dropped != nil {
		delete(r.tablesByNumber, number)
		r.hasDeletedTable.Store(true)
		if index := dropped.index.Load(); index != nil {
			r.releaseIndex(index)
		}
	}
}

func (r *Reader) releaseIndex(index *tableIndex) {
	r.loadedCount--
	r.loadedBytes -= index.sizeBytes
	index.closeFile()
}

// unloadLargestFilter makes room for many tables whose filters stay in their files, as that table's does after its next load.
func (r *Reader) unloadLargestFilter() {
	var largest *table
	maxBytes := filterPageBytes
	for _, candidate := range r.tablesByNumber {
		if index := candidate.index.Load(); index != nil && len(index.filter.lines) > maxBytes {
			largest, maxBytes = candidate, len(index.filter.lines)
		}
	}
	if largest != nil {
		r.releaseIndex(largest.index.Swap(nil))
	}
}

// invalidateView begins an epoch without a view, and runs update under the mutex.
func (r *Reader) invalidateView(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.epoch++
	r.view.Store(nil)
	update()
}

func (r *Reader) getEpoch() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.epoch
}

// buildView does nothing if a write overlaps it, or if a flush ends or a table is deleted meanwhile.
func (r *Reader) buildView() {
	if r.view.Load() != nil {
		return
	}
	r.mutex.Lock()
	startEpoch, writerCount := r.epoch, r.writerCount
	r.mutex.Unlock()
	if writerCount > 0 {
		return
	}
	if levels, err := r.db.SSTables(); err == nil {
		r.storeView(levels, startEpoch)
	}
}

// storeView ignores levels, which were listed after startEpoch began, if that epoch has ended.
func (r *Reader) storeView(levels [][]pebble.SSTableInfo, startEpoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.epoch != startEpoch {
		return
	}
	built := &view{epoch: r.epoch, unflushedWrites: slices.Clone(r.unflushedWrites)}
	for level, infos := range levels {
		tables := make([]*table, len(infos))
		for index := range infos {
			number := uint64(infos[index].BackingSSTNum)
			if infos[index].Virtual {
				return // It has only part of its file's keys. Quorate's options create none.
			}
			if r.tablesByNumber[number] == nil {
				r.tablesByNumber[number] = newTable(&infos[index], level == len(levels)-1)
			}
			tables[index] = r.tablesByNumber[number]
		}
		if level == 0 {
			built.levelZero = newOverlapIndex(tables)
		} else if len(tables) > 0 {
			built.lowerLevels = append(built.lowerLevels, tables)
		}
	}
	r.view.Store(built)
	r.lastView.Store(built)
	r.hasDeletedTable.Store(false)
}

func (r *Reader) loadTable(requested *table) {
	if requested == nil || requested.index.Load() != nil {
		return
	}
	r.mutex.Lock()
	if r.loadedBytes >= r.limitBytes {
		r.unloadLargestFilter()
	}
	isFull := r.loadedBytes >= r.limitBytes || r.loadedCount >= r.options.MaxOpenFiles
	// An eighth of the budget remains for paged tables, and another for the upper levels, which every read tests.
	maxResidentBytes := r.limitBytes - r.limitBytes/8 - r.loadedBytes
	r.mutex.Unlock()
	if isFull {
		return
	}
	if requested.isInLastLevel {
		maxResidentBytes -= r.limitBytes / 8
	}
	index, err := loadTableIndex(filepath.Join(r.directory, requested.name), r.options, maxResidentBytes)
	if err != nil {
		index = &tableIndex{} // Pebble reads this table, and reports any damage.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tablesByNumber[requested.number] != requested {
		index.closeFile()
		return
	}
	r.loadedCount++
	r.loadedBytes += index.sizeBytes
	requested.index.Store(index)
}
