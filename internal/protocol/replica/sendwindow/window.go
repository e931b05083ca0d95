// Package sendwindow sizes the window of a bulk transfer to its bandwidth times its round trip.
//
// The window doubles with each round trip while acknowledgements take little longer than the quickest one. Once they
// take longer, a queue has formed on the link or at the receiver, and it shrinks. Transfers that share either thus share it.
package sendwindow

import "time"

// Window holds the messages that a receiver has not acknowledged. Each has a position, and those rise.
type Window struct {
	minBytes, maxBytes, limitBytes int
	messages                       []message
	unackedBytes                   int
	// minRoundTrip is 0 before the first acknowledgement.
	minRoundTrip time.Duration
}

type message struct {
	position  uint64
	byteCount int
	sendTime  time.Duration
}

// New returns an empty Window of minBytes.
func New(minBytes, maxBytes int) *Window {
	return &Window{minBytes: minBytes, maxBytes: maxBytes, limitBytes: minBytes}
}

// GetFreeBytes returns how much more may be sent, which is negative after the Window has shrunk.
func (w *Window) GetFreeBytes() int { return w.limitBytes - w.unackedBytes }

// AddMessage records the first send of a message.
func (w *Window) AddMessage(position uint64, byteCount int, now time.Duration) {
	w.messages = append(w.messages, message{position, byteCount, now})
	w.unackedBytes += byteCount
}

// ObserveAck removes the messages up to position.
func (w *Window) ObserveAck(position uint64, now time.Duration) {
	for ; len(w.messages) > 0 && w.messages[0].position <= position; w.messages = w.messages[1:] {
		acked := w.messages[0]
		roundTrip := max(now-acked.sendTime, 1)
		if w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
			w.minRoundTrip = roundTrip
		}
		if w.unackedBytes -= acked.byteCount; roundTrip <= w.minRoundTrip*3/2 {
			w.limitBytes = min(w.limitBytes+acked.byteCount, w.maxBytes)
		} else {
			w.limitBytes = max(w.limitBytes-acked.byteCount/2, w.minBytes)
		}
	}
}
