package storage

import "math/bits"

const (
	slotsPerBucket    = cacheLineBytes / 8
	bucketsPerSegment = 1024
	// The index doubles, by splitsPerInsertion at a time, once its buckets average maxBucketLoad slots.
	maxBucketLoad      = slotsPerBucket / 2
	splitsPerInsertion = 4
	cacheAddressBits   = 36
	cacheTagBits       = 64 - cacheAddressBits
)

// cacheSlot is a tag and then the address of a row, or 0 if it is free.
type cacheSlot uint64

// getCacheTag returns the low bits of hash under a bit that is always set.
func getCacheTag(hash uint64) uint32 { return uint32(hash)%(1<<cacheTagBits) | 1<<(cacheTagBits-1) }

func makeCacheSlot(tag uint32, address uint64) cacheSlot {
	return cacheSlot(uint64(tag)<<cacheAddressBits | address%(1<<cacheAddressBits))
}

func (s cacheSlot) getTag() uint32 { return uint32(s >> cacheAddressBits) }

type cacheBucket [slotsPerBucket]cacheSlot

// cacheIndex is a hash table in which a lookup reads one cache line: a full
// bucket drops a slot instead of overflowing. It grows and shrinks by one
// bucket at a time (linear hashing), so no operation rehashes the whole table.
type cacheIndex struct {
	// A segment is a slice because the nil check of an array pointer would read a second cache line.
	segments               [][]cacheBucket
	bucketCount, slotCount int
}

func (x *cacheIndex) getBucket(index int) *cacheBucket {
	return &x.segments[uint(index)/bucketsPerSegment][uint(index)%bucketsPerSegment]
}

// getBaseCount returns the bucket count before the current doubling began.
func (x *cacheIndex) getBaseCount() int { return 1 << bits.Len(uint(x.bucketCount)) >> 1 }

// findBucket returns nil if the index has no bucket.
func (x *cacheIndex) findBucket(tag uint32) *cacheBucket {
	if x.bucketCount == 0 {
		return nil
	}
	baseCount := x.getBaseCount()
	index := int(tag) & (2*baseCount - 1)
	if index >= x.bucketCount {
		index -= baseCount
	}
	return x.getBucket(index)
}

func (x *cacheIndex) addSlot(slot cacheSlot) {
	for count := 0; count < splitsPerInsertion && x.slotCount >= maxBucketLoad*x.getBaseCount(); count++ {
		x.splitBucket()
	}
	x.storeSlot(slot)
}

func (x *cacheIndex) storeSlot(slot cacheSlot) {
	bucket := x.findBucket(slot.getTag())
	for index := range bucket {
		if bucket[index] == 0 {
			bucket[index] = slot
			x.slotCount++
			return
		}
	}
	bucket[slot%slotsPerBucket] = slot
}

// removeSlot reports whether the index had slot.
func (x *cacheIndex) removeSlot(slot cacheSlot) bool {
	bucket := x.findBucket(slot.getTag())
	for index := range bucket {
		if bucket[index] == slot {
			bucket[index] = 0
			x.slotCount--
			for x.bucketCount > x.slotCount+1 {
				x.mergeBucket()
			}
			return true
		}
	}
	return false
}

func (x *cacheIndex) splitBucket() {
	if x.bucketCount%bucketsPerSegment == 0 {
		x.segments = append(x.segments, make([]cacheBucket, bucketsPerSegment))
	}
	bucket := x.getBucket(x.bucketCount - x.getBaseCount())
	x.bucketCount++
	x.redistributeSlots(bucket)
}

func (x *cacheIndex) mergeBucket() {
	x.bucketCount--
	x.redistributeSlots(x.getBucket(x.bucketCount))
	if last := len(x.segments) - 1; x.bucketCount == last*bucketsPerSegment {
		x.segments[last], x.segments = nil, x.segments[:last]
	}
}

func (x *cacheIndex) redistributeSlots(bucket *cacheBucket) {
	slots := *bucket
	*bucket = cacheBucket{}
	for _, slot := range slots {
		if slot != 0 {
			x.slotCount--
			x.storeSlot(slot)
		}
	}
}
