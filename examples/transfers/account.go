package main

import "github.com/nivara-health/quorate/sdk"

const (
	// maxBalanceCents bounds every amount and balance, so that no sum overflows.
	maxBalanceCents = 1e15
	// maxPayeeCount leaves one of a handler's 16 entities for the payer.
	maxPayeeCount = 15
	maxIDBytes    = 128
)

var (
	errUnknownAccount    = sdk.Reject("unknown_account", "no account has this ID")
	errAlreadyExists     = sdk.Reject("already_exists", "this ID has been used")
	errInsufficientFunds = sdk.Reject("insufficient_funds", "the amount exceeds the balance less its holds")
	errInvalidAmount     = sdk.Reject("invalid_amount", "amount_cents must be positive, and a balance at most 10^15")
	errInvalidID         = sdk.Reject("invalid_id", "transfer_id and hold_id must have 1 to 128 bytes")
)

// Account is the row of an account. BalanceCents includes HeldCents.
type Account struct {
	sdk.UnknownFields
	BalanceCents int64 `quorate:"1,balance_cents"`
	HeldCents    int64 `quorate:"2,held_cents"`
	// EntryCount counts the changes of BalanceCents.
	EntryCount int64 `quorate:"3,entry_count"`
}

type usedTransferID struct{ sdk.UnknownFields }

// Entry is this module's declaration of the request of statements/record_entry.
type Entry struct {
	AccountID string `quorate:"1,account_id"`
	// Sequence orders an account's entries, since sends may run in any order.
	Sequence    int64  `quorate:"2,sequence"`
	Reference   string `quorate:"3,reference"`
	AmountCents int64  `quorate:"4,amount_cents"`
}

// AccountRequest names an account.
type AccountRequest struct {
	AccountID string `quorate:"1,account_id"`
}

// OpenAccountRequest is the request of OpenAccount.
type OpenAccountRequest struct {
	AccountRequest
	AmountCents int64 `quorate:"2,amount_cents,optional"`
}

// OpenAccount creates an account with an opening balance.
func OpenAccount(ctx *sdk.Context, request OpenAccountRequest) (Account, error) {
	if _, found := accounts.Get(ctx, request.AccountID); found {
		return Account{}, errAlreadyExists
	}
	if request.AmountCents != 0 && !isValidAmount(request.AmountCents) {
		return Account{}, errInvalidAmount
	}
	accounts.Put(ctx, request.AccountID, Account{})
	return changeBalance(ctx, request.AccountID, "opening", request.AmountCents)
}

// GetAccount returns an account.
func GetAccount(ctx *sdk.Context, request AccountRequest) (Account, error) {
	row, found := accounts.Get(ctx, request.AccountID)
	if !found {
		return row, errUnknownAccount
	}
	return row, nil
}

// Payment is one payee's share of a transfer.
type Payment struct {
	PayeeID     string `quorate:"1,payee_id"`
	AmountCents int64  `quorate:"2,amount_cents"`
}

// TransferRequest is the request of Transfer.
type TransferRequest struct {
	AccountRequest
	TransferID string    `quorate:"2,transfer_id"`
	Payments   []Payment `quorate:"3,payments"`
}

// Transfer pays every payee or none, and returns the payer's account.
func Transfer(ctx *sdk.Context, request TransferRequest) (Account, error) {
	if len(request.Payments) == 0 || len(request.Payments) > maxPayeeCount {
		return Account{}, sdk.Reject("invalid_transfer", "payments must have 1 to 15 elements")
	}
	if !isValidID(request.TransferID) {
		return Account{}, errInvalidID
	}
	if _, found := usedTransferIDs.Get(ctx, request.AccountID, request.TransferID); found {
		return Account{}, errAlreadyExists
	}
	usedTransferIDs.Put(ctx, request.AccountID, request.TransferID, usedTransferID{})
	for _, payment := range request.Payments {
		if err := makePayment(ctx, request.AccountID, request.TransferID, payment); err != nil {
			return Account{}, err
		}
	}
	return GetAccount(ctx, request.AccountRequest)
}

func makePayment(ctx *sdk.Context, payerID, reference string, payment Payment) error {
	if !isValidAmount(payment.AmountCents) {
		return errInvalidAmount
	}
	if _, err := changeBalance(ctx, payerID, reference, -payment.AmountCents); err != nil {
		return err
	}
	_, err := changeBalance(ctx, payment.PayeeID, reference, payment.AmountCents)
	return err
}

// changeBalance also sends the statement entry, which commits with the change or not at all.
func changeBalance(ctx *sdk.Context, accountID, reference string, amountCents int64) (Account, error) {
	row, err := GetAccount(ctx, AccountRequest{accountID})
	row.BalanceCents += amountCents
	row.EntryCount++
	switch {
	case err != nil:
		return row, err
	case row.BalanceCents < row.HeldCents:
		return row, errInsufficientFunds
	case row.BalanceCents > maxBalanceCents:
		return row, errInvalidAmount
	}
	accounts.Put(ctx, accountID, row)
	recordEntry.Send(ctx, Entry{accountID, row.EntryCount, reference, amountCents})
	return row, nil
}

func isValidAmount(amountCents int64) bool { return amountCents > 0 && amountCents <= maxBalanceCents }

func isValidID(id string) bool { return id != "" && len(id) <= maxIDBytes }
