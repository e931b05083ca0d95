package main

import (
	"cmp"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

type memberRequest struct {
	MemberID string `quorate:"1,member_id"`
}

// submitClaim returns every rejection of a callee, which discards the changes of all three modules.
func submitClaim(ctx *sdk.Context, request adjudication.SubmitClaimRequest) (result adjudication.Result, err error) {
	var claim adjudication.Claim
	if err := claim.PriceRequest(ctx, &request); err != nil {
		return result, err
	}
	upperMask, lowerMask := adjudication.ComputeCaseMasks(request.ClaimID)
	charge, err := chargeMember.Call(ctx, eligibility.ChargeRequest{
		MemberID: request.MemberID, Year: claim.Year, ServiceDate: request.ServiceDate, AllowedCents: claim.AllowedCents,
		UpperMask: upperMask, LowerMask: lowerMask,
	})
	// Every claim of this module has passed through charge_member, so the masks of any generation are complete.
	charge.Generation = eligibility.ClaimIDCasesGeneration
	if err == nil && (lostClaims.WasPaidToAnotherProvider(ctx, &request) ||
		!adjudication.ReserveClaimID(ctx, claimTable, request.MemberID, &charge.ClaimIDCases, request.ClaimID)) {
		err = adjudication.ErrDuplicateClaim
	}
	if err != nil {
		// An unknown member, and then an unknown provider, take precedence.
		_, memberErr := checkMember.Call(ctx, memberRequest{request.MemberID})
		_, providerErr := checkProvider.Call(ctx, payout.ProviderRequest{ProviderID: request.ProviderID})
		return result, cmp.Or(memberErr, providerErr, err)
	}
	claim.DeductibleCents, claim.CoinsuranceCents = charge.DeductibleCents, charge.CoinsuranceCents
	claimTable.Put(ctx, request.MemberID, request.ClaimID, claim)
	payment := payout.PaymentRequest{PlanPaidCents: claim.GetPlanPaidCents()}
	payment.ClaimID, payment.MemberID, payment.ProviderID = request.ClaimID, request.MemberID, request.ProviderID
	_, err = payClaim.Call(ctx, payment)
	return claim.BuildResult(), err
}

func reverseClaim(ctx *sdk.Context, request payout.ClaimReference) (adjudication.Result, error) {
	claim, err := loadClaim(ctx, request.MemberID, request.ClaimID)
	if err = cmp.Or(err, claim.MarkReversed(request.ProviderID)); err != nil {
		return adjudication.Result{}, err
	}
	claimTable.Put(ctx, request.MemberID, request.ClaimID, claim)
	refund := eligibility.RefundRequest{MemberID: request.MemberID, Year: claim.Year}
	refund.DeductibleCents, refund.CoinsuranceCents = claim.DeductibleCents, claim.CoinsuranceCents
	if _, err = refundMember.Call(ctx, refund); err == nil {
		_, err = reversePayment.Call(ctx, request)
	}
	return claim.BuildResult(), err
}

func getClaim(ctx *sdk.Context, request adjudication.GetClaimRequest) (adjudication.GetClaimResult, error) {
	claim, err := loadClaim(ctx, request.MemberID, request.ClaimID)
	status := payout.FormatClaimStatus(claim.IsReversed)
	return adjudication.GetClaimResult{Result: claim.BuildResult(), Status: status}, err
}

func loadClaim(ctx *sdk.Context, memberID, claimID string) (claim adjudication.Claim, err error) {
	if err := adjudication.ValidateClaimIDLength(claimID); err != nil {
		return claim, err
	}
	if claim, err = adjudication.LoadClaim(ctx, claimTable, memberID, claimID); err != nil {
		if _, memberErr := checkMember.Call(ctx, memberRequest{memberID}); memberErr != nil {
			return claim, identifier.RejectMissing("claim_id", claimID, memberErr)
		}
	}
	return claim, err
}
