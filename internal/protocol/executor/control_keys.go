package executor

// A control look-up shows that the gateway can read another payment than the one whose look-ups fail. A key
// that no payment has shows less, since a gateway may state not_found without the store that has failed.

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// maxControlScanCount bounds the payments that one selection reads.
	maxControlScanCount = 16
	// unusedControlKey has the form of an idempotency key, for a hash of zeros.
	unusedControlKey = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
)

// recentKeys has two keys of payments that any partition of a node has looked up at one gateway, the last found one first.
// It is safe for concurrent use.
type recentKeys struct {
	mutex sync.Mutex
	keys  []string
}

// recordLookup lets a key that was not found replace no other.
func (r *recentKeys) recordLookup(key string, isFound, needsReview bool) {
	const maxKeyCount = 2
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch r.keys = slices.DeleteFunc(r.keys, func(recent string) bool { return recent == key }); {
	case isFound:
		r.keys = slices.Insert(r.keys, 0, key)
	case !needsReview:
		r.keys = append(r.keys, key)
	}
	r.keys = r.keys[:min(len(r.keys), maxKeyCount)]
}

// findOtherKey returns "" if there is none.
func (r *recentKeys) findOtherKey(key string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.IndexFunc(r.keys, func(recent string) bool { return recent != key }); index >= 0 {
		return r.keys[index]
	}
	return ""
}

// selectControlKey returns the other key that the gateway is the most likely to find. Each call continues the scan of the last one.
func (p *paymentPoller) selectControlKey(failedKey string) string {
	var confirmedKey, unconfirmedKey string
	scanCount := 0
	visit := func(payment *wire.TrackedPayment) bool {
		key := strings.Clone(payment.Intent.Key)
		p.controlCursor, scanCount = key+"\x00", scanCount+1
		switch {
		// A payment without a due time has no outcome yet, or needs review.
		case key == failedKey || payment.DueUnixNanos == 0 || !payment.NeedsLookup():
		case payment.UnconfirmedUnixNanos == 0:
			confirmedKey = key
		default:
			unconfirmedKey = key
		}
		return confirmedKey == "" && scanCount < maxControlScanCount
	}
	for _, firstKey := range slices.Compact([]string{p.controlCursor, ""}) {
		if confirmedKey == "" && scanCount < maxControlScanCount {
			p.executor.outbox.ScanPayments(p.limiter.gateway.Name, firstKey, visit)
		}
	}
	return cmp.Or(confirmedKey, p.limiter.recentKeys.findOtherKey(failedKey), unconfirmedKey, unusedControlKey)
}
