// Command starter is a Quorate module that keeps account balances.
package main

import (
	"math"

	"github.com/nivara-health/quorate/sdk"
)

// An entity owns rows, and is the unit of placement and locking. Its type name is unique in a cluster.
var (
	accountEntity = sdk.NewEntityType("starter_account")
	accounts      = sdk.NewRecord[Account](accountEntity, "account")
)

// Account is a stored row. A tag gives the permanent field number and the JSON name.
type Account struct {
	sdk.UnknownFields
	BalanceCents int64 `quorate:"1,balance_cents"`
}

// DepositRequest is the request of the command deposit.
type DepositRequest struct {
	AccountID   string `quorate:"1,account_id"`
	AmountCents int64  `quorate:"2,amount_cents"`
}

// Deposit adds to a balance, and creates the account if it is absent.
func Deposit(ctx *sdk.Context, request DepositRequest) (Account, error) {
	account, _ := accounts.Get(ctx, request.AccountID)
	if request.AmountCents <= 0 || request.AmountCents > math.MaxInt64-account.BalanceCents {
		return Account{}, sdk.Reject("invalid_amount", "amount_cents is not positive, or overflows the balance")
	}
	account.BalanceCents += request.AmountCents
	accounts.Put(ctx, request.AccountID, account)
	ctx.Log("deposit to " + request.AccountID)
	return account, nil
}

// AccountRequest is the request of the query get_account.
type AccountRequest struct {
	AccountID string `quorate:"1,account_id"`
}

// GetAccount returns an account.
func GetAccount(ctx *sdk.Context, request AccountRequest) (Account, error) {
	account, found := accounts.Get(ctx, request.AccountID)
	if !found {
		return Account{}, sdk.Reject("unknown_account", "account_id names no account")
	}
	return account, nil
}

// Each handler declares its entities and the rows that it reads, as templates over its request.
var module = &sdk.Module{
	Name:        "starter",
	EntityTypes: []*sdk.EntityType{accountEntity},
	Handlers: []sdk.Handler{
		sdk.Command("deposit", Deposit, accountEntity.Declare("{account_id}", accounts.Declare())),
		sdk.Query("get_account", GetAccount, accountEntity.Declare("{account_id}", accounts.Declare())),
	},
}

func init() { sdk.Register(module) }

func main() {}
