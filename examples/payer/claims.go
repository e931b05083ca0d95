package main

import (
	"strings"
	"time"

	"github.com/nivara-health/quorate/sdk"
)

const (
	statusPended   = "pended"
	statusPriced   = "priced"
	statusReviewed = "reviewed"

	// A claim above reviewThresholdCents, or without a fee, is pended.
	reviewThresholdCents = 1_000_000
	maxBilledCents       = 1_000_000_000
	maxAgeDays           = 36_500
	maxCodeBytes         = 64
	// No control number has keySeparator, so no key of one provider equals a key of another.
	keySeparator = "|"
)

// ClaimID identifies a claim. The provider chooses the control number.
type ClaimID struct {
	MemberID      string `quorate:"1,member_id"`
	ProviderID    string `quorate:"2,provider_id"`
	ControlNumber string `quorate:"3,control_number"`
}

func (id ClaimID) formatKey() string { return id.ProviderID + keySeparator + id.ControlNumber }

// ClaimRequest is what a provider bills.
type ClaimRequest struct {
	ClaimID
	ProcedureCode string `quorate:"4,procedure_code"`
	BilledCents   int64  `quorate:"5,billed_cents"`
}

// Claim is a stored claim.
type Claim struct {
	sdk.UnknownFields
	ClaimRequest
	ReceivedUnixSeconds int64  `quorate:"6,received_unix_seconds"`
	Status              string `quorate:"7,status"`
	AllowedCents        int64  `quorate:"8,allowed_cents"`
}

// saveClaim stores claim with allowedCents, and adds the difference to its provider's balance in the same commit.
func saveClaim(ctx *sdk.Context, claim Claim, allowedCents int64) Claim {
	addToBalance(ctx, claim.ProviderID, allowedCents-claim.AllowedCents)
	claim.AllowedCents = allowedCents
	claims.Put(ctx, claim.MemberID, claim.formatKey(), claim)
	return claim
}

// isValidCode also keeps each index key within its limit.
func isValidCode(code string) bool {
	return code != "" && len(code) <= maxCodeBytes && !strings.Contains(code, keySeparator)
}

// SubmitClaim prices a claim, or pends it for a review.
func SubmitClaim(ctx *sdk.Context, request ClaimRequest) (Claim, error) {
	if !isValidCode(request.ControlNumber) || !isValidCode(request.ProcedureCode) {
		return Claim{}, sdk.Reject("invalid_code", "control_number or procedure_code is empty, exceeds 64 bytes or contains "+keySeparator)
	}
	if request.BilledCents <= 0 || request.BilledCents > maxBilledCents {
		return Claim{}, sdk.Reject("invalid_amount", "billed_cents is not between 1 and 1,000,000,000")
	}
	if _, found := claims.Get(ctx, request.MemberID, request.formatKey()); found {
		return Claim{}, sdk.Reject("duplicate_claim", "the provider has used control_number for this member")
	}
	claim := Claim{ClaimRequest: request, ReceivedUnixSeconds: ctx.Now().Unix(), Status: statusPended}
	fee, found := fees.Get(ctx, request.ProcedureCode)
	if !found || request.BilledCents > reviewThresholdCents {
		return saveClaim(ctx, claim, 0), nil
	}
	claim.Status = statusPriced
	return saveClaim(ctx, claim, min(fee.FeeCents, claim.BilledCents)), nil
}

// ReviewRequest decides a pended claim. An amount of 0 denies it.
type ReviewRequest struct {
	ClaimID
	AllowedCents int64 `quorate:"4,allowed_cents"`
}

// ReviewClaim takes a claim out of the review queue.
func ReviewClaim(ctx *sdk.Context, request ReviewRequest) (Claim, error) {
	claim, _ := claims.Get(ctx, request.MemberID, request.formatKey())
	if claim.Status != statusPended {
		return Claim{}, sdk.Reject("not_pended", "the claim is unknown or already decided")
	}
	if request.AllowedCents < 0 || request.AllowedCents > claim.BilledCents {
		return Claim{}, sdk.Reject("invalid_amount", "allowed_cents is not between 0 and billed_cents")
	}
	claim.Status = statusReviewed
	return saveClaim(ctx, claim, request.AllowedCents), nil
}

// ClaimPage has up to 100 claims. Its cursor, unless empty, requests the next page.
type ClaimPage struct {
	Claims []Claim `quorate:"1,claims"`
	Cursor string  `quorate:"2,cursor,optional"`
}

func scanClaims(ctx *sdk.Context, index *sdk.Index[Claim], keys sdk.Range, cursor string) ClaimPage {
	page := index.Scan(ctx, keys, cursor)
	result := ClaimPage{Cursor: page.NextCursor}
	for _, entry := range page.Entries {
		result.Claims = append(result.Claims, entry.Row)
	}
	return result
}

// QueueRequest selects pended claims.
type QueueRequest struct {
	MinAgeDays int64  `quorate:"1,min_age_days,optional"`
	Cursor     string `quorate:"2,cursor,optional"`
}

// ListPendedClaims returns the review queue of all members, oldest first.
func ListPendedClaims(ctx *sdk.Context, request QueueRequest) (ClaimPage, error) {
	if request.MinAgeDays < 0 || request.MinAgeDays > maxAgeDays {
		return ClaimPage{}, sdk.Reject("invalid_age", "min_age_days is not between 0 and 36,500")
	}
	newest := ctx.Now().Add(-time.Duration(request.MinAgeDays) * day)
	return scanClaims(ctx, pendedClaims, sdk.Range{End: pendedClaims.MakeKey(newest.Unix() + 1)}, request.Cursor), nil
}

// FindRequest names a control number without its member.
type FindRequest struct {
	ProviderID    string `quorate:"1,provider_id"`
	ControlNumber string `quorate:"2,control_number"`
	Cursor        string `quorate:"3,cursor,optional"`
}

// FindClaims returns several claims if the provider has used the control number for several members.
func FindClaims(ctx *sdk.Context, request FindRequest) (ClaimPage, error) {
	return scanClaims(ctx, claimNumbers, sdk.Range{Prefix: claimNumbers.MakeKey(request.ProviderID, request.ControlNumber)}, request.Cursor), nil
}
