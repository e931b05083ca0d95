package main

import (
	"cmp"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

var (
	claimTable = sdk.NewTable[adjudication.Claim](eligibility.MemberEntity, "claims")
	claimStore = adjudication.NewClaimStore(eligibility.MemberEntity, claimTable, releaseLostClaim)
)

// SubmitClaim adjudicates a claim, charges the member's share and pays the provider.
func SubmitClaim(ctx *sdk.Context, request adjudication.SubmitClaimRequest) (result adjudication.Result, err error) {
	var claim adjudication.Claim
	serviceDate, err := claim.PriceRequest(ctx, &request)
	if err == nil {
		err = checkFilingLimit(ctx, &claim)
	}
	if err != nil {
		return result, err
	}
	member, err := eligibility.LoadMember(ctx, request.MemberID)
	if err != nil {
		return result, err
	}
	provider, err := payout.LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return result, err
	}
	share, accumulatorKey, err := member.ChargeShare(request.ServiceDate, serviceDate, claim.AllowedCents)
	if err != nil {
		return result, err
	}
	if !claimStore.ReserveClaimID(ctx, &request, &member.ClaimIDCases, &claim) {
		return result, adjudication.ErrDuplicateClaim
	}

	claim.SetCharge(share, accumulatorKey)
	eligibility.Members.Put(ctx, request.MemberID, member)
	claimStore.PutClaim(ctx, request.MemberID, request.ClaimID, &claim)
	service := payout.ServiceTime{EndUnixSeconds: claim.ServiceEndUnixSeconds, Date: request.ServiceDate, IsShared: claim.SharedClaimID != ""}
	if err := payout.PayClaim(ctx, &provider, request.GetReference(), claim.GetPlanPaidCents(), service); err != nil {
		return result, err // A rejection discards the writes above.
	}
	return claim.BuildResult(), nil
}

// ReplaceClaim reverses a claim and adjudicates it again. Only the difference is paid or recovered.
func ReplaceClaim(ctx *sdk.Context, request adjudication.SubmitClaimRequest) (result adjudication.Result, err error) {
	var claim adjudication.Claim
	serviceDate, err := claim.PriceRequest(ctx, &request)
	if err == nil {
		err = checkFilingLimit(ctx, &claim)
	}
	if err != nil {
		return result, err
	}
	member, memberErr := eligibility.LoadMember(ctx, request.MemberID)
	provider, providerErr := payout.LoadProvider(ctx, request.ProviderID)
	reference := request.GetReference()
	replaced, claimErr := claimStore.LoadClaim(ctx, &reference)
	if err := cmp.Or(memberErr, providerErr, claimErr, replaced.MarkReversed(request.ProviderID)); err != nil {
		return result, err
	}
	if err := checkStoredClaim(ctx, &replaced, request.MemberID, request.ClaimID); err != nil {
		return result, err
	}
	member.RefundShare(replaced.GetCharge())
	share, accumulatorKey, err := member.ChargeShare(request.ServiceDate, serviceDate, claim.AllowedCents)
	if err != nil {
		return result, err
	}
	if claimStore.WasPaidToAnotherProvider(ctx, &request, &replaced) {
		return result, adjudication.ErrDuplicateClaim
	}

	claim.SetCharge(share, accumulatorKey)
	if err := claim.InheritIdentity(&replaced); err != nil {
		return result, err
	}
	// The request of an earlier revision must stay a duplicate until it is below the floor too.
	claim.ServiceEndUnixSeconds = max(claim.ServiceEndUnixSeconds, getLatestServiceEnd(ctx, &replaced))
	eligibility.Members.Put(ctx, request.MemberID, member)
	claimStore.PutClaim(ctx, request.MemberID, request.ClaimID, &claim)
	service := payout.ServiceTime{EndUnixSeconds: claim.ServiceEndUnixSeconds}
	return claim.BuildResult(), payout.ReplaceClaim(ctx, &provider, reference, claim.GetPlanPaidCents(), service)
}

// ReverseClaim restores the member's totals and records the plan's payment as an overpayment.
func ReverseClaim(ctx *sdk.Context, request payout.ClaimReference) (result adjudication.Result, err error) {
	member, claim, err := loadClaim(ctx, request)
	if err != nil {
		return result, err
	}
	if err := claim.MarkReversed(request.ProviderID); err != nil {
		return result, err
	}
	if err := checkStoredClaim(ctx, &claim, request.MemberID, request.ClaimID); err != nil {
		return result, err
	}

	claimStore.PutClaim(ctx, request.MemberID, request.ClaimID, &claim)
	member.RefundShare(claim.GetCharge())
	eligibility.Members.Put(ctx, request.MemberID, member)
	payout.ReverseClaim(ctx, request, claim.GetPlanPaidCents())
	return claim.BuildResult(), nil
}

// GetClaim returns a claim's status and the amounts of its adjudication.
func GetClaim(ctx *sdk.Context, request adjudication.GetClaimRequest) (result adjudication.GetClaimResult, err error) {
	_, claim, err := loadClaim(ctx, payout.ClaimReference(request))
	if err != nil {
		return result, err
	}
	return claim.BuildQueryResult(request.ProviderID)
}

func loadClaim(ctx *sdk.Context, reference payout.ClaimReference) (member eligibility.Member, claim adjudication.Claim, err error) {
	if err := adjudication.ValidateClaimIDLength(reference.ClaimID); err != nil {
		return member, claim, err
	}
	if member, err = eligibility.LoadMember(ctx, reference.MemberID); err != nil {
		return member, claim, identifier.RejectMissing("claim_id", reference.ClaimID, err)
	}
	claim, err = claimStore.LoadClaim(ctx, &reference)
	return member, claim, err
}
