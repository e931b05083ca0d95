// Command claims is an example Quorate module that settles health insurance claims.
//
// Package eligibility owns members, adjudication prices claims, and payout owns
// providers. They link into one module, so a claim changes all three atomically.
// The directory "modules" has them as three modules that call each other.
package main

import (
	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

var (
	member          = eligibility.MemberEntity.Declare("{member_id}", eligibility.Members.Declare())
	memberWithClaim = eligibility.MemberEntity.Declare("{member_id}",
		eligibility.Members.Declare(), claimTable.Declare("{claim_id}"))
	memberWithNewClaim = eligibility.MemberEntity.Declare("{member_id}",
		eligibility.Members.Declare(), claimTable.Declare("{claim_id}"), claimStore.Summary.Declare())
	provider = payout.DeclareProvider()
)

var (
	recordLostClaim  = payout.NewLostClaimTarget("claims")
	releaseLostClaim = payout.NewReleaseTarget("claims")
)

var module = &sdk.Module{
	Name:            "claims",
	EntityTypes:     []*sdk.EntityType{eligibility.MemberEntity, payout.ProviderEntity},
	ReferenceTables: []sdk.AnyReferenceTable{adjudication.Fees},
	Targets:         []sdk.AnyTarget{recordLostClaim, releaseLostClaim},
	Jobs:            []sdk.AnyJob{orphanSearch},
	Handlers: append([]sdk.Handler{
		sdk.Command("enroll_member", eligibility.EnrollMember, member),
		sdk.Command("update_member", eligibility.UpdateMember, member),
		sdk.Command("renew_member", eligibility.RenewMember, member),
		sdk.Query("check_eligibility", eligibility.CheckEligibility, member),

		// The provider is the contended entity, so it comes last and is never locked across a network hop.
		sdk.Command("submit_claim", SubmitClaim, memberWithNewClaim, provider).RequireTenant(payout.TenantField),
		sdk.Command("replace_claim", ReplaceClaim, memberWithNewClaim, provider).RequireTenant(payout.TenantField),
		sdk.Command("reverse_claim", ReverseClaim, memberWithClaim, provider).RequireTenant(payout.TenantField),
		sdk.Query("get_claim", GetClaim, memberWithClaim),
		sdk.Command("record_lost_claim", claimStore.RecordClaim, eligibility.MemberEntity.Declare("{member_id}")).HideFromClients(),

		sdk.Command("delete_orphaned_claims", startOrphanSearch, eligibility.MemberEntity.Declare("{job_id}")).RequireRole("admin"),

		sdk.Command("set_fees", adjudication.SetFees, adjudication.Fees.Declare()),
		sdk.Query("get_fee", adjudication.GetFee, adjudication.Fees.Declare()),
	}, append(payout.ListHandlers(recordLostClaim), expiryHandlers...)...),
	ExpiringEffectKeys: []*sdk.EntityType{payout.ProviderEntity},
	Required: append([]string{
		// A version without this field stores claims that the member's ClaimIDCases does not cover. It
		// also assumes that spending never exceeds the plan's limits, which update_member can lower.
		"field member/member/claim_id_cases_generation",
		// A version without this field ignores the shared claims, so it would pay one again.
		"field member/shared_claims/shared_claim_id",
		eligibility.RequiredField, adjudication.RequiredField,
	}, payout.RequiredFields...),
}

func init() { sdk.Register(module) }

// main never runs: the sandbox calls the handlers.
func main() {}
