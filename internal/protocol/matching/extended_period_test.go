package matching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

// Marks are refused until the upgrade, which extends the period. A released build pays an intent until then.
func TestIntentThatWasPaidBeforeTheUpgradeIsNotDeclined(t *testing.T) {
	for _, isUpgradedDuringPass := range []bool{false, true} {
		p := newHeldPartition()
		bank := simgateway.New(p.Scheduler)
		p.pay(bank, "lost", `{"cents":1}`, 0)
		p.records["lost"] = &wire.LostPayment{Key: "lost", State: wire.LostPaymentState_LOST_PAYMENT_STATE_OVERRIDDEN, DeclinesHeld: true}
		p.intents = []*wire.ScannedIntent{
			{Key: "paid", Body: []byte(`{"cents":2}`), IsPending: true}, {Key: "unpaid", Body: []byte(`{"cents":3}`), IsPending: true},
		}
		isUpgraded, upgradesAtNextMark := false, false
		finalizeUpgrade := func() {
			isUpgraded, p.hold = true, p.hold.CloneVT()
			p.hold.StatementUntilUnixNanos = p.GetUnixNanos() + int64(time.Second)
		}
		p.interceptRequest = func(request *wire.Request) *wire.Response {
			switch {
			case isUpgraded || request.GetEffectOperation().GetMatching().GetMark() == nil:
			case upgradesAtNextMark:
				finalizeUpgrade()
			default:
				return &wire.Response{Code: wire.Code_CODE_INVALID_REQUEST}
			}
			return nil
		}
		p.startMatcher(bank)
		p.pay(bank, "paid", `{"cents":2}`, 0)
		if upgradesAtNextMark = isUpgradedDuringPass; !isUpgradedDuringPass {
			finalizeUpgrade()
		}
		p.runForAMinute()
		require.Nil(t, p.hold)
		require.Equal(t, 1, p.declinedCount)
	}
}
