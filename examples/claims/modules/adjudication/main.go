// Command adjudication is the adjudication package of the claims example, as a module that is deployed by itself.
// It stores the claims, and settles each in one transaction with the modules eligibility and payout.
package main

import (
	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

// A claimant has the ID of its member, so both are on one partition.
var (
	claimantEntity = sdk.NewEntityType("claimant")
	claimTable     = sdk.NewTable[adjudication.Claim](claimantEntity, "claims")
	claimStore     = adjudication.NewClaimStore(claimantEntity, claimTable, releaseLostClaim)

	releaseLostClaim = payout.NewReleaseTarget("payout")
)

var (
	checkMember    = sdk.NewImport[memberRequest, sdk.Empty]("eligibility", "get_plan")
	chargeMember   = sdk.NewImport[eligibility.ChargeRequest, eligibility.ChargeResult]("eligibility", "charge_member")
	refundMember   = sdk.NewImport[eligibility.RefundRequest, sdk.Empty]("eligibility", "refund_member")
	checkProvider  = sdk.NewImport[payout.ProviderRequest, sdk.Empty]("payout", "check_provider")
	payClaim       = sdk.NewImport[payout.PaymentRequest, sdk.Empty]("payout", "pay_claim")
	replacePayment = sdk.NewImport[payout.PaymentRequest, sdk.Empty]("payout", "replace_payment")
	reversePayment = sdk.NewImport[payout.ClaimReference, sdk.Empty]("payout", "reverse_payment")
)

var home = claimantEntity.Declare("{member_id}", claimTable.Declare("{claim_id}"), claimStore.Summary.Declare())

var module = &sdk.Module{
	Name:            "adjudication",
	EntityTypes:     []*sdk.EntityType{claimantEntity},
	ReferenceTables: []sdk.AnyReferenceTable{adjudication.Fees},
	Imports: []sdk.AnyImport{
		checkMember, chargeMember, refundMember, checkProvider, payClaim, replacePayment, reversePayment,
	},
	Targets:  []sdk.AnyTarget{releaseLostClaim},
	Required: []string{adjudication.RequiredField, "field claimant/shared_claims/shared_claim_id"},
	Handlers: []sdk.Handler{
		// The provider is the contended entity, so the call of payout comes last.
		sdk.Command("submit_claim", submitClaim, home, chargeMember.Declare("member_id"), payClaim.Declare("provider_id")).
			RequireTenant(payout.TenantField),
		sdk.Command("replace_claim", replaceClaim, home,
			refundMember.Declare("member_id"), chargeMember.Declare("member_id"), replacePayment.Declare("provider_id")).
			RequireTenant(payout.TenantField),
		sdk.Command("reverse_claim", reverseClaim, home,
			refundMember.Declare("member_id"), reversePayment.Declare("provider_id")).
			RequireTenant(payout.TenantField),
		sdk.Query("get_claim", getClaim, home, checkMember.Declare("member_id")),
		sdk.Command("record_lost_claim", claimStore.RecordClaim, claimantEntity.Declare("{member_id}")).HideFromClients(),
		sdk.Command("set_fees", adjudication.SetFees, adjudication.Fees.Declare()),
		sdk.Query("get_fee", adjudication.GetFee, adjudication.Fees.Declare()),
	},
}

func init() { sdk.Register(module) }

func main() {}
