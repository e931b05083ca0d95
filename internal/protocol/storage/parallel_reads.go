package storage

// A read of the device takes longer than several commands. So the rows that an entry declares, and that memory does not
// hold, are requested together before its first command runs, and the entry waits for the device about once.
//
// Decoding a block still takes about as long as a command. For a large entry, the node's read loop does that while its first
// commands run. Several such loops were slower than one. See journal/old-claims.md and journal/storage-lifetimes.md.

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	maxParallelReadCount = 4096
	// The values stay until the group's next entry, so each group has an equal share of nodeParallelReadBytes.
	nodeParallelReadBytes = 64 << 20
)

var stepUseParallelRead = probe.NewStep("storage.use_parallel_read")

// engineRead is one read, which the first loop that needs it finishes.
type engineRead struct {
	once   sync.Once
	isDone atomic.Bool
	value  []byte
}

// parallelReads holds keys that the row table did not decide when they were added. The engine's value of such a key
// cannot change before the next checkpoint begins or the generation is replaced; the State then cancels the reads.
type parallelReads struct {
	store *Store
	// engineKeys, begun and reads have the same indexes.
	engineKeys [][]byte
	begun      disk.Reads
	reads      []engineRead
	// indexesByHash is used from the apply loop only.
	indexesByHash map[uint64]int
	nextIndex     atomic.Int64
	// No further read is finished once availableBytes is negative.
	availableBytes atomic.Int64
}

// beginParallelReads replaces the reads with those of the keys at indexes, unless there is only one.
func (s *State) beginParallelReads(keys [][]byte, indexes []int) {
	if s.cancelParallelReads(); len(indexes) < 2 {
		return
	}
	indexes = indexes[:min(len(indexes), maxParallelReadCount)]
	p := &parallelReads{store: s.store, engineKeys: make([][]byte, 0, len(indexes)), indexesByHash: make(map[uint64]int, len(indexes))}
	p.availableBytes.Store(nodeParallelReadBytes / s.store.groupCount.Load())
	for _, index := range indexes {
		key, hash := keys[index], rowtable.HashKey(keys[index])
		_, isDecided := s.rows.Get(key, hash, false)
		if _, isAdded := p.indexesByHash[hash]; !isDecided && !isAdded {
			p.indexesByHash[hash] = len(p.engineKeys)
			p.engineKeys = append(p.engineKeys, s.prefix.encodeKey(make([]byte, statePrefixBytes+len(key)), key))
		}
	}
	p.begun, p.reads = s.store.engine.BeginReads(p.engineKeys), make([]engineRead, len(p.engineKeys))
	if s.parallelReads = p; len(p.reads) >= s.store.limits.MinParallelReadCount {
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
		p.performRead(index)
	}
}

func (p *parallelReads) performRead(index int) {
	read := &p.reads[index]
	read.once.Do(func() {
		read.value = p.store.recordRead(p.begun.FinishRead(index))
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
	index, isFound := p.indexesByHash[hash]
	if !isFound || !bytes.Equal(p.engineKeys[index][statePrefixBytes:], key) || p.availableBytes.Load() < 0 && !p.reads[index].isDone.Load() {
		return nil, false
	}
	stepUseParallelRead.Record()
	p.performReads(&p.reads[index].isDone)
	p.performRead(index)
	return p.reads[index].value, true
}

// cancelParallelReads drops the results, and the reads that have not begun.
func (s *State) cancelParallelReads() {
	s.recentReads.clearReads()
	if p := s.parallelReads; p != nil {
		p.nextIndex.Store(int64(len(p.reads)))
		s.parallelReads = nil
	}
}
