package executor

// Intents that wait for a retry keep at most half of their window's limit in memory, so that they keep no other intent out.

import "github.com/nivara-health/quorate/internal/contract/wire"

func (w *window) evictBody(d *delivery) {
	if d.isReloaded || w.byteCount > w.getByteLimit()/2 {
		w.releaseBody(d)
		d.body, d.evictedBytes = nil, len(d.body)
		w.evictedBytes += d.evictedBytes
	}
}

// releaseBody ends the charge for the body of d.
func (w *window) releaseBody(d *delivery) {
	if w.addBodyBytes(-len(d.body)); d.isReloaded {
		w.reloadedBytes, d.isReloaded = w.reloadedBytes-len(d.body), false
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
			w.addBodyBytes(len(body))
			w.reloadedBytes, w.evictedBytes = w.reloadedBytes+len(body), w.evictedBytes-d.evictedBytes
			d.body, d.evictedBytes, d.isReloaded = body, 0, true
		}
		return false
	})
	return d.evictedBytes == 0
}

// countLoadableDue returns the length of the prefix of due whose bodies may be reloaded.
// Those have a limit of their own, so that unsent intents keep no retry out.
func (w *window) countLoadableDue() int {
	if availableBytes := w.getByteLimit() - w.reloadedBytes; w.evictedBytes > max(availableBytes, 0) {
		for index, d := range w.due {
			if availableBytes <= 0 && d.evictedBytes > 0 {
				return index
			}
			availableBytes -= d.evictedBytes
		}
	}
	return len(w.due)
}
