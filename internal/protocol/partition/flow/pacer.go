package flow

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The slot is minSlot from minPacedItemRate items a second, and doubles with the rate up to maxSlot.
	minPacedItemRate = 2000
	minSlot          = 500 * time.Microsecond
	maxSlot          = 4 * time.Millisecond
	rateWindow       = 100 * time.Millisecond
)

// Pacer limits how often the leaders of a busy node propose. An entry costs a
// replica as much as several commands, so each leader proposes at most once in
// a slot of the wall clock. Slots are aligned, so all groups share their writes
// and syncs. No partition waits on a lightly loaded node.
//
// One Pacer serves all the partitions of a node, and is safe for concurrent use.
type Pacer struct {
	slotNanos      atomic.Int64
	totalItemCount atomic.Uint64

	mutex       sync.Mutex
	windowStart time.Duration
	itemCount   int
}

// RecordItems counts the items of an entry that any replica has applied at the monotonic time now.
func (p *Pacer) RecordItems(itemCount int, now time.Duration) {
	p.totalItemCount.Add(uint64(itemCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.itemCount += itemCount
	elapsed := now - p.windowStart
	if elapsed < rateWindow {
		return
	}
	var slot time.Duration
	if multiple := uint(float64(p.itemCount) / elapsed.Seconds() / minPacedItemRate); multiple > 0 {
		slot = min(minSlot<<(bits.Len(multiple)-1), maxSlot)
	}
	p.slotNanos.Store(int64(slot))
	p.windowStart, p.itemCount = now, 0
}

// GetDelay returns how long a leader that last proposed at lastUnixNanos must wait at unixNanos.
func (p *Pacer) GetDelay(lastUnixNanos, unixNanos int64) time.Duration {
	slot := p.slotNanos.Load()
	if slot == 0 || lastUnixNanos/slot != unixNanos/slot {
		return 0
	}
	return time.Duration(slot - unixNanos%slot)
}

// GetTotalItemCount counts the items of all calls of RecordItems.
func (p *Pacer) GetTotalItemCount() uint64 { return p.totalItemCount.Load() }
