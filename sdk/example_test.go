package sdk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// This file is the example of docs/modules/writing.md.

var (
	accountEntity = sdk.NewEntityType("account")
	accounts      = sdk.NewRecord[Account](accountEntity, "account")
)

type Account struct {
	sdk.UnknownFields
	BalanceCents int64 `quorate:"1,balance_cents"`
}

type DepositRequest struct {
	AccountID   string `quorate:"1,account_id"`
	AmountCents int32  `quorate:"2,amount_cents"`
}

func Deposit(ctx *sdk.Context, request DepositRequest) (Account, error) {
	if request.AmountCents <= 0 {
		return Account{}, sdk.Reject("invalid_amount", "amount_cents must be positive")
	}
	account, _ := accounts.Get(ctx, request.AccountID)
	account.BalanceCents += int64(request.AmountCents)
	accounts.Put(ctx, request.AccountID, account)
	return account, nil
}

var module = &sdk.Module{
	Name:        "accounts",
	EntityTypes: []*sdk.EntityType{accountEntity},
	Handlers: []sdk.Handler{
		sdk.Command("deposit", Deposit, accountEntity.Declare("{account_id}", accounts.Declare())),
	},
}

func init() { sdk.Register(module) }

func TestDeposit(t *testing.T) {
	harness := sdktest.New(t, module)
	account, err := sdktest.Call[Account](harness, "deposit", DepositRequest{AccountID: "r01/A1", AmountCents: 500})
	require.NoError(t, err)
	require.EqualValues(t, 500, account.BalanceCents)
}
