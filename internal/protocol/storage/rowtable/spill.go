package rowtable

// No checkpoint begins within a log entry, so all its writes are in the Table at once. The state machine bounds them, but
// entries of earlier protocols must still be applied as they were logged, and some write gigabytes. So the chunks that
// exceed the Budget by more than spillMarginBytes are in mapped files, which the kernel can write back and evict.

import (
	"runtime"
	"unsafe"
)

const (
	// spillMarginBytes exceeds the dirty and frozen rows of one group whose entries keep their budgets.
	spillMarginBytes = 256 << 20
	spillFileBytes   = 64 << 20
)

// MapFileFunc returns byteCount writable bytes that a temporary file backs, and the function that frees them.
type MapFileFunc func(byteCount int) (memory []byte, unmap func(), err error)

// EnableSpilling precedes the first use of b. mapFile may be nil.
func (b *Budget) EnableSpilling(mapFile MapFileFunc) {
	b.mapFile, b.spillBytes = mapFile, int(b.maxLimitBytes)+spillMarginBytes
}

// spillFile is unmapped once no chunk and no arena refers to it.
type spillFile struct{ unused []byte }

// allocateChunk returns the memory of added, from the heap unless the arena is oversized and the disk has space.
func (a *arena) allocateChunk(added *chunk) unsafe.Pointer {
	if a.budget.mapFile == nil || a.queues[recentQueue].heldBytes+a.queues[hotQueue].heldBytes < a.budget.spillBytes {
		a.spillFile = nil
		return a.budget.allocateMemory(added.capacity)
	}
	if a.spillFile == nil || len(a.spillFile.unused) < added.capacity {
		memory, unmap, err := a.budget.mapFile(max(spillFileBytes, added.capacity))
		if err != nil {
			return a.budget.allocateMemory(added.capacity)
		}
		a.spillFile = &spillFile{memory}
		runtime.AddCleanup(a.spillFile, func(unmap func()) { unmap() }, unmap)
	}
	file := a.spillFile
	memory := unsafe.Pointer(unsafe.SliceData(file.unused))
	added.spillFile, file.unused = file, file.unused[added.capacity:]
	return memory
}
