package main

import (
	"testing"

	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestDepositsAccumulate(t *testing.T) {
	harness := sdktest.New(t, module)
	for _, amountCents := range []int64{500, 250} {
		if _, err := sdktest.Call[Account](harness, "deposit", DepositRequest{AccountID: "r01/A", AmountCents: amountCents}); err != nil {
			t.Fatal(err)
		}
	}
	account, err := sdktest.Call[Account](harness, "get_account", AccountRequest{AccountID: "r01/A"})
	if err != nil || account.BalanceCents != 750 {
		t.Fatalf("balance_cents is %d with error %v, expected 750", account.BalanceCents, err)
	}
}

func TestNegativeDepositIsRejected(t *testing.T) {
	_, err := sdktest.Call[Account](sdktest.New(t, module), "deposit", DepositRequest{AccountID: "r01/A", AmountCents: -1})
	if code := sdktest.GetRejectionCode(err); code != "invalid_amount" {
		t.Fatalf("rejection code is %q, expected invalid_amount", code)
	}
}
