// Package session implements session tokens: vectors of log positions.
package session

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	formatVersion = 1
	// MaxTokenBytes bounds an encoded vector. The largest cluster needs up to 4,096 positions of 19 bytes.
	MaxTokenBytes = 80 << 10
	// maxEpochsPerPartition bounds the positions that Merge keeps for one partition.
	maxEpochsPerPartition = 4
)

// Position is a point in one partition's history.
type Position struct {
	Partition group.ID
	Epoch     uint64
	// Index is a result of PackIndex.
	Index uint64
}

// Vector is sorted by partition and epoch, and is never modified.
//
// A position is not replaced by one of a later epoch: that epoch may have lost
// it, and only the partition itself can tell.
type Vector []Position

func compareEpochs(a, b Position) int {
	if a.Partition != b.Partition {
		return int(a.Partition) - int(b.Partition)
	}
	return cmp.Compare(a.Epoch, b.Epoch)
}

// Merge returns the greatest position of each partition and epoch in v and other.
func (v Vector) Merge(other Vector) Vector { return mergeInto(nil, v, other, maxEpochsPerPartition) }

// mergeInto overwrites buffer. It keeps the newest epochLimit epochs of each partition.
func mergeInto(buffer, a, b Vector, epochLimit int) Vector {
	merged := slices.Grow(buffer[:0], max(len(a), len(b))+1)
	for len(a) > 0 || len(b) > 0 {
		var next Position
		switch {
		case len(a) > 0 && len(b) > 0 && a[0].Partition == b[0].Partition && a[0].Epoch == b[0].Epoch:
			next = Position{a[0].Partition, a[0].Epoch, max(a[0].Index, b[0].Index)}
			a, b = a[1:], b[1:]
		case len(b) == 0 || len(a) > 0 && compareEpochs(a[0], b[0]) < 0:
			next, a = a[0], a[1:]
		default:
			next, b = b[0], b[1:]
		}
		if oldest := len(merged) - epochLimit; oldest >= 0 && merged[oldest].Partition == next.Partition {
			merged = slices.Delete(merged, oldest, oldest+1)
		}
		merged = append(merged, next)
	}
	return merged
}

// GetPositions returns the positions of partition, oldest epoch first.
func (v Vector) GetPositions(partition group.ID) Vector {
	start, _ := slices.BinarySearchFunc(v, Position{Partition: partition}, compareEpochs)
	end := start
	for end < len(v) && v[end].Partition == partition {
		end++
	}
	return v[start:end]
}

// Encode returns the token: a version byte, then for each position the
// differences of partition and epoch from the previous one, and the index.
func (v Vector) Encode() []byte {
	var buffer [2 << 10]byte
	token := append(buffer[:0], formatVersion)
	var previous Position
	for _, position := range v {
		token = binary.AppendUvarint(token, uint64(position.Partition-previous.Partition))
		token = binary.AppendVarint(token, int64(position.Epoch-previous.Epoch))
		token = binary.AppendUvarint(token, position.Index)
		previous = position
	}
	return bytes.Clone(token)
}

var errMalformed = errors.New("session token is malformed")

// Decode reverses Encode. An empty token is the empty vector.
func Decode(token []byte) (Vector, error) { return DecodeInto(nil, token) }

// DecodeInto is Decode, but overwrites buffer.
func DecodeInto(buffer Vector, token []byte) (Vector, error) {
	if len(token) == 0 {
		return buffer[:0], nil
	}
	if len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("session token has %d bytes, limit is %d", len(token), MaxTokenBytes)
	}
	if token[0] != formatVersion {
		return nil, fmt.Errorf("session token has version %d, expected %d", token[0], formatVersion)
	}
	vector := slices.Grow(buffer[:0], len(token)/4)
	var previous Position
	for rest := token[1:]; len(rest) > 0; {
		var fields [3]uint64
		for index := range fields {
			value, length := binary.Uvarint(rest)
			if length <= 0 {
				return nil, errMalformed
			}
			fields[index], rest = value, rest[length:]
		}
		if fields[0] > uint64(math.MaxUint16-previous.Partition) {
			return nil, errMalformed
		}
		epochDelta := fields[1]>>1 ^ -(fields[1] & 1) // Zigzag.
		position := Position{previous.Partition + group.ID(fields[0]), previous.Epoch + epochDelta, fields[2]}
		if len(vector) > 0 && compareEpochs(previous, position) >= 0 {
			return nil, errMalformed
		}
		vector, previous = append(vector, position), position
	}
	return vector, nil
}
