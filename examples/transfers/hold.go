package main

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

const maxHoldDuration = 30 * 24 * time.Hour

// The values of Hold.Status.
const (
	statusHeld     = "held"
	statusCaptured = "captured"
	statusReleased = "released"
	statusExpired  = "expired"
)

var (
	errUnknownHold = sdk.Reject("unknown_hold", "the account has no hold with this hold_id")
	errHoldEnded   = sdk.Reject("hold_ended", "the hold has been captured or released, or has expired")
)

// Hold reserves part of a balance.
type Hold struct {
	sdk.UnknownFields
	AmountCents      int64  `quorate:"1,amount_cents"`
	Status           string `quorate:"2,status"`
	ExpiryUnixMillis int64  `quorate:"3,expiry_unix_ms"`
	// EndUnixMillis is when Status left "held".
	EndUnixMillis int64 `quorate:"4,end_unix_ms,optional"`
}

// HoldRequest names a hold.
type HoldRequest struct {
	AccountRequest
	HoldID string `quorate:"2,hold_id"`
}

// PlaceHoldRequest is the request of PlaceHold.
type PlaceHoldRequest struct {
	HoldRequest
	AmountCents    int64 `quorate:"3,amount_cents"`
	DurationMillis int64 `quorate:"4,duration_ms"`
}

// PlaceHold reserves an amount, and sets the timer that ends the hold.
func PlaceHold(ctx *sdk.Context, request PlaceHoldRequest) (Hold, error) {
	switch {
	case !isValidID(request.HoldID):
		return Hold{}, errInvalidID
	case !isValidAmount(request.AmountCents):
		return Hold{}, errInvalidAmount
	case request.DurationMillis <= 0 || request.DurationMillis > maxHoldDuration.Milliseconds():
		return Hold{}, sdk.Reject("invalid_duration", "duration_ms must be positive and at most 30 days")
	}
	if _, found := holds.Get(ctx, request.AccountID, request.HoldID); found {
		return Hold{}, errAlreadyExists
	}
	if err := changeHeldAmount(ctx, request.AccountRequest, request.AmountCents); err != nil {
		return Hold{}, err
	}
	expiry := ctx.Now().Add(time.Duration(request.DurationMillis) * time.Millisecond)
	hold := Hold{AmountCents: request.AmountCents, Status: statusHeld, ExpiryUnixMillis: expiry.UnixMilli()}
	holds.Put(ctx, request.AccountID, request.HoldID, hold)
	holdExpiry.Set(ctx, request.AccountID, request.HoldID, expiry, request.HoldRequest)
	return hold, nil
}

// CaptureHoldRequest is the request of CaptureHold.
type CaptureHoldRequest struct {
	HoldRequest
	PayeeID string `quorate:"3,payee_id"`
}

// CaptureHold pays the held amount to a payee.
func CaptureHold(ctx *sdk.Context, request CaptureHoldRequest) (Hold, error) {
	hold, err := endHoldEarly(ctx, request.HoldRequest, statusCaptured)
	if err != nil {
		return hold, err
	}
	return hold, makePayment(ctx, request.AccountID, request.HoldID, Payment{request.PayeeID, hold.AmountCents})
}

// ReleaseHold ends a hold without a payment.
func ReleaseHold(ctx *sdk.Context, request HoldRequest) (Hold, error) {
	return endHoldEarly(ctx, request, statusReleased)
}

// ExpireHold is the timer's command. It runs once, and never after a successful Cancel.
func ExpireHold(ctx *sdk.Context, request HoldRequest) (Hold, error) {
	return endHold(ctx, request, statusExpired)
}

// GetHold returns a hold.
func GetHold(ctx *sdk.Context, request HoldRequest) (Hold, error) {
	hold, found := holds.Get(ctx, request.AccountID, request.HoldID)
	if !found {
		return hold, errUnknownHold
	}
	return hold, nil
}

// endHoldEarly lets the timer decide the race with ExpireHold. A rejection also undoes the Cancel.
func endHoldEarly(ctx *sdk.Context, request HoldRequest, status string) (Hold, error) {
	hold, err := endHold(ctx, request, status)
	if err == nil && (hold.EndUnixMillis >= hold.ExpiryUnixMillis || !holdExpiry.Cancel(ctx, request.AccountID, request.HoldID)) {
		return hold, errHoldEnded
	}
	return hold, err
}

func endHold(ctx *sdk.Context, request HoldRequest, status string) (Hold, error) {
	hold, err := GetHold(ctx, request)
	if err != nil {
		return hold, err
	}
	if hold.Status != statusHeld {
		return hold, errHoldEnded
	}
	hold.Status, hold.EndUnixMillis = status, ctx.Now().UnixMilli()
	holds.Put(ctx, request.AccountID, request.HoldID, hold)
	return hold, changeHeldAmount(ctx, request.AccountRequest, -hold.AmountCents)
}

func changeHeldAmount(ctx *sdk.Context, request AccountRequest, amountCents int64) error {
	row, err := GetAccount(ctx, request)
	if err != nil {
		return err
	}
	if row.HeldCents += amountCents; row.HeldCents > row.BalanceCents {
		return errInsufficientFunds
	}
	accounts.Put(ctx, request.AccountID, row)
	return nil
}
