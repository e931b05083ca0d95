package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// ratePerSender is the rate that one goroutine generates, encodes and sends with time to spare.
	ratePerSender = 15_000
	// minSleep bounds a sender's wake-ups; the delay that it causes counts as latency.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds the time that a sender takes to notice the end of its context.
	maxSleep = 50 * time.Millisecond
)

// generateArrivals calls send for each arrival of a Poisson process between
// start and end, from several goroutines. An arrival keeps its intended time
// when send or the scheduler is slow, so that no delay is omitted.
func generateArrivals(ctx context.Context, seed uint64, rate int, start, end time.Time, send func(intendedTime time.Time)) {
	senderCount := (rate + ratePerSender - 1) / ratePerSender
	meanInterval := float64(senderCount) * float64(time.Second) / float64(rate)
	var senders sync.WaitGroup
	for senderIndex := range senderCount {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(senderIndex)))
			for intendedTime := start; ; {
				intendedTime = intendedTime.Add(time.Duration(random.ExpFloat64() * meanInterval))
				if !intendedTime.Before(end) || !sleepUntil(ctx, intendedTime) {
					return
				}
				send(intendedTime)
			}
		})
	}
	senders.Wait()
}

// sleepUntil returns false if ctx has ended. It sleeps in a system call,
// because the timers of an idle Go runtime are rounded up to a millisecond.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(max(remaining, minSleep), maxSleep)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // The loop handles EINTR.
	}
	return false
}
