package segment

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// maxPosition leaves room for an exclusive upper bound.
const maxPosition = math.MaxUint64 - 1

// keySpace is the keys that begin with prefix. A key's position is its next 8 bytes, padded with
// zeros. Positions never decrease as keys ascend, so most comparisons need not read a key.
type keySpace struct{ prefix, end []byte }

func newKeySpace(prefix []byte) keySpace {
	return keySpace{prefix: bytes.Clone(prefix), end: kv.GetPrefixEnd(prefix)}
}

// getPosition requires that key begins with the prefix.
func (k *keySpace) getPosition(key []byte) uint64 {
	suffix := key[len(k.prefix):]
	if len(suffix) < 8 {
		var padded [8]byte
		copy(padded[:], suffix)
		return binary.BigEndian.Uint64(padded[:])
	}
	return min(binary.BigEndian.Uint64(suffix), maxPosition)
}

// makeBound returns the least key whose position is at least position, or end if there is none.
func (k *keySpace) makeBound(position uint64) []byte {
	if position > maxPosition {
		return k.end
	}
	return slices.Concat(k.prefix, bytes.TrimRight(binary.BigEndian.AppendUint64(nil, position), "\x00"))
}

// keyRange is [start, end).
type keyRange struct{ start, end []byte }

func (r keyRange) isEmpty() bool { return bytes.Compare(r.start, r.end) >= 0 }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(r.start, key) <= 0 && bytes.Compare(key, r.end) < 0
}

// selectFrom returns the part of r at and above bound.
func (r keyRange) selectFrom(bound []byte) keyRange {
	if bytes.Compare(bound, r.start) > 0 {
		r.start = bound
	}
	return r
}

// selectBelow returns the part of r below bound.
func (r keyRange) selectBelow(bound []byte) keyRange {
	if bytes.Compare(bound, r.end) < 0 {
		r.end = bound
	}
	return r
}

func makePointRange(key []byte) keyRange {
	end := append(append(make([]byte, 0, len(key)+1), key...), 0)
	return keyRange{end[:len(key)], end}
}
