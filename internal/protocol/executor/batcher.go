package executor

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

const (
	// batchInterval is the time between two batches, unless one reaches maxBatchBytes.
	batchInterval = 10 * time.Millisecond
	maxBatchBytes = 256 << 10
)

// batcher gathers the items of one message. It is safe for concurrent use.
type batcher[Item any] struct {
	loop loop.Loop
	// sendBatch runs on loop, with at least one item.
	sendBatch func([]Item)

	mutex        sync.Mutex
	items        []Item
	byteCount    int
	isTimerArmed bool
}

func (b *batcher[Item]) addItem(item Item, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.items, b.byteCount = append(b.items, item), b.byteCount+byteCount
	if b.byteCount >= maxBatchBytes {
		full := b.items
		b.items, b.byteCount = nil, 0
		b.loop.Post(func() { b.sendBatch(full) })
	} else if !b.isTimerArmed {
		b.isTimerArmed = true
		b.loop.PostAfter(batchInterval-b.loop.GetElapsed()%batchInterval, b.flushItems)
	}
}

func (b *batcher[Item]) flushItems() {
	b.mutex.Lock()
	items := b.items
	b.items, b.byteCount, b.isTimerArmed = make([]Item, 0, len(items)), 0, false
	b.mutex.Unlock()
	if len(items) > 0 {
		b.sendBatch(items)
	}
}
