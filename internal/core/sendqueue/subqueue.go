package sendqueue

// From protocol 2 the send queue is divided by receiver and sender, and retries are apart
// from first runs. A backlog therefore delays only sends between the same two modules.

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

// subqueueSuffixBytes is the size of a key's generation, due time and command ID.
const subqueueSuffixBytes = 16 + state.CommandIDBytes

// Subqueue locates the sends that its summary counts. Invariant: QueuedCount is the number of its keys.
type Subqueue struct{ *wire.Subqueue }

// QueuedSend is a stored send. byteCount is the size of its value.
type QueuedSend struct {
	*corepb.Send
	Generation uint64
	byteCount  int
}

func getReceiverModule(send *corepb.Send) string {
	if send.ReceiverModule != "" {
		return send.ReceiverModule
	}
	return send.Command.GetModule()
}

// openSubqueue returns the subqueue of send, which it adds to queue if necessary.
func openSubqueue(queue *wire.SendQueueState, send *corepb.Send) Subqueue {
	receiver, isRetry := getReceiverModule(send), send.Failure != nil
	for _, summary := range queue.Subqueues {
		if summary.ReceiverModule == receiver && summary.SenderModule == send.SenderModule &&
			summary.IsRetry == isRetry {
			return Subqueue{summary}
		}
	}
	// The strings of send may alias a log entry.
	summary := &wire.Subqueue{
		ReceiverModule: strings.Clone(receiver), SenderModule: strings.Clone(send.SenderModule), IsRetry: isRetry,
		FirstDueUnixNanos: math.MaxInt64,
	}
	queue.Subqueues = append(queue.Subqueues, summary)
	return Subqueue{summary}
}

// RequeueSubqueue moves served behind the other subqueues, which may share its throttle, or removes it if it is empty.
func RequeueSubqueue(queue *wire.SendQueueState, served Subqueue) {
	index := slices.Index(queue.Subqueues, served.Subqueue)
	if queue.Subqueues = slices.Delete(queue.Subqueues, index, index+1); served.QueuedCount > 0 {
		queue.Subqueues = append(queue.Subqueues, served.Subqueue)
	}
}

func makeSubqueueClassPrefix(isRetry bool) []byte {
	prefix := append(make([]byte, 0, 64+subqueueSuffixBytes), state.SubqueuePrefix, 0)
	if isRetry {
		prefix[1] = 1
	}
	return prefix
}

func (s Subqueue) makeKey(generation uint64, dueUnixNanos int64, id []byte) []byte {
	key := append(append(makeSubqueueClassPrefix(s.IsRetry), s.ReceiverModule...), 0)
	key = binary.BigEndian.AppendUint64(append(append(key, s.SenderModule...), 0), generation)
	return append(binary.BigEndian.AppendUint64(key, uint64(dueUnixNanos)), id...)
}

// GetBudgetKey returns the budget of every send in s.
func (s Subqueue) GetBudgetKey() BudgetKey {
	return BudgetKey{Module: s.ReceiverModule, IsRetry: s.IsRetry}
}

// GetDueTime returns a time before which no send of s is due.
func (s Subqueue) GetDueTime() int64 {
	if s.FirstGeneration < s.Generation {
		return 0
	}
	return s.FirstDueUnixNanos
}

// LowerFirstKey makes the next scan start at or before generation and DueUnixNanos.
func (s Subqueue) LowerFirstKey(generation uint64, dueUnixNanos int64) {
	if generation < s.FirstGeneration || generation == s.FirstGeneration && dueUnixNanos < s.FirstDueUnixNanos {
		s.FirstGeneration, s.FirstDueUnixNanos = generation, dueUnixNanos
	}
}

// addSend counts send and returns the key under which the caller stores it.
func (s Subqueue) addSend(send *corepb.Send, byteCount int) []byte {
	s.QueuedCount++
	s.QueuedBytes += uint64(byteCount)
	s.LowerFirstKey(s.Generation, send.DueUnixNanos)
	return s.makeKey(s.Generation, send.DueUnixNanos, send.Command.Id)
}

// RemoveSend reverses addSend, and returns the key that the caller deletes.
func (s Subqueue) RemoveSend(send QueuedSend) []byte {
	s.QueuedCount--
	s.QueuedBytes -= uint64(send.byteCount)
	return s.makeKey(send.Generation, send.DueUnixNanos, send.Command.GetId())
}

// ReadDueSends returns one entry's share of the due sends, and moves the first key past them.
// The caller removes them in order, and calls LowerFirstKey with the first that it leaves.
func (q *Queue) ReadDueSends(s Subqueue) (due []QueuedSend) {
	// Starting at the first live key skips the deleted ones.
	start, byteCount := s.makeKey(s.FirstGeneration, s.FirstDueUnixNanos, nil), 0
	end := kv.GetPrefixEnd(start[:len(start)+state.CommandIDBytes-subqueueSuffixBytes])
	s.FirstGeneration, s.FirstDueUnixNanos = s.Generation, math.MaxInt64
	q.store.Scan(start, end, func(key, value []byte) bool {
		suffix := key[len(key)-subqueueSuffixBytes:]
		generation, dueUnixNanos := binary.BigEndian.Uint64(suffix), int64(binary.BigEndian.Uint64(suffix[8:]))
		isDue := generation < s.Generation || dueUnixNanos <= q.metadata.LogUnixNanos
		if !isDue || len(due) == MaxSendsPerEntry || byteCount >= maxSendBytesPerEntry {
			s.LowerFirstKey(generation, dueUnixNanos)
			return false
		}
		send := &corepb.Send{}
		q.store.DecodeRecord(key, value, send)
		due, byteCount = append(due, QueuedSend{send, generation, len(value)}), byteCount+len(value)
		return true
	})
	return due
}
