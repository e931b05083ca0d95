package client

// A busy node proposes commands only at its ticks, so a batch that arrives earlier than the last before a tick
// gains nothing, and costs the node a wake-up. The node echoes each batch's send time, moved to where the batch would have
// arrived exactly at a tick. That needs neither a common clock nor an estimate of the round trip. See journal/client-protocol.md.

import (
	"context"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// tickLead covers the runtime's timers, which are up to 1 ms late, and the jitter of the network.
	tickLead = 1500 * time.Microsecond
	// maxTickInterval bounds the delay that a node can ask for.
	maxTickInterval = 25 * time.Millisecond
	// maxDelayedCount commands fill an entry, which waits for no tick.
	maxDelayedCount = 128
)

// tickPacer times the batches of one node's stream. Its times count from origin.
type tickPacer struct {
	origin time.Time
	// isUrgent holds a token while a queued request must not wait for the tick.
	isUrgent chan struct{}

	mutex sync.Mutex
	// A batch that is sent at tickSendTime, or any multiple of interval later, arrives at a tick. interval is 0 without ticks.
	tickSendTime, interval time.Duration

	// These belong to the sender. isAligned is true if the last wait has lasted until its send time.
	timer     *time.Timer
	isAligned bool
}

func newTickPacer() *tickPacer {
	timer := time.NewTimer(maxTickInterval)
	timer.Stop()
	return &tickPacer{origin: time.Now(), isUrgent: make(chan struct{}, 1), timer: timer}
}

// getSendMicros returns the value of RequestBatch.send_micros.
func (p *tickPacer) getSendMicros() uint64 { return uint64(time.Since(p.origin).Microseconds()) + 1 }

func (p *tickPacer) recordTick(batch *wire.ResponseBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tickSendTime = time.Duration(batch.TickSendMicros) * time.Microsecond
	p.interval = min(time.Duration(batch.TickIntervalMicros)*time.Microsecond, maxTickInterval)
}

// recordQueued follows the queueing of pending, with which the queue has queuedCount calls. The caller holds the queue's mutex.
func (p *tickPacer) recordQueued(pending *call, queuedCount int) {
	if pending.request.GetCommand() == nil || queuedCount >= maxDelayedCount {
		p.setUrgent(true)
	}
}

// setUrgent requires the queue's mutex.
func (p *tickPacer) setUrgent(isUrgent bool) {
	select {
	case <-p.isUrgent:
	default:
	}
	if isUrgent {
		p.isUrgent <- struct{}{}
	}
}

// waitForTick follows the sending of a batch. It returns true at the time to send for the next tick,
// and false at once if the ticks are too short to aim at, or as soon as a request is urgent.
func (p *tickPacer) waitForTick(ctx context.Context) bool {
	p.mutex.Lock()
	sendTime, interval := p.tickSendTime-tickLead, p.interval
	p.mutex.Unlock()
	wasAligned := p.isAligned
	if p.isAligned = false; interval <= 2*tickLead || len(p.isUrgent) > 0 {
		return false
	}
	delay := interval - ((time.Since(p.origin)-sendTime)%interval+interval)%interval
	if wasAligned && delay < interval/4 {
		delay += interval // A new sample has moved the send time of the tick that the last batch was for.
	}
	p.timer.Reset(delay)
	defer p.timer.Stop()
	select {
	case <-p.timer.C:
		p.isAligned = true
	case <-p.isUrgent:
	case <-ctx.Done():
	}
	return p.isAligned
}
