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
	if _, err := claim.PriceRequest(ctx, &request); err != nil {
		return result, err
	}
	upperMask, lowerMask := adjudication.ComputeCaseMasks(request.ClaimID)
	charge, err := chargeMember.Call(ctx, eligibility.ChargeRequest{
		MemberID: request.MemberID, ServiceDate: request.ServiceDate, AllowedCents: claim.AllowedCents,
		UpperMask: upperMask, LowerMask: lowerMask,
	})
	// Every claim of this module has passed through charge_member, so the masks of any generation are complete.
	charge.Generation = eligibility.ClaimIDCasesGeneration
	if err == nil && !claimStore.ReserveClaimID(ctx, &request, &charge.ClaimIDCases, &claim) {
		err = adjudication.ErrDuplicateClaim
	}
	if err != nil {
		return result, selectRejection(ctx, &request, err)
	}
	_, err = payClaim.Call(ctx, storeClaim(ctx, &request, &claim, &charge))
	return claim.BuildResult(), err
}

func replaceClaim(ctx *sdk.Context, request adjudication.SubmitClaimRequest) (result adjudication.Result, err error) {
	var claim adjudication.Claim
	if _, err := claim.PriceRequest(ctx, &request); err != nil {
		return result, err
	}
	reference := request.GetReference()
	replaced, err := claimStore.LoadClaim(ctx, &reference)
	if err = cmp.Or(err, replaced.MarkReversed(request.ProviderID)); err != nil {
		return result, selectRejection(ctx, &request, err)
	}
	if err := refundShare(ctx, request.MemberID, &replaced); err != nil {
		return result, err
	}
	charge, err := chargeMember.Call(ctx, eligibility.ChargeRequest{
		MemberID: request.MemberID, ServiceDate: request.ServiceDate, AllowedCents: claim.AllowedCents,
	})
	if err != nil {
		return result, err
	}
	if claimStore.WasPaidToAnotherProvider(ctx, &request, &replaced) {
		return result, adjudication.ErrDuplicateClaim
	}
	if err := claim.InheritIdentity(&replaced); err != nil {
		return result, err
	}
	_, err = replacePayment.Call(ctx, storeClaim(ctx, &request, &claim, &charge))
	return claim.BuildResult(), err
}

// selectRejection lets an unknown member, and then an unknown provider, take precedence over err.
func selectRejection(ctx *sdk.Context, request *adjudication.SubmitClaimRequest, err error) error {
	_, memberErr := checkMember.Call(ctx, memberRequest{request.MemberID})
	_, providerErr := checkProvider.Call(ctx, payout.ProviderRequest{ProviderID: request.ProviderID})
	return cmp.Or(memberErr, providerErr, err)
}

// storeClaim completes claim with charge, stores it, and returns its payment.
func storeClaim(
	ctx *sdk.Context, request *adjudication.SubmitClaimRequest, claim *adjudication.Claim, charge *eligibility.ChargeResult,
) payout.PaymentRequest {
	claim.SetCharge(charge.Share, eligibility.AccumulatorKey{Year: charge.Year, Sequence: charge.Sequence})
	claimStore.PutClaim(ctx, request.MemberID, request.ClaimID, claim)
	payment := payout.PaymentRequest{PlanPaidCents: claim.GetPlanPaidCents()}
	payment.ClaimID, payment.MemberID, payment.ProviderID = request.ClaimID, request.MemberID, request.ProviderID
	return payment
}

func refundShare(ctx *sdk.Context, memberID string, claim *adjudication.Claim) error {
	share, key := claim.GetCharge()
	_, err := refundMember.Call(ctx,
		eligibility.RefundRequest{MemberID: memberID, Year: key.Year, Sequence: key.Sequence, Share: share})
	return err
}

func reverseClaim(ctx *sdk.Context, request payout.ClaimReference) (adjudication.Result, error) {
	claim, err := loadClaim(ctx, request)
	if err = cmp.Or(err, claim.MarkReversed(request.ProviderID)); err != nil {
		return adjudication.Result{}, err
	}
	claimStore.PutClaim(ctx, request.MemberID, request.ClaimID, &claim)
	if err = refundShare(ctx, request.MemberID, &claim); err == nil {
		_, err = reversePayment.Call(ctx, request)
	}
	return claim.BuildResult(), err
}

func getClaim(ctx *sdk.Context, request adjudication.GetClaimRequest) (adjudication.GetClaimResult, error) {
	claim, err := loadClaim(ctx, payout.ClaimReference(request))
	if err != nil {
		return adjudication.GetClaimResult{}, err
	}
	return claim.BuildQueryResult(request.ProviderID)
}

func loadClaim(ctx *sdk.Context, reference payout.ClaimReference) (claim adjudication.Claim, err error) {
	if err := adjudication.ValidateClaimIDLength(reference.ClaimID); err != nil {
		return claim, err
	}
	if claim, err = claimStore.LoadClaim(ctx, &reference); err != nil {
		if _, memberErr := checkMember.Call(ctx, memberRequest{reference.MemberID}); memberErr != nil {
			return claim, identifier.RejectMissing("claim_id", reference.ClaimID, memberErr)
		}
	}
	return claim, err
}
