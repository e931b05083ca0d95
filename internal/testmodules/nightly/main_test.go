package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestLostTransferIsNotPaidAgain(t *testing.T) {
	h := sdktest.New(t, module)
	for _, request := range []claimRequest{{"P", "lost", 8000}, {"P", "new", 500}} {
		_, err := sdktest.Call[sdk.Empty](h, "add_claim", request)
		require.NoError(t, err)
	}
	_, err := sdktest.Call[sdk.Empty](h, "run_transfer", runRequest{"P", "2027-01-02"})
	require.NoError(t, err)

	lost := sdk.LostPayment[transfer]{Key: "K", Payload: transfer{"P", []string{"lost"}, 8000}}
	_, err = sdktest.Call[sdk.LostPaymentResult](h, "book_lost_transfer", lost)
	require.Equal(t, "not_found", sdktest.GetRejectionCode(err), "a client must not run the handler")
	require.NoError(t, sdktest.ReportLostPayment(h, "transfer", lost))
	require.Empty(t, h.GetPendingIntents())

	_, err = sdktest.Call[sdk.Empty](h, "run_transfer", runRequest{"P", "2027-01-03"})
	require.NoError(t, err)
	require.Len(t, h.GetPendingIntents(), 1)
	require.Equal(t, transfer{"P", []string{"new"}, 500}, sdktest.GetPayload[transfer](h, h.GetPendingIntents()[0]))
}
