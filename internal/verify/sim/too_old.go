package sim

// too_old is final, so the checks accept it only beyond the dedup retention or behind the fence of a cold start.

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/clockguard"
)

// fenceMargin is the lead of a fence over the time of its cold start.
const fenceMargin = time.Second + 2*clockguard.MaxSkew + time.Millisecond

// fencedAttempt got too_old within the retention.
type fencedAttempt struct {
	claimIndex                     int
	idUnixNanos, responseUnixNanos int64
}

// verifyTooOld takes the time at which the refused attempt was sent.
func (w *workload) verifyTooOld(c *claim, sendTime time.Duration) {
	idUnixNanos := int64(binary.BigEndian.Uint64(c.command.Id)>>16) * int64(time.Millisecond)
	age := time.Duration(w.GetUnixNanos() - idUnixNanos)
	if age > dedupRetention-clockguard.MaxSkew {
		return
	}
	w.require(c.receipt == nil || c.firstReceiptTime >= sendTime || w.mayBeLost(c),
		"P1: claim %d has a receipt at %s, but got too_old at the age of %s", c.index, receiptPosition{c.receipt}, age)
	w.fencedAttempts = append(w.fencedAttempts, fencedAttempt{c.index, idUnixNanos, w.GetUnixNanos()})
}

// verifyFencedAttempts requires that the audit trees have been read.
func (v *verifier) verifyFencedAttempts() {
	for _, attempt := range v.workload.fencedAttempts {
		responseTime := v.convertToElapsed(attempt.responseUnixNanos)
		hasColdStart := slices.ContainsFunc(v.coldStartUnixNanos, func(unixNanos int64) bool {
			return unixNanos-int64(clockguard.MaxSkew) <= attempt.responseUnixNanos &&
				attempt.idUnixNanos <= unixNanos+int64(fenceMargin+clockguard.MaxSkew)
		})
		v.require(hasColdStart || v.nemesis.mayBeDiscarded(responseTime, 0),
			"claim %d got too_old at %s, within the retention and without a cold start", attempt.claimIndex, responseTime)
	}
}
