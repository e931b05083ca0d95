package executor

// Intents become stable in steps of up to one segment interval, on all partitions at the same moment. Sent at once, each step would
// occupy the processors that receipts need. Its intents therefore leave at slightly above the rate of their creation
// (journal/output-commit.md). The oldest one leaves at once, so the longest delay grows by at most pacingStep.

import "time"

const (
	// pacingSpeedup is the rate of first sends, relative to the rate at which their intents were created. Its excess
	// over 1 shortens the delay after a slow segment, but is also the share of each segment interval in which nothing is sent.
	pacingSpeedup = 1.02
	// pacingStep is the interval at which paced intents become due, at the same moment on all partitions of a node. Calls
	// that leave together share their wake-ups, in this process and in the gateway (journal/single-gateway-calls.md).
	pacingStep = 20 * time.Millisecond
	// maxPacedAge exceeds the normal wait for the archive. An older intent is part of a backlog, which drains at full speed.
	maxPacedAge = 4 * time.Second
)

// sendPacer spreads the first sends of one window. Its zero value delays nothing.
type sendPacer struct {
	// waitTime is when the oldest unsent intent was last found unstable, or 0. createdTime is that intent's. Both are monotonic.
	waitTime, createdTime time.Duration
}

// recordWait takes the createdTime of the oldest unsent intent, which is still unstable.
// A wait of maxPacedAge is an outage of the archive, and must not delay the intents that follow it.
func (p *sendPacer) recordWait(createdTime, now time.Duration) {
	if *p = (sendPacer{}); now-createdTime < maxPacedAge {
		p.waitTime, p.createdTime = now, createdTime
	}
}

// isDue reports whether an intent that was created at createdTime may be sent now.
func (p sendPacer) isDue(createdTime, now time.Duration) bool {
	age := now - createdTime
	return p.waitTime == 0 || age < 0 || age >= maxPacedAge ||
		float64(createdTime-p.createdTime) <= pacingSpeedup*float64(max(now-now%pacingStep-p.waitTime, 0))
}
