package state

import (
	"github.com/nivara-health/quorate/internal/library/audit"
)

// Buffers is working memory. Nothing in it is state, and nothing that points into it may outlive one call of a Machine.
type Buffers struct {
	Digester                              audit.Digester
	KeyBuffer, ValueBuffer, MessageBuffer []byte
	CodeHashes                            []audit.Hash
	checksumBuffer                        []byte
}

// BufferSlot holds a Machine's current Buffers. Components refer to the slot, since each entry borrows other Buffers.
type BufferSlot struct{ *Buffers }

// ReleaseLargeBuffers drops the buffers above MaxReusedBufferBytes.
func (s *Buffers) ReleaseLargeBuffers() {
	s.KeyBuffer, s.ValueBuffer = ResetBuffer(s.KeyBuffer), ResetBuffer(s.ValueBuffer)
	s.MessageBuffer, s.checksumBuffer = ResetBuffer(s.MessageBuffer), ResetBuffer(s.checksumBuffer)
}

// MaxReusedBufferBytes bounds the buffers that one run or record leaves to the next.
const MaxReusedBufferBytes = 64 << 10

// ResetBuffer returns buffer emptied, or nil if it is too large to keep.
func ResetBuffer(buffer []byte) []byte {
	if cap(buffer) > MaxReusedBufferBytes {
		return nil
	}
	return buffer[:0]
}
