package bench

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

// maxDelaySampleCount bounds the claims of one trial whose payout delay is measured.
const maxDelaySampleCount = 100_000

// payoutDelayRecorder measures the time from a claim's receipt to the first call of its payout. The two
// times come from the generator's clock and the gateway stub's. It is safe for concurrent use.
type payoutDelayRecorder struct {
	windowStart time.Time
	// One in sampleInterval claims is measured.
	sampleInterval int

	mutex sync.Mutex
	// receiptUnixNanos is indexed by claim.
	receiptUnixNanos map[int]int64
	delays           latencyHistogram
}

func newPayoutDelayRecorder(windowStart time.Time, operationCount int) *payoutDelayRecorder {
	return &payoutDelayRecorder{
		windowStart: windowStart, sampleInterval: operationCount/maxDelaySampleCount + 1,
		receiptUnixNanos: map[int]int64{}, delays: newLatencyHistogram(),
	}
}

func (r *payoutDelayRecorder) recordCompletion(completion workload.Completion) {
	operation := completion.Operation
	if operation.Kind != workload.KindClaim || operation.ClaimIndex%r.sampleInterval != 0 ||
		completion.Err != nil || completion.IntendedTime.Before(r.windowStart) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.receiptUnixNanos[operation.ClaimIndex] = completion.AnswerTime.UnixNano()
}

func (r *payoutDelayRecorder) recordFirstCall(claimIndex int, callTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if receiptUnixNanos, isSampled := r.receiptUnixNanos[claimIndex]; isSampled {
		r.delays.recordLatency(time.Duration(callTime.UnixNano() - receiptUnixNanos))
	}
}

// recordFirstCall is workload.VerifyOptions.ObserveFirstCall.
func (h *Harness) recordFirstCall(claimIndex int, callTime time.Time) {
	for _, trial := range h.trials {
		trial.payoutDelays.recordFirstCall(claimIndex, callTime)
	}
	for _, period := range h.regionPeriods {
		period.payoutDelays.recordFirstCall(claimIndex, callTime)
	}
}

// fillPayoutDelays follows the verification, which reads the call log.
func (h *Harness) fillPayoutDelays() {
	for _, trial := range h.trials {
		trial.PayoutDelay = trial.payoutDelays.delays.summarizeLatency()
	}
	for _, period := range h.regionPeriods {
		period.PayoutDelay = period.payoutDelays.delays.summarizeLatency()
	}
}
