package session

import (
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// mergeBuffers hold the vectors that exist only during one merge. With 64 partitions each has 1.5 KB.
type mergeBuffers struct{ decoded, merged Vector }

var mergeBufferPool = sync.Pool{New: func() any { return &mergeBuffers{} }}

// NewestPositions is the greatest position of each partition in a sequence of tokens. The zero value is empty.
type NewestPositions struct {
	// vector changes in place, so it is never returned.
	vector Vector
	// token caches the encoding of vector; nil after a merge.
	token []byte
}

// MergeToken reports whether token has any position. After an error, nothing has changed.
func (n *NewestPositions) MergeToken(token []byte) (bool, error) {
	if len(token) == 0 {
		return false, nil
	}
	buffers := mergeBufferPool.Get().(*mergeBuffers)
	defer mergeBufferPool.Put(buffers)
	decoded, err := DecodeInto(buffers.decoded, token)
	if len(decoded) == 0 {
		return false, err
	}
	buffers.decoded, n.token = decoded, nil
	index := 0
	for _, position := range decoded {
		for index < len(n.vector) && n.vector[index].Partition < position.Partition {
			index++
		}
		if index == len(n.vector) || n.vector[index].Partition > position.Partition {
			n.vector = slices.Insert(n.vector, index, position)
		}
		if newest := &n.vector[index]; position.Epoch == newest.Epoch {
			newest.Index = max(newest.Index, position.Index)
		} else if position.Epoch > newest.Epoch {
			*newest = position
		}
	}
	return true, nil
}

// OmitKnown returns a token with the positions of token that MergeToken would adopt, or nil if there is none.
// Merging it has the same result, now and after any other merge. A malformed token is returned as it is.
func (n *NewestPositions) OmitKnown(token []byte) []byte {
	buffers := mergeBufferPool.Get().(*mergeBuffers)
	defer mergeBufferPool.Put(buffers)
	decoded, err := DecodeInto(buffers.decoded, token)
	if err != nil {
		return token
	}
	buffers.decoded = decoded
	advances, known := decoded[:0], n.vector
	for _, position := range decoded {
		for len(known) > 0 && known[0].Partition < position.Partition {
			known = known[1:]
		}
		if len(known) == 0 || known[0].Partition > position.Partition ||
			known[0].Epoch < position.Epoch || known[0].Epoch == position.Epoch && known[0].Index < position.Index {
			advances = append(advances, position)
		}
	}
	if len(advances) == 0 {
		return nil
	}
	return advances.Encode()
}

// HasEpochBefore reports whether the position of partition is in an epoch before epoch.
func (n *NewestPositions) HasEpochBefore(partition group.ID, epoch uint64) bool {
	positions := n.vector.GetPositions(partition)
	return len(positions) > 0 && positions[0].Epoch < epoch
}

// CoversPosition reports whether the position of its partition is in the same epoch, and not before it.
func (n *NewestPositions) CoversPosition(position Position) bool {
	positions := n.vector.GetPositions(position.Partition)
	return len(positions) > 0 && positions[0].Epoch == position.Epoch && positions[0].Index >= position.Index
}

// GetToken returns the positions, in bytes that never change.
func (n *NewestPositions) GetToken() []byte {
	if n.token == nil {
		n.token = n.vector.Encode()
	}
	return n.token
}

// AddNewestPositions returns a token with positions, which are sorted, and the newest epoch of each partition.
// token must be empty or a result of Encode.
func AddNewestPositions(token []byte, positions ...Position) []byte {
	buffers := mergeBufferPool.Get().(*mergeBuffers)
	defer mergeBufferPool.Put(buffers)
	buffers.decoded, _ = DecodeInto(buffers.decoded, token)
	buffers.merged = mergeInto(buffers.merged, buffers.decoded, positions, 1)
	return buffers.merged.Encode()
}
