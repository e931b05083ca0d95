package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk/sdktest"
)

var firstHold = HoldRequest{AccountRequest{"a"}, "H1"}

// newHarness opens the accounts a, b and c with 100 cents each.
func newHarness(t *testing.T) *sdktest.Harness {
	harness := sdktest.New(t, module)
	for _, id := range []string{"a", "b", "c"} {
		_, err := sdktest.Call[Account](harness, "open_account", OpenAccountRequest{AccountRequest{id}, 100})
		require.NoError(t, err)
	}
	return harness
}

func requireAccount(t *testing.T, harness *sdktest.Harness, id string, balanceCents, heldCents int64) {
	t.Helper()
	row, err := sdktest.Call[Account](harness, "get_account", AccountRequest{id})
	require.NoError(t, err)
	require.Equal(t, [2]int64{balanceCents, heldCents}, [2]int64{row.BalanceCents, row.HeldCents})
}

func runTransfer(harness *sdktest.Harness, transferID string, payments ...Payment) (rejectionCode string) {
	_, err := sdktest.Call[Account](harness, "transfer", TransferRequest{AccountRequest{"a"}, transferID, payments})
	return sdktest.GetRejectionCode(err)
}

func placeHold(t *testing.T, harness *sdktest.Harness) {
	_, err := sdktest.Call[Hold](harness, "place_hold", PlaceHoldRequest{firstHold, 70, time.Minute.Milliseconds()})
	require.NoError(t, err)
}

func captureHold(harness *sdktest.Harness, payeeID string) (rejectionCode string) {
	_, err := sdktest.Call[Hold](harness, "capture_hold", CaptureHoldRequest{firstHold, payeeID})
	return sdktest.GetRejectionCode(err)
}

func TestTransferPaysEveryPayeeOrNone(t *testing.T) {
	harness := newHarness(t)
	require.Equal(t, "insufficient_funds", runTransfer(harness, "T1", Payment{"b", 60}, Payment{"c", 41}))
	require.Equal(t, "unknown_account", runTransfer(harness, "T1", Payment{"b", 60}, Payment{"d", 1}))
	require.Equal(t, "invalid_amount", runTransfer(harness, "T1", Payment{"b", -1}))
	require.Equal(t, "invalid_transfer", runTransfer(harness, "T1"))
	require.Len(t, harness.GetPendingSends(), 3, "a rejected transfer sends nothing")

	require.Empty(t, runTransfer(harness, "T1", Payment{"b", 60}, Payment{"c", 40}))
	require.Equal(t, "already_exists", runTransfer(harness, "T1", Payment{"b", 1}))
	require.Equal(t, "insufficient_funds", runTransfer(harness, "T2", Payment{"b", 1}))
	requireAccount(t, harness, "a", 0, 0)
	requireAccount(t, harness, "b", 160, 0)
	var entries []Entry
	for _, send := range harness.GetPendingSends()[3:] {
		entries = append(entries, sdktest.GetRequest[Entry](harness, send))
	}
	require.Equal(t, []Entry{{"a", 2, "T1", -60}, {"b", 2, "T1", 60}, {"a", 3, "T1", -40}, {"c", 2, "T1", 40}}, entries)
}

func TestTransferToTheMostPayeesFitsTheLimits(t *testing.T) {
	harness := newHarness(t)
	var payments []Payment
	for index := range maxPayeeCount {
		id := string(rune('d' + index))
		_, err := sdktest.Call[Account](harness, "open_account", OpenAccountRequest{AccountRequest: AccountRequest{id}})
		require.NoError(t, err)
		payments = append(payments, Payment{id, 1})
	}
	require.Empty(t, runTransfer(harness, "T1", payments...))
}

func TestHoldExpires(t *testing.T) {
	harness := newHarness(t)
	placeHold(t, harness)
	requireAccount(t, harness, "a", 100, 70)
	require.Equal(t, "insufficient_funds", runTransfer(harness, "T1", Payment{"b", 31}))
	require.Equal(t, "unknown_account", captureHold(harness, "d"), "the timer stays pending")
	_, err := sdktest.Call[Hold](harness, "expire_hold", firstHold)
	require.Equal(t, "not_found", sdktest.GetRejectionCode(err))

	harness.AdvanceTime(time.Minute - time.Millisecond)
	require.Empty(t, harness.DeliverSends())
	harness.AdvanceTime(time.Millisecond)
	require.Equal(t, "hold_ended", captureHold(harness, "b"))
	require.Len(t, harness.DeliverSends(), 1)
	requireAccount(t, harness, "a", 100, 0)
}

func TestCaptureAndReleaseCancelTheTimer(t *testing.T) {
	captured, released := newHarness(t), newHarness(t)
	placeHold(t, captured)
	require.Empty(t, captureHold(captured, "b"))
	requireAccount(t, captured, "a", 30, 0)
	requireAccount(t, captured, "b", 170, 0)
	placeHold(t, released)
	_, err := sdktest.Call[Hold](released, "release_hold", firstHold)
	require.NoError(t, err)
	requireAccount(t, released, "a", 100, 0)
	for _, harness := range []*sdktest.Harness{captured, released} {
		require.Equal(t, "hold_ended", captureHold(harness, "b"))
		harness.AdvanceTime(time.Hour)
		require.Empty(t, harness.DeliverSends())
	}
}
