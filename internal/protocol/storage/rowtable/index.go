package rowtable

import (
	"unsafe"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	// Each of shardCount hash tables is resized by itself, which divides the pause.
	shardCount = 16
	// minShardSlots is a power of two.
	minShardSlots = 4
)

// slot is free if its address is noAddress. tag is the low half of the key's hash.
type slot struct {
	tag     uint32
	address rowAddress
}

// shard is a hash table with linear probing, between 1/8 and 2/3 full.
type shard struct {
	slots     []slot
	usedCount int
}

type index struct {
	shards    [shardCount]shard
	byteCount int
}

func (x *index) initialize() {
	for shardIndex := range x.shards {
		x.resizeShard(&x.shards[shardIndex], minShardSlots)
	}
}

func (x *index) getShard(hash uint64) *shard { return &x.shards[hash>>32%shardCount] }

func (x *index) prefetchSlot(hash uint64) {
	slots := x.getShard(hash).slots
	prefetch.LoadLine(&slots[uint32(hash)&uint32(len(slots)-1)])
}

// findAddress returns the first row whose tag is that of hash, or noAddress.
func (x *index) findAddress(hash uint64) rowAddress {
	slots := x.getShard(hash).slots
	for position, mask := uint32(hash), uint32(len(slots)-1); ; position++ {
		if found := slots[position&mask]; found.address == noAddress || found.tag == uint32(hash) {
			return found.address
		}
	}
}

// findSlot returns nil if the row at address is garbage.
func (x *index) findSlot(hash uint64, address rowAddress) (found *slot, position uint32) {
	slots := x.getShard(hash).slots
	mask := uint32(len(slots) - 1)
	for position = uint32(hash) & mask; slots[position].address != noAddress; position = (position + 1) & mask {
		if slots[position].address == address {
			return &slots[position], position
		}
	}
	return nil, 0
}

func (x *index) fillSlot(free *slot, hash uint64, address rowAddress) {
	*free = slot{uint32(hash), address}
	s := x.getShard(hash)
	if s.usedCount++; 3*s.usedCount > 2*len(s.slots) {
		x.resizeShard(s, 2*len(s.slots))
	}
}

// removeSlot frees a position that findSlot has returned. It moves later slots of the run back, instead of leaving a marker.
func (x *index) removeSlot(hash uint64, position uint32) {
	s := x.getShard(hash)
	slots, mask := s.slots, uint32(len(s.slots)-1)
	for next := (position + 1) & mask; slots[next].address != noAddress; next = (next + 1) & mask {
		if (next-slots[next].tag)&mask >= (next-position)&mask {
			slots[position], position = slots[next], next
		}
	}
	slots[position] = slot{}
	if s.usedCount--; 8*s.usedCount < len(slots) && len(slots) > minShardSlots {
		x.resizeShard(s, len(slots)/2)
	}
}

func (x *index) resizeShard(s *shard, slotCount int) {
	slots, mask := make([]slot, slotCount), uint32(slotCount-1)
	for _, used := range s.slots {
		if used.address != noAddress {
			position := used.tag & mask
			for slots[position].address != noAddress {
				position = (position + 1) & mask
			}
			slots[position] = used
		}
	}
	x.byteCount += (slotCount - len(s.slots)) * int(unsafe.Sizeof(slot{}))
	s.slots = slots
}
