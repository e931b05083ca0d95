package protocol

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A batch is full with one message for every outstandingPerMessage that await an answer, and with maxPacedCount.
	outstandingPerMessage = 4
	maxPacedCount         = 32
	// maxBatchPause bounds the wait for a full batch, from the previous one.
	maxBatchPause = time.Millisecond

	// A busy node asks its clients for a pause of up to maxRequestedPause. It ends early at minBusyBatchCount
	// requests, or with fewer than minBusyOutstandingCount unanswered ones (journal/hot-leader.md).
	maxRequestedPause       = 4 * time.Millisecond
	minBusyBatchCount       = 4
	minBusyOutstandingCount = 2
)

// BatchPacer spaces the batches of one direction of a stream, since a batch costs as much as several messages.
// By Little's law, a full batch arrives within a quarter of a request's latency. With fewer than 8 requests
// outstanding, or after maxBatchPause without a batch, a message is sent at once (journal/client-protocol.md).
type BatchPacer struct {
	// Each of these two holds a token while its condition is true.
	isFull, endsRequestedPause chan struct{}
	timer                      *time.Timer
	// requestedPause is a time.Duration.
	requestedPause atomic.Int64
}

// NewBatchPacer returns a pacer for one sender.
func NewBatchPacer() *BatchPacer {
	timer := time.NewTimer(maxBatchPause)
	timer.Stop()
	return &BatchPacer{isFull: make(chan struct{}, 1), endsRequestedPause: make(chan struct{}, 1), timer: timer}
}

// RecordCounts takes the length of the sender's queue and the number of unanswered requests. The caller holds the
// queue's mutex, and calls it whenever the queue has grown or has been taken.
func (p *BatchPacer) RecordCounts(queuedCount, outstandingCount int) {
	// An empty queue is as good as full if one message would fill it.
	setSignal(p.isFull, max(queuedCount, 1) >= min(outstandingCount/outstandingPerMessage, maxPacedCount))
	setSignal(p.endsRequestedPause, queuedCount >= minBusyBatchCount || outstandingCount < minBusyOutstandingCount)
}

func setSignal(signal chan struct{}, isSet bool) {
	if isSet {
		select {
		case signal <- struct{}{}:
		default:
		}
	} else if len(signal) > 0 {
		select {
		case <-signal:
		default:
		}
	}
}

// GetRequestedPause returns the pause that a node asks of its clients while busyShare of its processors is in use.
// It grows as the wait for a processor does, by busyShare/(1-busyShare), and is 0 below one half.
func GetRequestedPause(busyShare float64) time.Duration {
	if busyShare < 0.5 {
		return 0
	}
	return time.Duration(min(float64(maxBatchPause)*busyShare/(1-busyShare), float64(maxRequestedPause)))
}

// SetRequestedPause takes the receiver's GetRequestedPause. It is safe for concurrent use.
func (p *BatchPacer) SetRequestedPause(pause time.Duration) {
	p.requestedPause.Store(int64(min(pause, maxRequestedPause)))
}

// WaitForBatch follows the sending of a batch. It returns once the next is full or maxBatchPause has passed,
// and the pause that the receiver has requested has ended.
func (p *BatchPacer) WaitForBatch(ctx context.Context) {
	requestedPause := time.Duration(p.requestedPause.Load())
	if requestedPause == 0 {
		p.waitForSignal(ctx, p.isFull, maxBatchPause)
		return
	}
	start := time.Now()
	p.waitForSignal(ctx, p.isFull, maxBatchPause)
	p.waitForSignal(ctx, p.endsRequestedPause, requestedPause-time.Since(start))
}

func (p *BatchPacer) waitForSignal(ctx context.Context, signal chan struct{}, timeout time.Duration) {
	if len(signal) > 0 || timeout <= 0 {
		return
	}
	p.timer.Reset(timeout)
	defer p.timer.Stop()
	select {
	case <-signal:
	case <-p.timer.C:
	case <-ctx.Done():
	}
}
