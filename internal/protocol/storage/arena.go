package storage

import (
	"sync"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	arenaOffsetBits = 13
	arenaAlignment  = 4
	arenaChunkBytes = arenaAlignment << arenaOffsetBits
	// maxArenaChunks hold at least 8 GiB.
	maxArenaChunks = 1 << (32 - arenaOffsetBits)
)

var arenaChunkPool = sync.Pool{New: func() any { return new([arenaChunkBytes]byte) }}

// arenaAddress is the index of a chunk, and then an offset in units of arenaAlignment.
type arenaAddress uint32

// arena allocates bytes that are named without pointers, so that the garbage
// collector has nothing to trace, and that are all freed together.
type arena struct{ chunks [][]byte }

// arenaRegion is the free end of a chunk. Allocations from one region are adjacent.
type arenaRegion struct {
	next      arenaAddress
	freeBytes int
}

func roundUp(size, alignment int) int { return (size + alignment - 1) &^ (alignment - 1) }

// allocateBytes returns the address of size > 0 bytes with arbitrary content.
func (a *arena) allocateBytes(region *arenaRegion, size int) arenaAddress {
	if size = roundUp(size, arenaAlignment); size > region.freeBytes {
		if size > arenaChunkBytes {
			return a.addChunk(make([]byte, size))
		}
		*region = arenaRegion{a.addChunk(arenaChunkPool.Get().(*[arenaChunkBytes]byte)[:]), arenaChunkBytes}
	}
	address := region.next
	region.next += arenaAddress(size / arenaAlignment)
	region.freeBytes -= size
	// A chunk's memory is cold, and writes to it are too far apart for the processor's own prefetcher.
	prefetchBytes(a.getBytes(address)[size+min(size, region.freeBytes):])
	return address
}

func (a *arena) addChunk(chunk []byte) arenaAddress {
	if len(a.chunks) == maxArenaChunks {
		panic("storage: the writes of one entry exceed maxArenaChunks")
	}
	a.chunks = append(a.chunks, chunk)
	return arenaAddress(len(a.chunks)-1) << arenaOffsetBits
}

// getBytes returns the bytes from address to the end of its chunk.
func (a *arena) getBytes(address arenaAddress) []byte {
	return a.chunks[address>>arenaOffsetBits][address%(1<<arenaOffsetBits)*arenaAlignment:]
}

// freeChunks invalidates every address, region and result of getBytes.
func (a *arena) freeChunks() {
	for _, chunk := range a.chunks {
		if len(chunk) == arenaChunkBytes {
			arenaChunkPool.Put((*[arenaChunkBytes]byte)(chunk))
		}
	}
	clear(a.chunks)
	a.chunks = a.chunks[:0]
}

const cacheLineBytes = 64

// prefetchBytes starts to load the first two cache lines of data.
func prefetchBytes(data []byte) {
	if len(data) > 0 {
		prefetch.LoadLine(&data[0])
		prefetch.LoadLine(&data[min(len(data)-1, cacheLineBytes)])
	}
}
