package sandbox

import (
	"bytes"
	"fmt"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"golang.org/x/sys/unix"

	"github.com/nivara-health/quorate/internal/process/sandbox/rewrite"
)

// linearMemory backs one instance. It maps the whole memory limit at once,
// outside the Go heap, so it never moves and only written pages are resident.
//
// Between invocations the cards are zero, guest equals the image, and the rest
// of the mapping is zero.
type linearMemory struct {
	mapping []byte
	// cards is the card table and the line table, at the start of mapping. The line table is not reset between invocations.
	cards []byte
	// guest is the memory that the guest can address now. It follows cards.
	guest []byte
	// written holds the ranges that collectWritten has found, until they are restored.
	written []byteRange
	// peakGuestBytes is the greatest length that guest has had.
	peakGuestBytes int
	// isResizing makes Reallocate keep the length of guest.
	isResizing bool
}

// byteRange is the guest addresses from start to before end. It may exceed guest memory.
type byteRange struct{ start, end uint32 }

func newLinearMemory(reservedBytes int, limitPages uint32) (*linearMemory, error) {
	length := reservedBytes + int(limitPages)*rewrite.PageBytes
	mapping, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of guest memory: %w", length, err)
	}
	return &linearMemory{mapping: mapping, cards: mapping[:reservedBytes]}, nil
}

// Allocate implements experimental.MemoryAllocator.
func (m *linearMemory) Allocate(_, _ uint64) experimental.LinearMemory {
	return m
}

// Reallocate implements experimental.LinearMemory. It enforces the memory limit.
func (m *linearMemory) Reallocate(size uint64) []byte {
	if m.isResizing {
		size = uint64(len(m.cards) + len(m.guest))
	} else if size > uint64(len(m.mapping)) {
		return nil
	}
	m.guest = m.mapping[len(m.cards):size]
	m.peakGuestBytes = max(m.peakGuestBytes, len(m.guest))
	return m.mapping[:size:size]
}

// Free implements experimental.LinearMemory. The instance calls unmap itself,
// because wazero does not call Free after every failed instantiation.
func (m *linearMemory) Free() {}

func (m *linearMemory) unmap() {
	// Munmap fails only for a slice that Mmap did not return.
	_ = unix.Munmap(m.mapping)
	*m = linearMemory{}
}

// resize sets the length of guest memory and reports whether the engine adopted
// it. Wasm has no instruction to shrink memory, but wazero takes the length of
// whatever slice Reallocate returns.
func (m *linearMemory) resize(engineMemory api.Memory, length int) bool {
	if length == len(m.guest) {
		return true
	}
	m.guest, m.isResizing = m.mapping[len(m.cards):][:length], true
	engineMemory.Grow(1)
	m.isResizing = false
	return int(engineMemory.Size()) == len(m.cards)+length
}

// load copies image into zeroed memory, leaving its zero pages untouched.
func (m *linearMemory) load(image []byte) {
	var zeroPage [4096]byte
	for start := 0; start < len(image); start += len(zeroPage) {
		if page := image[start:][:len(zeroPage)]; !bytes.Equal(page, zeroPage[:]) {
			copy(m.guest[start:], page)
		}
	}
}

// markWritten records a write by the host.
func (m *linearMemory) markWritten(address, length int) {
	for card := address / rewrite.CardBytes; card*rewrite.CardBytes < address+length; card++ {
		m.cards[card] = rewrite.CardMark
	}
}

// collectWritten clears the cards, and appends to written the ranges that they stood for, in ascending order.
func (m *linearMemory) collectWritten() {
	cards := m.getActiveCards()
	for end := 0; ; {
		distance := bytes.IndexByte(cards[end:], rewrite.CardMark)
		if distance < 0 {
			return
		}
		first := end + distance
		for end = first; end < len(cards) && cards[end] != 0; end++ {
			cards[end] = 0
		}
		start := max(first*rewrite.CardBytes-rewrite.CardPrefixBytes, 0)
		m.written = append(m.written, byteRange{uint32(start), uint32(end*rewrite.CardBytes + rewrite.CardSuffixBytes)})
	}
}

// restoreWritten undoes every write since memory last equalled image. It requires collectWritten.
func (m *linearMemory) restoreWritten(image []byte) {
	for _, written := range m.written {
		m.restoreRange(image, int(written.start), int(written.end))
	}
	m.written = m.written[:0]
}

// restoreAll has the effect of restoreWritten, without relying on the card table.
func (m *linearMemory) restoreAll(image []byte) {
	m.written = m.written[:0]
	m.restoreRange(image, 0, len(m.guest))
}

func (m *linearMemory) getActiveCards() []byte {
	return m.cards[:len(m.guest)/rewrite.CardBytes]
}

func (m *linearMemory) restoreRange(image []byte, start, end int) {
	end = min(end, len(m.guest))
	if start < len(image) {
		start += copy(m.guest[start:end], image[start:])
	}
	clear(m.guest[start:end])
}
