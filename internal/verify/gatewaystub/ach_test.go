package gatewaystub_test

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestAcceptedPayoutKeepsItsStatusAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	stub := startStub(t, directory)
	stub.updateSetting("ach", true)
	require.Equal(t, http.StatusAccepted, stub.sendPayout("k", payoutBody))
	for _, status := range []gatewaystub.Outcome{gatewaystub.OutcomeAccepted, gatewaystub.OutcomeApplied, gatewaystub.OutcomeReturned} {
		require.Equal(t, status == gatewaystub.OutcomeAccepted, gatewaystub.ChangeStatus(t.Context(), stub.URL, "k", status) != nil)
		stub.Stop()
		stub = startStub(t, directory)
		stub.requireLookup("k", http.StatusOK, `"status":"`+string(status)+`","body":`+payoutBody)
		require.Equal(t, http.StatusAccepted, stub.sendPayout("k", payoutBody), "a repeat replays the first answer")
	}
	require.ErrorContains(t, gatewaystub.ChangeStatus(t.Context(), stub.URL, "k", gatewaystub.OutcomeApplied), "409")
}

func TestPayoutIsSettledAndReturnedOnTime(t *testing.T) {
	bank, start := gatewaystub.NewBank(&gatewaystub.MemoryLog{}, rand.New(rand.NewPCG(1, 1))), time.Unix(1000, 0).UTC()
	bank.Settings = gatewaystub.Settings{ACH: true, SettleAfterMilliseconds: 2000, ReturnPercent: 100, ReturnAfterMilliseconds: 1000}
	call := gatewaystub.ParseRequest(gatewaystub.Request{Key: "k", Body: []byte(payoutBody)})
	bank.BeginCall(call, start)
	_, err := bank.FinishCall(call, start)
	require.NoError(t, err)
	for seconds, expected := range [][]gatewaystub.Event{{{"k", "accepted"}}, nil, {{"k", "applied"}}, {{"k", "returned"}}} {
		now := start.Add(time.Duration(seconds) * time.Second)
		events, err := bank.AdvancePayouts(now)
		require.NoError(t, err)
		require.Equal(t, expected, events)
		listing, err := bank.ListPayments(url.Values{"since": {start.Format(time.RFC3339)}, "until": {now.Format(time.RFC3339)}}, now.Add(1))
		require.NoError(t, err)
		require.Contains(t, string(listing.Body), map[bool]string{true: `"payment_count":1`, false: `"payment_count":0`}[seconds < 3])
	}
}
