package matching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestRecordIsReopenedIfItWasClosedAfterTheKeptHistory(t *testing.T) {
	for _, state := range []wire.LostPaymentState{
		wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED,
		wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN,
	} {
		for lostDuration, isReopened := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
			p := newHeldPartition()
			bank := simgateway.New(p.Scheduler)
			p.pay(bank, "paid", `{"cents":1}`, 0)
			p.hold.Causes = []string{"earlier_cut"}
			p.hold.SinceUnixNanos = p.GetUnixNanos() - int64(lostDuration)
			p.records["paid"] = &wire.LostPayment{Key: "paid", State: state, ClosedUnixNanos: p.GetUnixNanos() - int64(time.Minute)}
			p.startMatcher(bank)
			require.Equal(t, isReopened, p.hold != nil, "state %s, %s lost", state, lostDuration)
		}
	}
}
