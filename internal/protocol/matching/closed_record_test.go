package matching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestListedIntentIsDeclinedOnlyIfItsOwnHandlerChoseThat(t *testing.T) {
	for declinesHeld, expectedCount := range map[bool]int{false: 0, true: 1} {
		p := newHeldPartition()
		bank := simgateway.New(p.Scheduler)
		p.pay(bank, "paid", `{"cents":1}`, 0)
		p.intents = []*wire.ScannedIntent{{Key: "paid", Body: []byte(`{"cents":1}`), IsPending: true}}
		p.records["paid"] = &wire.LostPayment{Key: "paid", State: wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, DeclinesHeld: declinesHeld}
		p.records["other"] = &wire.LostPayment{Key: "other", State: wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN, DeclinesHeld: true}
		p.startMatcher(bank)
		require.Nil(t, p.hold)
		require.Equal(t, expectedCount, p.declinedCount)
	}
}

func TestRecordIsReopenedIfItWasClosedAfterTheKeptHistory(t *testing.T) {
	for _, state := range []wire.LostPaymentState{
		wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, wire.LostPaymentState_LOST_PAYMENT_STATE_RESUBMITTED,
		wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN,
	} {
		for lostDuration, isReopened := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
			p := newHeldPartition()
			bank := simgateway.New(p.Scheduler)
			p.pay(bank, "paid", `{"cents":1}`, 0)
			p.hold.SinceUnixNanos = p.GetUnixNanos() - int64(lostDuration)
			p.records["paid"] = &wire.LostPayment{Key: "paid", State: state, ClosedUnixNanos: p.GetUnixNanos() - int64(time.Minute)}
			p.startMatcher(bank)
			require.Equal(t, isReopened, p.hold != nil, "state %s, %s lost", state, lostDuration)
		}
	}
}
