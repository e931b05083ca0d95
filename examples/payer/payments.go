package main

// A provider's balance is the sum of its allowed amounts, less the transfers that have not been declined or returned.

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

const (
	day                 = 24 * time.Hour
	maxBankAccountBytes = 256
)

var errLongBankAccount = sdk.Reject("invalid_account", "bank_account has more than 256 bytes")

var achSettlement = sdk.Settlement{LookupAfter: 3 * day, ReturnPeriod: 60 * day}

// Provider is not paid while it has no bank account.
type Provider struct {
	sdk.UnknownFields
	BankAccount  string `quorate:"1,bank_account"`
	BalanceCents int64  `quorate:"2,balance_cents"`
}

// Payment is a provider's transfer of one run.
// Its status is "pending" or an sdk.EffectStatus.
type Payment struct {
	sdk.UnknownFields
	Transfer
	Status string `quorate:"5,status"`
}

// Transfer is what the bank receives.
type Transfer struct {
	ProviderID  string `quorate:"1,provider_id"`
	RunID       string `quorate:"2,run_id"`
	BankAccount string `quorate:"3,bank_account"`
	AmountCents int64  `quorate:"4,amount_cents"`
}

func addToBalance(ctx *sdk.Context, providerID string, amountCents int64) {
	row, _ := providers.Get(ctx, providerID)
	row.BalanceCents += amountCents
	providers.Put(ctx, providerID, row)
}

// BankAccountRequest has an empty account to suspend payments.
type BankAccountRequest struct {
	ProviderID  string `quorate:"1,provider_id"`
	BankAccount string `quorate:"2,bank_account"`
}

// SetBankAccount applies from the next payment run.
func SetBankAccount(ctx *sdk.Context, request BankAccountRequest) (Provider, error) {
	if len(request.BankAccount) > maxBankAccountBytes {
		return Provider{}, errLongBankAccount
	}
	row, _ := providers.Get(ctx, request.ProviderID)
	row.BankAccount = request.BankAccount
	providers.Put(ctx, request.ProviderID, row)
	return row, nil
}

// ScheduleRequest names a new job, and the time of its first run in RFC 3339.
type ScheduleRequest struct {
	JobID     string `quorate:"1,job_id"`
	StartTime string `quorate:"2,start_time"`
}

// SchedulePayments starts the weekly run. Its time comes from the request, so a resubmission after a restore gives the same run IDs.
func SchedulePayments(ctx *sdk.Context, request ScheduleRequest) (sdk.Empty, error) {
	startTime, err := time.Parse(time.RFC3339, request.StartTime)
	if err != nil {
		return sdk.Empty{}, sdk.Reject("invalid_time", "start_time is not in the format of RFC 3339")
	}
	if err := reserveJobID(ctx, "payment_run", request.JobID); err != nil {
		return sdk.Empty{}, err
	}
	paymentRun.Start(ctx, request.JobID, sdk.Empty{}, sdk.JobOptions{StartTime: startTime, Interval: 7 * day})
	return sdk.Empty{}, nil
}

// PayProvider is one transaction of a run. It pays the whole balance.
func PayProvider(ctx *sdk.Context, visit sdk.JobVisit[Provider, sdk.Empty]) error {
	// The run has a payment only if lost history has made it.
	if _, isPaid := payments.Get(ctx, visit.EntityID, visit.RunID); isPaid || visit.Row.BankAccount == "" || visit.Row.BalanceCents <= 0 {
		return nil
	}
	if len(visit.Row.BankAccount) > maxBankAccountBytes {
		return errLongBankAccount // An earlier version has stored it. The run reports the row, and continues.
	}
	transfer := Transfer{ProviderID: visit.EntityID, RunID: visit.RunID, BankAccount: visit.Row.BankAccount, AmountCents: visit.Row.BalanceCents}
	transfers.Emit(ctx, visit.EntityID, visit.RunID, transfer)
	bookTransfer(ctx, transfer, "pending")
	return nil
}

func bookTransfer(ctx *sdk.Context, transfer Transfer, status string) {
	addToBalance(ctx, transfer.ProviderID, -transfer.AmountCents)
	payments.Put(ctx, transfer.ProviderID, transfer.RunID, Payment{Transfer: transfer, Status: status})
}

// RecordTransferStatus gets each status once, in order. After the bank's decline or return, the amount is owed again, but not to that account.
func RecordTransferStatus(ctx *sdk.Context, update sdk.EffectUpdate[Transfer]) error {
	transfer := update.Payload
	payment, _ := payments.Get(ctx, transfer.ProviderID, transfer.RunID)
	payment.Status = string(update.Status)
	payments.Put(ctx, transfer.ProviderID, transfer.RunID, payment)
	if update.Status == sdk.EffectDeclined || update.Status == sdk.EffectReturned {
		row, _ := providers.Get(ctx, transfer.ProviderID)
		row.BalanceCents += transfer.AmountCents
		// An operator's decline has no answer of the bank, and says nothing about the account.
		if row.BankAccount == transfer.BankAccount && (update.Status == sdk.EffectReturned || len(update.Body) > 0) {
			row.BankAccount = ""
		}
		providers.Put(ctx, transfer.ProviderID, row)
	}
	return nil
}

// BookLostTransfer deducts a transfer that a restore has lost, so that its claims are not paid again. No job runs before it.
func BookLostTransfer(ctx *sdk.Context, lost sdk.LostPayment[Transfer]) (sdk.LostPaymentResult, error) {
	bookTransfer(ctx, lost.Payload, string(sdk.EffectAccepted))
	return sdk.LostPaymentResult{SendsHeld: true}, nil // No transfer of another provider can cover the same claims.
}

// ProviderRequest has the cursor of an earlier Statement, if any.
type ProviderRequest struct {
	ProviderID string `quorate:"1,provider_id"`
	Cursor     string `quorate:"2,cursor,optional"`
}

// Statement has up to 100 payments, in the order of their run IDs.
type Statement struct {
	Provider Provider  `quorate:"1,provider"`
	Payments []Payment `quorate:"2,payments"`
	Cursor   string    `quorate:"3,cursor,optional"`
}

// GetProvider returns a provider's balance and payments.
func GetProvider(ctx *sdk.Context, request ProviderRequest) (Statement, error) {
	page := payments.Scan(ctx, request.ProviderID, sdk.Range{Start: request.Cursor})
	statement := Statement{Cursor: page.NextStart}
	statement.Provider, _ = providers.Get(ctx, request.ProviderID)
	for _, entry := range page.Entries {
		statement.Payments = append(statement.Payments, entry.Row)
	}
	return statement, nil
}
