package session

import (
	"math"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// timePartition is the ID of no group. Its position has epoch 0, and the session's time as its index. Any
// node or client that merges positions thus keeps the latest time, even one that knows nothing of it.
const timePartition group.ID = 0xFFFE

// NewTimePosition returns the position of a session that has seen a handler run at unixNanos.
func NewTimePosition(unixNanos int64) Position {
	return Position{Partition: timePartition, Index: uint64(unixNanos)}
}

// GetUnixNanos returns the session's time, or 0 if v has none.
func (v Vector) GetUnixNanos() int64 {
	positions := v.GetPositions(timePartition)
	if len(positions) == 0 {
		return 0
	}
	return int64(min(positions[0].Index, math.MaxInt64))
}

// GetLogPositions returns the positions of v that are in a partition's log.
func (v Vector) GetLogPositions() Vector {
	for len(v) > 0 && v[len(v)-1].Partition >= timePartition {
		v = v[:len(v)-1]
	}
	return v
}
