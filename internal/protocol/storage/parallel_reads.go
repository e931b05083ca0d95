package storage

// A read of the engine takes about as long as a command. So the rows that a large entry declares, and that memory
// does not hold, are read by the node's read loop while its first commands run. Several such loops were slower than
// one, since they share the engine's reference counts. See journal/storage-lifetimes.md.

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	maxParallelReadCount = 4096
	// The values stay until the group's next entry, so each group has an equal share of nodeParallelReadBytes.
	nodeParallelReadBytes = 64 << 20
)

var stepUseParallelRead = probe.NewStep("storage.use_parallel_read")

// engineRead is one Get, which the first loop that needs it performs.
type engineRead struct {
	engineKey []byte
	once      sync.Once
	isDone    atomic.Bool
	value     []byte
}

// parallelReads holds keys that the row table did not decide when they were added. The engine's value of such a key
// cannot change before the next checkpoint begins or the generation is replaced; the State then cancels the reads.
type parallelReads struct {
	store *Store
	// reads does not change once startReads was called.
	reads []*engineRead
	// readsByHash is used from the apply loop only.
	readsByHash map[uint64]*engineRead
	nextIndex   atomic.Int64
	// No further read begins once availableBytes is negative.
	availableBytes atomic.Int64
}

// beginParallelReads replaces the reads with those of the keys at indexes, unless they are too few.
func (s *State) beginParallelReads(keys [][]byte, indexes []int) {
	if s.cancelParallelReads(); len(indexes) < s.store.limits.MinParallelReadCount {
		return
	}
	indexes = indexes[:min(len(indexes), maxParallelReadCount)]
	p := &parallelReads{store: s.store, readsByHash: make(map[uint64]*engineRead, len(indexes))}
	p.availableBytes.Store(nodeParallelReadBytes / s.store.groupCount.Load())
	for _, index := range indexes {
		key, hash := keys[index], rowtable.HashKey(keys[index])
		if _, isDecided := s.rows.Get(key, hash, false); !isDecided && p.readsByHash[hash] == nil {
			read := &engineRead{engineKey: s.prefix.encodeKey(make([]byte, statePrefixBytes+len(key)), key)}
			p.reads, p.readsByHash[hash] = append(p.reads, read), read
		}
	}
	if len(p.reads) >= s.store.limits.MinParallelReadCount {
		s.parallelReads = p
		p.startReads()
	}
}

// startReads posts nothing while another task waits for the read loop, which bounds its queue.
func (p *parallelReads) startReads() {
	if readLoop := p.store.readLoop; readLoop.GetQueueLength() == 0 {
		readLoop.Post(func() { p.performReads(nil) })
	}
}

// performReads performs the reads that no loop has begun, in order, until shouldStop is set. It may be nil.
func (p *parallelReads) performReads(shouldStop *atomic.Bool) {
	for (shouldStop == nil || !shouldStop.Load()) && p.availableBytes.Load() >= 0 {
		index := int(p.nextIndex.Add(1)) - 1
		if index >= len(p.reads) {
			return
		}
		p.performRead(p.reads[index])
	}
}

func (p *parallelReads) performRead(read *engineRead) {
	read.once.Do(func() {
		read.value = p.store.readEngine(read.engineKey)
		p.availableBytes.Add(-int64(len(read.value)))
		read.isDone.Store(true)
	})
}

// getValue reports whether p, which may be nil, has a read of key. While
// another loop performs that read, the caller performs later ones.
func (p *parallelReads) getValue(key []byte, hash uint64) (value []byte, isFound bool) {
	if p == nil {
		return nil, false
	}
	read := p.readsByHash[hash]
	if read == nil || !bytes.Equal(read.engineKey[statePrefixBytes:], key) || p.availableBytes.Load() < 0 && !read.isDone.Load() {
		return nil, false
	}
	stepUseParallelRead.Record()
	p.performReads(&read.isDone)
	p.performRead(read)
	return read.value, true
}

// cancelParallelReads drops the results, and the reads that have not begun.
func (s *State) cancelParallelReads() {
	s.recentReads.clearReads()
	if p := s.parallelReads; p != nil {
		p.nextIndex.Store(int64(len(p.reads)))
		s.parallelReads = nil
	}
}
