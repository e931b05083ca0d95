package flow

import (
	"sync"
	"time"
)

const (
	// The window is the number of answers in the last bucketCount buckets, which span half of the request timeout.
	bucketCount    = 7
	bucketDuration = 100 * time.Millisecond
	// minWindowCount admits a burst to an idle node.
	minWindowCount = 4096
	// exemptCount requests of each partition ignore the window, so that a stalled partition cannot stop the others.
	exemptCount = 16
)

// NodeWindow bounds the unanswered requests of all partitions of a node by its recent throughput. It is safe for concurrent use.
type NodeWindow struct {
	mutex           sync.Mutex
	unansweredCount int
	// answerCounts is a ring, whose newest element is at bucketNumber modulo bucketCount.
	answerCounts [bucketCount]int
	bucketNumber int64
}

// tryAcquire counts one more unanswered request, unless the window is full and isExempt is false. w may be nil.
func (w *NodeWindow) tryAcquire(isExempt bool, now time.Duration) bool {
	if w == nil {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	currentNumber := int64(now / bucketDuration)
	for w.bucketNumber = max(w.bucketNumber, currentNumber-bucketCount); w.bucketNumber < currentNumber; {
		w.bucketNumber++
		w.answerCounts[w.bucketNumber%bucketCount] = 0
	}
	answerCount := 0
	for _, count := range w.answerCounts {
		answerCount += count
	}
	if !isExempt && w.unansweredCount >= max(answerCount, minWindowCount) {
		return false
	}
	w.unansweredCount++
	return true
}

func (w *NodeWindow) recordAnswer() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unansweredCount--
	w.answerCounts[w.bucketNumber%bucketCount]++
}
