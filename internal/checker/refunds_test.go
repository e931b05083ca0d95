package checker

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/callload"
	"github.com/nivara-health/quorate/internal/gatewaystub"
)

func newRefundCall(bookID string, cents int, outcome gatewaystub.Outcome) *gatewaystub.Call {
	body := fmt.Appendf(nil, `{"book_id":%q,"amount_cents":%d}`, bookID, cents)
	return &gatewaystub.Call{Method: http.MethodPost, Key: bookID, Body: body, Outcome: outcome}
}

func TestPayoutsCheckCoversTheIntentsOfACallee(t *testing.T) {
	const applied = gatewaystub.OutcomeApplied
	valid := &History{
		Header: Header{FormatVersion: historyFormatVersion, IsComplete: true},
		Refunds: []*RefundRecord{
			{Refund: callload.Refund{BookID: "paid", AmountCents: 100}, MayHaveCommitted: true, IsCommitted: true},
			{Refund: callload.Refund{BookID: "rejected", AmountCents: 100}},
		},
		Calls: []*gatewaystub.Call{
			newRefundCall("paid", 100, gatewaystub.OutcomeRateLimited), newRefundCall("paid", 100, applied),
		},
	}
	path := t.TempDir() + "/history.jsonl.gz"
	require.NoError(t, valid.WriteFile(path))
	for name, editHistory := range map[string]func(*History){
		"PaidTwice":       func(h *History) { h.Calls[0].Outcome = applied },
		"NeverPaid":       func(h *History) { h.Calls = h.Calls[:1] },
		"ChangedKey":      func(h *History) { h.Calls[0].Key = "other" },
		"DiscardedIntent": func(h *History) { h.Calls = []*gatewaystub.Call{newRefundCall("paid", 1, applied)} },
		"RejectedOrder":   func(h *History) { h.Calls = append(h.Calls, newRefundCall("rejected", 100, applied)) },
		"UnknownBook":     func(h *History) { h.Calls = append(h.Calls, newRefundCall("unknown", 100, applied)) },
	} {
		history, err := ReadHistory(path)
		require.NoError(t, err)
		require.NotContains(t, Check(history).GetFailedChecks(), CheckPayouts)
		editHistory(history)
		require.Contains(t, Check(history).GetFailedChecks(), CheckPayouts, name)
	}
}
