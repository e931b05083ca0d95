package httpgateway

// HTTP/1.1 pairs a response with its request only by order, so a surplus response would be read as the answer to
// the next call. A response therefore belongs to a call only if it names no other key, and
//
//   - the connection has carried no other call, or
//   - it names the call's key, which no other call on the connection has had.
//
// A connection is kept only after a response that names its key. A listing has no key, so each has its own
// connection. Each line of a bulk answer names a key, which the executor compares. See journal/answer-attribution.md.

import (
	"hash/maphash"
	"net/http"
	"strconv"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	keyFilterBits = 1 << 16
	// maxConnectionCallCount ends a connection when its keyFilter has 5% false positives.
	maxConnectionCallCount = keyFilterBits / 8
)

var keyHashSeed = maphash.MakeSeed()

// keyHash is two bit indexes in a keyFilter.
type keyHash [2]uint16

func hashKey(key string) keyHash {
	hash := maphash.String(keyHashSeed, key)
	return keyHash{uint16(hash), uint16(hash >> 16)}
}

// keyFilter is a Bloom filter of the keys that a connection has carried.
type keyFilter [keyFilterBits / 64]uint64

func (f *keyFilter) addKey(hash keyHash) {
	for _, index := range hash {
		f[index/64] |= 1 << (index % 64)
	}
}

func (f *keyFilter) mayHaveKey(hash keyHash) bool {
	return f[hash[0]/64]&(1<<(hash[0]%64)) != 0 && f[hash[1]/64]&(1<<(hash[1]%64)) != 0
}

// needsNewConnection reports whether no response on a used connection is expected to be attributable to call.
func (e *endpoint) needsNewConnection(call *executor.Call) bool {
	isSingleSend := !call.IsLookup && call.ReceiveLines == nil
	return call.NeedsNewConnection || call.ListQuery != "" || isSingleSend && !e.echoesSendKeys.Load()
}

// canCarryJob reports whether the idle connection has not had the key of next.
// The keys of bulk calls are in no filter, so those share no connection with single calls.
func (w *worker) canCarryJob(next *job) bool {
	if next.call.ReceiveLines != nil {
		return w.usedKeys == nil
	}
	return w.usedKeys != nil && !w.usedKeys.mayHaveKey(next.keyHash)
}

// attributeReply removes from reply whatever may belong to another call than next. headerKey is the
// response's Idempotency-Key. It reports whether the connection may carry another call.
func (w *worker) attributeReply(next *job, reply *executor.Reply, headerKey string) (isReusable bool) {
	call := &next.call
	if call.ReceiveLines != nil {
		return reply.Status == http.StatusOK
	}
	if call.ListQuery != "" {
		return false
	}
	bodyKey := executor.FindAnswerKey(reply.Body)
	hasKey := headerKey != "" || len(bodyKey) > 0
	// The header's draft standard defines its value as a quoted string.
	hasOtherKey := headerKey != "" && headerKey != call.Key && headerKey != strconv.Quote(call.Key) ||
		len(bodyKey) > 0 && string(bodyKey) != call.Key
	if !call.IsLookup && reply.Status/100 == 2 && w.endpoint.echoesSendKeys.Load() != hasKey {
		w.endpoint.echoesSendKeys.Store(hasKey)
	}
	if w.endpoint.isForwarded && !hasKey && reply.Status/100 != 2 {
		*reply = discardProxyReply(reply)
		return false
	}
	if hasOtherKey || !hasKey && w.responseCount > 0 {
		*reply = executor.Reply{Status: reply.Status, RetryAfter: reply.RetryAfter, IsUnattributed: true}
		// An expired credential would otherwise give an unknown outcome to one send on every idle connection.
		w.endpoint.echoesSendKeys.Store(false)
		return false
	}
	if !hasKey {
		return false
	}
	if w.usedKeys == nil {
		w.usedKeys = &keyFilter{}
	}
	w.usedKeys.addKey(next.keyHash)
	// After a front end's timeout, the real answer may follow and would cost the next call its outcome.
	return reply.Status < http.StatusInternalServerError && reply.Status != http.StatusRequestTimeout &&
		w.responseCount+1 < maxConnectionCallCount
}
