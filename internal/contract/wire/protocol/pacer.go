package protocol

import (
	"context"
	"time"
)

const (
	// A batch is full with one message for every outstandingPerMessage that await an answer, and with maxPacedCount.
	outstandingPerMessage = 4
	maxPacedCount         = 32
	// maxBatchPause bounds the wait for a full batch, from the previous one.
	maxBatchPause = time.Millisecond
)

// BatchPacer spaces the batches of one direction of a stream, since a batch costs as much as several messages.
// By Little's law, a full batch arrives within a quarter of a request's latency. With fewer than 8 requests
// outstanding, or after maxBatchPause without a batch, a message is sent at once (journal/client-protocol.md).
type BatchPacer struct {
	// isFull holds a token while its condition is true.
	isFull chan struct{}
	timer  *time.Timer
}

// NewBatchPacer returns a pacer for one sender.
func NewBatchPacer() *BatchPacer {
	timer := time.NewTimer(maxBatchPause)
	timer.Stop()
	return &BatchPacer{isFull: make(chan struct{}, 1), timer: timer}
}

// RecordCounts takes the length of the sender's queue and the number of unanswered requests. The caller holds the
// queue's mutex, and calls it whenever the queue has grown or has been taken.
func (p *BatchPacer) RecordCounts(queuedCount, outstandingCount int) {
	// An empty queue is as good as full if one message would fill it.
	if max(queuedCount, 1) >= min(outstandingCount/outstandingPerMessage, maxPacedCount) {
		select {
		case p.isFull <- struct{}{}:
		default:
		}
	} else if len(p.isFull) > 0 {
		select {
		case <-p.isFull:
		default:
		}
	}
}

// WaitForBatch returns once the next batch is full, or maxBatchPause after the previous one's sendTime.
func (p *BatchPacer) WaitForBatch(ctx context.Context, sendTime time.Time) {
	pause := maxBatchPause - time.Since(sendTime)
	if len(p.isFull) > 0 || pause <= 0 {
		return
	}
	p.timer.Reset(pause)
	defer p.timer.Stop()
	select {
	case <-p.isFull:
	case <-p.timer.C:
	case <-ctx.Done():
	}
}
