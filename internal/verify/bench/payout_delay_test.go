package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/workload"
)

func TestPayoutDelayCoversASampleOfTheMeasuredClaims(t *testing.T) {
	windowStart := time.Unix(100, 0)
	trial := &Trial{payoutDelays: newPayoutDelayRecorder(windowStart, maxDelaySampleCount)}
	h := &Harness{trials: []*Trial{trial}}
	// Claims 0 and 1 are in the warmup, and every second claim is sampled.
	for index := range 6 {
		intendedTime := windowStart.Add(time.Duration(index-2) * time.Second)
		receiptTime := intendedTime.Add(time.Minute)
		trial.payoutDelays.recordCompletion(workload.Completion{
			Operation: workload.Operation{Kind: workload.KindClaim, ClaimIndex: index}, IntendedTime: intendedTime, AnswerTime: receiptTime,
		})
		h.recordFirstCall(index, receiptTime.Add(time.Duration(index)*time.Second))
	}
	h.fillPayoutDelays()
	require.EqualValues(t, 2, trial.PayoutDelay.Count)
	require.InEpsilon(t, 2000, trial.PayoutDelay.P50, 0.01)
	require.InEpsilon(t, 4000, trial.PayoutDelay.P99, 0.01)
}
