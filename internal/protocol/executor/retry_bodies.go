package executor

// Intents that wait for a retry keep at most half of maxWindowBytes in memory, so that they keep no other intent out.

import "github.com/nivara-health/quorate/internal/contract/wire"

func (w *window) evictBody(d *delivery) {
	if w.byteCount > maxWindowBytes/2 {
		d.body, d.evictedBytes = nil, len(d.body)
		w.byteCount, w.evictedBytes = w.byteCount-d.evictedBytes, w.evictedBytes+d.evictedBytes
	}
}

// reloadBody returns false if the body of d is evicted and cannot be read.
func (w *window) reloadBody(d *delivery) bool {
	if d.evictedBytes == 0 {
		return true
	}
	outbox := w.executor.outbox
	outbox.ScanPendingIntents(w.limiter.gateway.Name, d.sequence, func(intent *wire.Intent) bool {
		if body, err := outbox.EncodePayload(intent); err == nil && intent.Sequence == d.sequence {
			w.byteCount, w.evictedBytes = w.byteCount+len(body), w.evictedBytes-d.evictedBytes
			d.body, d.evictedBytes = body, 0
		}
		return false
	})
	return d.evictedBytes == 0
}

// countLoadableDue returns the length of the prefix of due whose bodies fit into twice maxWindowBytes.
func (w *window) countLoadableDue() int {
	if availableBytes := 2*maxWindowBytes - w.byteCount; w.evictedBytes > availableBytes {
		for index, d := range w.due {
			if availableBytes -= d.evictedBytes; availableBytes < 0 && d.evictedBytes > 0 {
				return index
			}
		}
	}
	return len(w.due)
}
