// Package storage is one node's disk: the Raft logs and the states of all its groups.
//
// Only the log is synced per write. State reaches the disk later, in batches
// that end at an entry boundary, and a log is compacted only behind its
// group's durable state.
package storage

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
	"github.com/nivara-health/quorate/internal/protocol/storage/wal"
)

// ErrCorrupt means that stored data is damaged or missing. If Open returns
// it, call Disk.Quarantine and Open again.
var ErrCorrupt = disk.ErrCorrupt

// Position names a log entry.
type Position struct{ Index, Term uint64 }

// Options is the argument of Open.
type Options struct {
	Disk    disk.Disk
	Runtime loop.Runtime
	// Logger may be nil.
	Logger *slog.Logger
	// OnFault, if not nil, is called once, from any goroutine, with the first
	// I/O error or corruption. It must not block or call the Store.
	OnFault func(error)
	Limits  Limits
	// EntryMemory, if not nil, bounds the large entries that the groups execute at once.
	EntryMemory *EntryMemory
	// IsEntryMemoryFull, if not nil, answers Overlay.IsFull in a simulation, which cannot have an EntryMemory.
	IsEntryMemoryFull func() bool
	// MapSpillFile, if not nil, keeps the writes of an oversized entry off the heap.
	MapSpillFile rowtable.MapFileFunc
	// RestartMarker, if not nil, follows the log. Any fault invalidates it.
	RestartMarker *restartmarker.Marker
}

// Statistics describes a Store. Counts begin at Open.
type Statistics struct {
	wal.Statistics
	// RowBytes is the memory of the row tables.
	LogBytes, FilterBytes, RowBytes uint64
	// RetainedLogBytes is the size of the entries that are kept for other replicas, beside LogBytes.
	RetainedLogBytes uint64
	// ReadCacheAllocatedBytes counts the chunks that hot rows have ever allocated, evicted ones included.
	ReadCacheAllocatedBytes uint64
	// EngineReadCount counts the Gets that no cache or filter answered.
	EngineReadCount uint64
	// HashMismatchCount counts the times that a group's rows differed from its state hash.
	HashMismatchCount uint64
	Segments          segment.Statistics
	Tables            disk.ReadStatistics
}

// Store is safe for concurrent use.
type Store struct {
	options  Options
	limits   Limits
	wal      *wal.WAL
	engine   disk.Engine
	segments *segment.Directory
	// format is the durable version.
	format atomic.Int64
	fault  atomic.Pointer[error]

	gate                                       taskGate
	writeLoop, fileLoop, commitLoop, flushLoop loop.Loop
	readLoop                                   loop.Loop

	obsoleteFiles obsoleteFiles
	// unlinkedFiles are the open retained files without a name. They belong to fileLoop.
	unlinkedFiles []disk.File

	rowBudget   *rowtable.Budget
	missHistory missHistory
	indexLimit  recentMinimum
	// evictedBytes is how much of the allocations of rowBudget had expired at the last request for evictions. It belongs to fileLoop.
	evictedBytes int64
	// filterBytes, dirtyBytes and frozenBytes are sums over all groups.
	filterBytes, dirtyBytes, frozenBytes atomic.Int64
	// cacheLimitBytes is the last argument of LimitCaches. dirtyReductionBytes is what that takes from Limits.NodeDirtyBytes.
	cacheLimitBytes, dirtyReductionBytes atomic.Int64
	// isRelocating is true while a group takes a step of relocateEntries.
	isRelocating atomic.Bool
	// rewoundCount counts the open Snapshots that read a confirmed checkpoint.
	groupCount, rewoundCount           atomic.Int64
	engineReadCount, hashMismatchCount atomic.Uint64

	mutex sync.Mutex
	// groups is sorted by ID, and is replaced on each change.
	groups          []*groupStorage
	flushWaiters    []func()
	isFlushQueued   bool
	requestedFormat int
}

type groupStorage struct {
	id    group.ID
	log   *Log
	state *State
}

// OpenGroup returns the log and state of a group, which are empty if the group
// is new. It may be called again for id only after both have been closed.
//
// After Open, FirstIndex-1 <= applied index <= Commit <= LastIndex, and the
// log has the state's term at the applied index.
func (s *Store) OpenGroup(id group.ID, raftLoop, applyLoop loop.Loop) (*Log, *State) {
	g := s.getOrCreateGroup(id)
	g.log.attach(raftLoop)
	g.state.attach(applyLoop)
	return g.log, g.state
}

func (s *Store) getOrCreateGroup(id group.ID) *groupStorage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := slices.BinarySearchFunc(s.groups, id, func(g *groupStorage, id group.ID) int { return cmp.Compare(g.id, id) })
	if !found {
		state := newState(s, id)
		s.groups = slices.Insert(slices.Clone(s.groups), index, &groupStorage{id: id, log: newLog(s, id, state), state: state})
		s.groupCount.Add(1)
	}
	return s.groups[index]
}

