package matching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

func TestHeldIntentsOfAMovedEffectAreMarkedAtTheirGateway(t *testing.T) {
	p := newHeldPartition()
	bank := simgateway.New(p.Scheduler)
	p.otherGateways, p.hold.SinceUnixNanos = []config.Gateway{{Name: "former"}}, p.GetUnixNanos()
	p.pay(bank, "paid", `{"id": "1"}`, 0)
	p.records["paid"] = &wire.LostPayment{
		Key: "paid", State: wire.LostPaymentState_LOST_PAYMENT_STATE_ACCEPTED, Effect: "payout", DeclinesHeld: true, ClosedUnixNanos: p.GetUnixNanos(),
	}
	page := &wire.MatchingPage{Intents: []*wire.ScannedIntent{
		{Key: "held", Effect: "payout", CreatedUnixNanos: p.GetUnixNanos()},
		{Key: "before the loss", Effect: "payout", CreatedUnixNanos: p.GetUnixNanos() - 1},
		{Key: "after the booking", Effect: "payout", CreatedUnixNanos: p.GetUnixNanos() + 2*int64(clockSkewMargin)},
		{Key: "other effect", Effect: "refund", CreatedUnixNanos: p.GetUnixNanos()},
	}}
	var markedKeys []string
	p.interceptRequest = func(request *wire.Request) *wire.Response {
		if request.GetListEffects().GetGateway() == "former" {
			return &wire.Response{Detail: &wire.Response_Effects{Effects: &wire.EffectList{Page: page}}}
		}
		if operation := request.GetEffectOperation(); operation.GetGateway() == "former" {
			for _, mark := range operation.Matching.GetMark().GetMarks() {
				require.Equal(t, wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT, mark.Kind)
				markedKeys = append(markedKeys, mark.Key)
			}
		}
		return nil
	}
	p.startMatcher(bank)
	require.Nil(t, p.hold)
	require.Equal(t, []string{"paid", "held"}, markedKeys)
}
