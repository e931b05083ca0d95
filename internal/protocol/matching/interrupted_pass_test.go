package matching

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestRepeatedPaymentOfAnInterruptedPassReachesNoModule(t *testing.T) {
	const payment = `{"idempotency_key":"K","body":{"id":"1"}}`
	p := newHeldPartition()
	p.modules = newCatalogWithLostPaymentHandler()
	p.interceptRequest = func(*wire.Request) *wire.Response {
		if len(p.records) > 0 {
			return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}
		}
		return nil
	}
	p.startMatcher(scriptedGateway{"": `{PERIOD,"payment_count":2,"payments":[` + payment + `,` + payment + `]}`})
	require.Len(t, p.records, 1)

	// The next leader has the record, and a listing in which a finished intent accounts for the key.
	next := newHeldPartition()
	next.modules, next.records, next.keys = p.modules, p.records, []string{"K"}
	next.startMatcher(scriptedGateway{"": `{PERIOD,"payment_count":1,"payments":[` + payment + `]}`})
	require.Equal(t, wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN, next.records["K"].State)
	require.Equal(t, wire.LostPaymentKind_LOST_PAYMENT_KIND_REPEATED, next.records["K"].Kind)
	require.NotNil(t, next.hold)
}

func TestLastCallsExpireWhileTheArchiveIsCompared(t *testing.T) {
	p := newHeldPartition()
	bank, settlingTime := simgateway.New(p.Scheduler), GetSettlingTime(&p.gateway)
	p.hold.IsArchiveUnchecked = true
	p.Schedule(settlingTime-2*time.Second, func() { p.hold.IsArchiveUnchecked = false })
	var releaseTime time.Duration
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if request.GetEffectOperation().GetMatching().GetRelease() != nil {
			releaseTime = p.GetElapsed()
		}
		return nil
	}
	p.startMatcher(bank)
	require.InDelta(t, settlingTime+time.Second, releaseTime, float64(time.Second))
}
