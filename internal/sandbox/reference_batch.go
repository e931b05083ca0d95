package sandbox

// A batch reads many rows of a reference table in one host call. It is get_struct with an empty ID and
// a cursor as its row, since builds of protocol 1 refuse a module with an import that they lack.

import (
	"encoding/binary"
	"math"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/schema"
	"github.com/nivara-health/quorate/sdk/limits"
)

// A cursor is four 64-bit words: the address of an array of look-ups, and the following.
const (
	lookupCountOffset = 8
	// The host sets the number of look-ups that it has completed, and the bytes of the buffer that their rows use.
	completedCountOffset  = 16
	usedBufferBytesOffset = 24
	cursorBytes           = 32
)

// A look-up is its key as a string, a byte that the host sets if the row exists, and the zero row.
const (
	lookupKeyLengthOffset = 8
	lookupFoundOffset     = 16
	lookupRowOffset       = 24
)

// getReferenceRows returns 2^32 - 1 if it has completed every look-up. It stops at a row
// that the guest must decode, and returns its length, as deliverAnswer does for the remaining buffer.
func (in *instance) getReferenceRows(bound *definition, cursorAddress, bufferAddress, bufferBytes uint64) uint64 {
	in.entity = append(in.entity, schema.ReferenceEntityID...)
	order, cursor := binary.LittleEndian, in.writeGuest(cursorAddress, cursorBytes)
	address, lookupCount := order.Uint64(cursor), uint64(order.Uint32(cursor[lookupCountOffset:]))
	lookupBytes := uint64(lookupRowOffset + bound.layout.GetSize())
	lookups := in.writeGuest(address, int(min(lookupCount*lookupBytes, math.MaxInt32)))
	var index, usedBytes, answer uint64 = 0, 0, math.MaxUint32
	for ; index < lookupCount; index++ {
		offset := index * lookupBytes
		if index%execution.MaxPrefetchedKeyCount == 0 {
			in.prefetchReferenceRows(lookups[offset:], lookupBytes)
		}
		value, found := in.getReferenceRow(bound, in.batchKeys[index%execution.MaxPrefetchedKeyCount])
		if !found {
			continue
		}
		lookups[offset+lookupFoundOffset] = 1
		rowAddress := address + offset + lookupRowOffset
		if !in.deliverStruct(bound, rowAddress, value, bufferAddress+usedBytes, bufferBytes-usedBytes) {
			answer = uint64(len(value))
			break
		}
		usedBytes += uint64(len(value))
	}
	order.PutUint64(cursor[completedCountOffset:], index)
	order.PutUint64(cursor[usedBufferBytesOffset:], usedBytes)
	return answer
}

// prefetchReferenceRows sets in.batchKeys to the first keys of lookups.
func (in *instance) prefetchReferenceRows(lookups []byte, lookupBytes uint64) {
	order, keys := binary.LittleEndian, in.batchKeys[:0]
	for ; len(lookups) > 0 && len(keys) < cap(keys); lookups = lookups[lookupBytes:] {
		keys = append(keys, in.readGuest(order.Uint64(lookups), order.Uint64(lookups[lookupKeyLengthOffset:])))
	}
	if prefetcher, canPrefetch := in.host.(execution.ReferencePrefetcher); canPrefetch {
		prefetcher.PrefetchReferenceRows(in.entity, keys)
	}
}

func (in *instance) getReferenceRow(bound *definition, key []byte) (value []byte, found bool) {
	if in.chargeFuel(referenceRowFuel); len(key) > limits.MaxKeyBytes {
		return nil, false
	}
	value, found, err := in.host.Get(in.entity, bound.name, key)
	in.abortOnError(err)
	return value, found
}
