// Package pointread reads single keys directly from the tables of a Pebble database.
//
// Pebble's Get opens an iterator on a table of each level and sublevel before it tests that table's filter, reads a filter
// only as a whole, and allocates each block for its cache. A Reader keeps the most useful parts of the filters and indexes in
// memory (residency.go), and reads the blocks of many keys at once (search.go). See journal/point-reads.md and journal/old-claims.md.
//
// A Reader decides only the common case, and reports no error. The caller asks Pebble if the key may
// be in a memtable, under a range deletion, or in a table that is not loaded or is damaged.
//
// Invariant: the current view includes every write that has returned, in a table or among its unflushed keys. A read that
// overlaps a write of its key may return either value. Withdrawing the view during each write would be simpler, but one
// Get of Pebble on a large state loads megabytes of filters.
package pointread

import (
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a start all tables need a load. With more loaders than processors, commands waited for seconds.
const processorsPerLoader, maxQueuedLoadCount = 4, 256

// Reader is safe for concurrent use. Every write of its database must be made through RunWrite or RunIngestion.
type Reader struct {
	directory string
	files     fileSet
	db        *pebble.DB
	options   *pebble.Options

	// view is stored under mutex.
	view atomic.Pointer[view]
	// These requests are for the workers. A request is dropped if its channel is full.
	loadRequests               chan *table
	listRequests, planRequests chan struct{}
	closed                     chan struct{}
	workers                    sync.WaitGroup

	// limitBytes bounds residentBytes. demandBytes is the size of the loaded tables' indexes with all their parts.
	limitBytes, residentBytes, demandBytes atomic.Int64
	// These are the counters of Statistics.
	blockingReadCount, aheadReadCount atomic.Uint64

	// mutex guards the fields below, and the stores of each table's index.
	mutex    sync.Mutex
	isClosed bool
	// tablesByNumber has the tables of view.
	tablesByNumber map[uint64]*table
	listingCount   uint64
	// openGeneration is nil, or the last unflushed generation of view if no flush has begun since its first write.
	openGeneration *keyGeneration
}

// Statistics describes a Reader.
type Statistics struct {
	// ResidentBytes is the memory of the filters and indexes. It would be DemandBytes without a limit.
	ResidentBytes, DemandBytes int64
	// AheadReadCount counts the blocks that BeginReads has requested together, and BlockingReadCount the others.
	AheadReadCount, BlockingReadCount uint64
}

// NewReader returns a Reader of the tables in directory. It decides nothing before Start.
func NewReader(fileSystem vfs.FS, directory string, limitBytes int64) *Reader {
	r := &Reader{
		directory: directory, files: fileSet{fileSystem: fileSystem}, tablesByNumber: map[uint64]*table{},
		loadRequests: make(chan *table, maxQueuedLoadCount), listRequests: make(chan struct{}, 1), planRequests: make(chan struct{}, 1),
		closed: make(chan struct{}),
	}
	r.view.Store(&view{})
	r.SetLimitBytes(limitBytes)
	return r
}

// SetLimitBytes changes the memory for filters and indexes. It takes effect with the next plan, which a large reduction begins at once.
func (r *Reader) SetLimitBytes(limitBytes int64) {
	if r.limitBytes.Swap(limitBytes) > limitBytes && r.residentBytes.Load() > limitBytes+limitBytes/8 {
		requestWork(r.planRequests)
	}
}

func requestWork(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// GetStatistics takes no lock.
func (r *Reader) GetStatistics() Statistics {
	return Statistics{r.residentBytes.Load(), r.demandBytes.Load(), r.aheadReadCount.Load(), r.blockingReadCount.Load()}
}

// Start starts the goroutines that load tables, so that no read waits for that. The database must have no unflushed key.
func (r *Reader) Start(db *pebble.DB, options *pebble.Options) {
	r.attachDatabase(db, options)
	for range max(runtime.GOMAXPROCS(0)/processorsPerLoader, 1) {
		r.workers.Go(func() { serveUntilClosed(r, r.loadRequests, r.loadTable) })
	}
	r.workers.Go(func() { serveUntilClosed(r, r.listRequests, func(struct{}) { r.publishTables(nil) }) })
	r.workers.Go(func() {
		for ticks := time.Tick(planInterval); ; {
			r.applyPlan(time.Now())
			select {
			case <-r.closed:
				return
			case <-ticks:
			case <-r.planRequests:
			}
		}
	})
}

func serveUntilClosed[T any](r *Reader, requests <-chan T, serve func(T)) {
	for {
		select {
		case <-r.closed:
			return
		case request := <-requests:
			serve(request)
		}
	}
}

func (r *Reader) attachDatabase(db *pebble.DB, options *pebble.Options) {
	r.db, r.options, r.files.maxOpenCount = db, options, int64(options.MaxOpenFiles)
	r.publishTables(nil)
}

// Close must precede that of the database.
func (r *Reader) Close() {
	close(r.closed)
	r.workers.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.view.Store(&view{})
	for _, dropped := range r.tablesByNumber {
		r.dropTable(dropped)
	}
}

func (r *Reader) requestLoad(unloaded *table) {
	if unloaded.isLoadRequested.Swap(true) {
		return
	}
	select {
	case r.loadRequests <- unloaded:
	default:
		unloaded.isLoadRequested.Store(false)
	}
}

// RunWrite runs write, which adds only keys to a memtable.
func (r *Reader) RunWrite(keys *WrittenKeys, write func() error) error {
	// The keys are added afterward, so a flush that takes their generation also finds them in a memtable.
	err := write()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openGeneration == nil {
		r.openGeneration = new(keyGeneration)
		next := *r.view.Load()
		next.unflushed = append(slices.Clip(next.unflushed), r.openGeneration)
		r.view.Store(&next)
	}
	r.openGeneration.addKeys(keys)
	return err
}

// RunIngestion runs ingest, which adds tables and no key to a memtable.
func (r *Reader) RunIngestion(ingest func() error) error {
	err := ingest()
	r.publishTables(nil)
	return err
}

// RunFlush runs flush, which moves the keys of all earlier writes from the memtables to tables.
func (r *Reader) RunFlush(flush func() error) error {
	r.mutex.Lock()
	flushed := r.view.Load().unflushed
	r.openGeneration = nil
	r.mutex.Unlock()
	if err := flush(); err != nil {
		return err
	}
	r.publishTables(flushed)
	return nil
}

// ForgetTable must be the database's EventListener.TableDeleted. It takes no lock, since Pebble may hold its own.
func (r *Reader) ForgetTable(pebble.TableDeleteInfo) { requestWork(r.listRequests) }

// publishTables stores a view of the database's current tables, which have the keys of flushed.
func (r *Reader) publishTables(flushed []*keyGeneration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return // A write that a fault has interrupted may outlast the database.
	}
	isFlushed := func(generation *keyGeneration) bool { return slices.Contains(flushed, generation) }
	next := &view{isComplete: true, unflushed: slices.DeleteFunc(slices.Clone(r.view.Load().unflushed), isFlushed)}
	levels, _ := r.db.SSTables() // Fails only with options.
	r.listingCount++
	for level, infos := range levels {
		tables := make([]*table, len(infos))
		for index := range infos {
			tables[index] = r.listTable(&infos[index])
			// A virtual table has only part of its file's keys. Quorate's options create none.
			next.isComplete = next.isComplete && !infos[index].Virtual
			next.maxSequence = max(next.maxSequence, infos[index].LargestSeqNum)
		}
		if level == 0 {
			next.levelZero = newOverlapIndex(tables)
		} else if len(tables) > 0 {
			next.lowerLevels = append(next.lowerLevels, tables)
		}
	}
	r.view.Store(next)
	for _, known := range r.tablesByNumber {
		if known.lastListing != r.listingCount {
			r.dropTable(known)
		}
	}
}

func (r *Reader) listTable(info *pebble.SSTableInfo) *table {
	listed := r.tablesByNumber[uint64(info.BackingSSTNum)]
	if listed == nil {
		listed = newTable(info, &r.files, filepath.Join(r.directory, info.BackingSSTNum.String()+".sst"))
		r.tablesByNumber[listed.number] = listed
	}
	listed.lastListing = r.listingCount
	return listed
}

// dropTable leaves the index in dropped, for the reads of an earlier view.
func (r *Reader) dropTable(dropped *table) {
	delete(r.tablesByNumber, dropped.number)
	r.chargeIndex(dropped.index.Load(), -1)
	dropped.file.closeFile()
}

// storeIndex does nothing if the table has been dropped.
func (r *Reader) storeIndex(t *table, index *tableIndex) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tablesByNumber[t.number] == t {
		r.chargeIndex(t.index.Swap(index), -1)
		r.chargeIndex(index, 1)
	}
}

func (r *Reader) chargeIndex(index *tableIndex, sign int64) {
	if index != nil {
		r.residentBytes.Add(sign * index.countBytes(index.residency))
		r.demandBytes.Add(sign * index.countBytes(allParts))
	}
}
