package matching

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

// reportExpiredKeys makes the scan of all keys say that one has expired which was finished at unixNanos.
func (p *heldPartition) reportExpiredKeys(unixNanos int64) {
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if scan := request.GetListEffects().GetScan(); scan == nil || scan.Kind != wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS {
			return nil
		}
		return &wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: &wire.MatchingPage{ExpiredKeyUnixNanos: unixNanos}}}}
	}
}

func TestPaymentWhoseKeyMayHaveExpiredGoesToNoModule(t *testing.T) {
	for expiredAge, expected := range map[time.Duration]wire.LostPaymentKind{
		ClockMargin - time.Second: wire.LostPaymentKind_LOST_PAYMENT_KIND_POSSIBLY_EXPIRED,
		ClockMargin + time.Second: wire.LostPaymentKind_LOST_PAYMENT_KIND_MISSING,
	} {
		p := newHeldPartition()
		p.reportExpiredKeys(p.GetUnixNanos() - int64(expiredAge))
		bank := simgateway.New(p.Scheduler)
		p.pay(bank, "unknown", `{"amount":1}`, time.Millisecond)
		p.startMatcher(bank)
		require.NotNil(t, p.hold)
		require.Equal(t, expected, p.records["unknown"].GetKind())
		if expected == wire.LostPaymentKind_LOST_PAYMENT_KIND_POSSIBLY_EXPIRED {
			require.Contains(t, p.records["unknown"].Detail, "may have expired")
		}
	}
}

// wholeHistoryBank lists one old payment, whatever the requested period.
type wholeHistoryBank struct{ *simgateway.Gateway }

func (wholeHistoryBank) StartCall(_ executor.Call, done func(executor.Reply)) {
	done(executor.Reply{Status: http.StatusOK, Body: []byte(`{"since": "1000-01-01T00:00:00Z", "until": "2100-01-01T00:00:00Z",
		"payment_count": 1, "payments": [{"idempotency_key": "old", "body": {}}]}`)})
}

func TestListingThatBeginsBeforeExpiredKeysRecordsNoLoss(t *testing.T) {
	p := newHeldPartition()
	p.reportExpiredKeys(p.GetUnixNanos() - int64(time.Hour))
	p.startMatcher(wholeHistoryBank{simgateway.New(p.Scheduler)})
	require.NotNil(t, p.hold)
	require.Nil(t, p.manualHold)
	require.Empty(t, p.records)
}
