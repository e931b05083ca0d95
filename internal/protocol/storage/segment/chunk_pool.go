package segment

import "sync"

const (
	// Each size of pooled chunks is four times the previous one.
	minChunkBytes  = 4 << 10
	chunkSizeCount = 5
	maxChunkBytes  = minChunkBytes << (2 * (chunkSizeCount - 1))
)

// chunkPools are shared by all groups, so that an idle one keeps no memory and a busy one causes no page fault.
var chunkPools [chunkSizeCount]sync.Pool

// allocateChunk returns an empty slice for at least byteCount bytes.
func allocateChunk(byteCount int) []byte {
	for index := range chunkPools {
		if chunkBytes := minChunkBytes << (2 * index); byteCount <= chunkBytes {
			if chunk, isPooled := chunkPools[index].Get().(*[]byte); isPooled {
				return (*chunk)[:0]
			}
			return make([]byte, 0, chunkBytes)
		}
	}
	return make([]byte, 0, byteCount)
}

func freeChunk(chunk []byte) {
	for index := range chunkPools {
		if cap(chunk) == minChunkBytes<<(2*index) {
			chunkPools[index].Put(&chunk)
			return
		}
	}
}
