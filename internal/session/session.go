// Package session implements session tokens: vectors of log positions.
package session

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/group"
)

const (
	formatVersion = 1
	// MaxTokenBytes bounds an encoded vector.
	MaxTokenBytes = 64 << 10
	// maxEpochsPerPartition bounds the positions that Merge keeps for one partition.
	maxEpochsPerPartition = 4
)

// Position is a point in one partition's history.
type Position struct {
	Partition group.ID
	Epoch     uint64
	Index     uint64
}

// Vector is sorted by partition and epoch, and is never modified.
//
// A position is not replaced by one of a later epoch: that epoch may have lost
// it, and only the partition itself can tell.
type Vector []Position

func compareEpochs(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Epoch, b.Epoch))
}

// Merge returns the greatest position of each partition and epoch in v and other.
func (v Vector) Merge(other Vector) Vector { return merge(v, other, maxEpochsPerPartition) }

// MergeNewest is Merge, keeping only the newest epoch of each partition.
func (v Vector) MergeNewest(other Vector) Vector { return merge(v, other, 1) }

func merge(a, b Vector, epochLimit int) Vector {
	merged := make(Vector, 0, max(len(a), len(b))+1)
	for len(a) > 0 || len(b) > 0 {
		var next Position
		if len(b) == 0 || len(a) > 0 && compareEpochs(a[0], b[0]) <= 0 {
			next, a = a[0], a[1:]
		} else {
			next, b = b[0], b[1:]
		}
		count := len(merged)
		if count > 0 && compareEpochs(merged[count-1], next) == 0 {
			merged[count-1].Index = max(merged[count-1].Index, next.Index)
			continue
		}
		if oldest := count - epochLimit; oldest >= 0 && merged[oldest].Partition == next.Partition {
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
	token := append(make([]byte, 0, 16+6*len(v)), formatVersion)
	var previous Position
	for _, position := range v {
		token = binary.AppendUvarint(token, uint64(position.Partition-previous.Partition))
		token = binary.AppendVarint(token, int64(position.Epoch-previous.Epoch))
		token = binary.AppendUvarint(token, position.Index)
		previous = position
	}
	return token
}

var errMalformed = errors.New("session token is malformed")

// Decode reverses Encode. An empty token is the empty vector.
func Decode(token []byte) (Vector, error) {
	if len(token) == 0 {
		return nil, nil
	}
	if len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("session token has %d bytes, limit is %d", len(token), MaxTokenBytes)
	}
	if token[0] != formatVersion {
		return nil, fmt.Errorf("session token has version %d, expected %d", token[0], formatVersion)
	}
	vector := make(Vector, 0, len(token)/4)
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
