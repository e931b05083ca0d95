package rowtable

import (
	"math"
	"unsafe"

	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	rowHeaderBytes = int(unsafe.Sizeof(row{}))
	rowAlignment   = 8
	cacheLineBytes = 64
)

const (
	// flagHot means that the row is in hotQueue.
	flagHot = 1 << iota
	// flagNew means that the key had no value before the row's write set, so its deletion need not be written.
	flagNew
	// flagInserted means that the key had no row before the row's write set, so the Filter has it if the engine does.
	flagInserted
)

// row is a header, which is followed by the key, the value and freeBytes.
// Only isReferenced changes while a row is frozen.
type row struct {
	sequence uint64
	// valueLength is 0 for an absent key.
	keyLength, valueLength uint32
	// dirtyIndex is the row's position in its dirtyClass, while it is dirty.
	dirtyIndex   uint32
	freeBytes    uint16
	flags        uint8
	isReferenced bool
}

func (r *row) getBytes(offset, length uint32) []byte {
	if length == 0 {
		return nil // The address might be that of the next allocation.
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), rowHeaderBytes+int(offset))), length)
}

func (r *row) getKey() []byte { return r.getBytes(0, r.keyLength) }

// getValue returns nil for an absent key.
func (r *row) getValue() []byte { return r.getBytes(r.keyLength, r.valueLength) }

func (r *row) getSize() int {
	return rowHeaderBytes + int(r.keyLength) + int(r.valueLength) + int(r.freeBytes)
}

func (r *row) getQueue() queueID { return queueID(r.flags & flagHot) }

// trySetValue reports whether value fits the row's size.
func (r *row) trySetValue(value []byte) bool {
	freeBytes := int(r.valueLength) + int(r.freeBytes) - len(value)
	if freeBytes < 0 || freeBytes > math.MaxUint16 {
		return false
	}
	r.valueLength, r.freeBytes = uint32(len(value)), uint16(freeBytes)
	copy(r.getValue(), value)
	return true
}

// prefetchLines starts to load a row of about 128 bytes.
func (r *row) prefetchLines() { prefetch.LoadLines(r, 3) }

// GetKeyClass returns the first byte of key. Callers keep each kind of record under its own first byte.
func GetKeyClass(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// GetClassRange returns the first and last class of the keys in [start, end).
func GetClassRange(start, end []byte) (first, last int) {
	if last = int(GetKeyClass(end)); len(end) == 1 {
		last = max(last-1, 0)
	}
	return int(GetKeyClass(start)), last
}

// classSet has a bit for each key class.
type classSet [256 / 64]uint64

func (s *classSet) contains(class byte) bool { return s[class/64]>>(class%64)&1 != 0 }

func (s *classSet) addRange(start, end []byte) {
	for class, lastClass := GetClassRange(start, end); class <= lastClass; class++ {
		s[class/64] |= 1 << (class % 64)
	}
}
