package osdisk

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	rowBlockBytes = 256 << 10
	// minParallelProcessors is the size of a node that can spare more than one processor for a snapshot.
	minParallelProcessors = 4
)

// rowBlock carries rows between goroutines, as length-prefixed keys and values in turn.
type rowBlock struct {
	data       []byte
	readOffset int
}

var rowBlockPool = sync.Pool{New: func() any { return &rowBlock{data: make([]byte, 0, rowBlockBytes+rowBlockBytes/8)} }}

func newRowBlock() *rowBlock { return rowBlockPool.Get().(*rowBlock) }

func (b *rowBlock) releaseBlock() {
	b.data, b.readOffset = b.data[:0], 0
	rowBlockPool.Put(b)
}

func (b *rowBlock) addRow(key, value []byte) (isFull bool) {
	b.data = protowire.AppendBytes(protowire.AppendBytes(b.data, key), value)
	return len(b.data) >= rowBlockBytes
}

// visitRows consumes the rows before the one on which visit stops, and reports whether none is left.
func (b *rowBlock) visitRows(visit func(key, value []byte) bool) bool {
	for b.readOffset < len(b.data) {
		key, keySize := protowire.ConsumeBytes(b.data[b.readOffset:])
		value, valueSize := protowire.ConsumeBytes(b.data[b.readOffset+keySize:])
		if !visit(key, value) {
			return false
		}
		b.readOffset += keySize + valueSize
	}
	return true
}