func (s *Store) listGroups() []*groupStorage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groups
}

// GetGroups returns, in ascending order, the groups that were found on disk or opened since.
func (s *Store) GetGroups() []group.ID {
	var ids []group.ID
	for _, g := range s.listGroups() {
		ids = append(ids, g.id)
	}
	return ids
}

// HasEntries reports whether any group has logged or applied an entry. It must precede OpenGroup.
func (s *Store) HasEntries() bool {
	for _, g := range s.listGroups() {
		if g.log.GetLastPosition().Index > 0 || g.state.GetApplied().Index > 0 {
			return true
		}
	}
	return false
}

// GetWriteDelay returns how long the oldest unsynced log write has waited.
func (s *Store) GetWriteDelay() time.Duration { return s.wal.GetWriteDelay() }

// GetStatistics returns the Store's counters and sizes.
func (s *Store) GetStatistics() Statistics {
	logBytes, _ := s.wal.GetExtent()
	return Statistics{
		RetainedLogBytes:        s.SumRetainedLogBytes(),
		Statistics:              s.wal.GetStatistics(),
		LogBytes:                logBytes,
		FilterBytes:             uint64(s.filterBytes.Load()),
		ReadCacheAllocatedBytes: uint64(s.rowBudget.GetAllocatedHotBytes()),
		RowBytes:                uint64(s.rowBudget.GetHeldBytes()),
		EngineReadCount:         s.engineReadCount.Load(),
		HashMismatchCount:       s.hashMismatchCount.Load(),
		Segments:                s.segments.GetStatistics(),
		Tables:                  s.engine.GetReadStatistics(),
	}
}

// GetNodeValue returns the node-level value called name, or nil.
func (s *Store) GetNodeValue(name string) ([]byte, error) {
	value, err := s.engine.Get(encodeNodeKey(name))
	return value, s.recordFault(err)
}

// SetNodeValue stores a small node-level value. done, if not nil, runs on a
// loop of the Store once the value is durable.
func (s *Store) SetNodeValue(name string, value []byte, done func()) {
	batch := s.engine.NewBatch(len(value))
	batch.Set(encodeNodeKey(name), value)
	if s.commitBatch(batch) == nil {
		s.requestFlush(done)
	}
}

// Err returns the first fault. After one, no state is written and no completion callback runs.
func (s *Store) Err() error {
	if fault := s.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// recordFault makes err sticky unless it is nil, and returns it.
func (s *Store) recordFault(err error) error {
	if err != nil {
		s.reportFault(err)
	}
	return err
}

func (s *Store) reportFault(err error) {
	if !s.fault.CompareAndSwap(nil, &err) {
		return
	}
	s.options.RestartMarker.Invalidate()
	s.options.Logger.Error("storage fault", "error", err)
	if s.options.OnFault != nil {
		s.options.OnFault(err)
	}
}

// recordRead takes the results of a read of a row, and returns its value. An error becomes the Store's fault.
func (s *Store) recordRead(value []byte, err error) []byte {
	s.engineReadCount.Add(1)
	_ = s.recordFault(err)
	return value
}

func (s *Store) commitBatch(batch disk.BulkBatch) error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.recordFault(batch.Commit())
}

// Close makes all appends and finished entries durable. The groups' loops must have stopped.
func (s *Store) Close() error {
	if !s.gate.close() {
		return nil
	}
	s.stopLoops()
	s.closeUnlinkedFiles()
	for _, g := range s.listGroups() {
		g.state.Close()
	}
	err := s.wal.Close()
	if s.Err() == nil {
		err = errors.Join(err, s.engine.Flush())
	}
	return errors.Join(err, s.engine.Close())
}

func (s *Store) stopLoops() {
	for _, l := range []loop.Loop{s.writeLoop, s.fileLoop, s.commitLoop, s.flushLoop, s.readLoop} {
		l.Stop()
	}
}

// taskGate lets Close wait for the running tasks of the Store's loops, which Loop.Stop does not.
type taskGate struct {
	mutex    sync.RWMutex
	isClosed bool
}

func (g *taskGate) close() (wasOpen bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	wasOpen, g.isClosed = !g.isClosed, true
	return wasOpen
}

func (g *taskGate) wrapTask(task func()) func() {
	return func() {
		g.mutex.RLock()
		defer g.mutex.RUnlock()
		if !g.isClosed {
			task()
		}
	}
}

type gatedLoop struct {
	loop.Loop
	gate *taskGate
}

func (l gatedLoop) Post(task func()) { l.Loop.Post(l.gate.wrapTask(task)) }

func (l gatedLoop) PostAfter(delay time.Duration, task func()) {
	l.Loop.PostAfter(delay, l.gate.wrapTask(task))
}
