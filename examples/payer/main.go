// Command payer is an example Quorate module: a health plan's review queue, look-up by control number, repricing,
// weekly payment run and ACH returns. A tenant is a provider_id.
package main

import "github.com/nivara-health/quorate/sdk"

const (
	reviewerRole = "payer:reviewer"
	financeRole  = "payer:finance"
	planID       = "plan"
)

var (
	memberEntity = sdk.NewEntityType("payer_member")
	claims       = sdk.NewTable[Claim](memberEntity, "claims")

	providerEntity = sdk.NewEntityType("payer_provider")
	providers      = sdk.NewRecord[Provider](providerEntity, "provider")
	// payments is keyed by the ID of the payment run.
	payments  = sdk.NewTable[Payment](providerEntity, "payments")
	transfers = sdk.NewEffect[Transfer](providerEntity, "payer_transfer", "bank")

	// usedJobIDs is in the entity planID, and is keyed by a job's name and ID.
	usedJobIDs = sdk.NewTable[UsedJobID](providerEntity, "used_job_ids")

	// fees is keyed by the procedure code.
	fees = sdk.NewReferenceTable[Fee]("payer_fees")
)

var (
	pendedClaims = sdk.NewIndex(claims, "pended_by_age", "received_unix_seconds").FilterRows("status", statusPended)
	pricedClaims = sdk.NewIndex(claims, "priced_by_code", "procedure_code").FilterRows("status", statusPriced)
	claimNumbers = sdk.NewIndex(claims, "by_control_number", "provider_id", "control_number").RequireTenant("provider_id")

	repricing  = sdk.NewJob("repricing", pricedClaims, RepriceClaim, providerEntity.Declare("{row.provider_id}", providers.Declare()))
	paymentRun = sdk.NewJob("payment_run", providers, PayProvider)
)

var (
	member   = memberEntity.Declare("{member_id}", claims.Declare("{provider_id}"+keySeparator+"{control_number}"))
	provider = providerEntity.Declare("{provider_id}", providers.Declare())
	// Every handler needs a home. This one serves those that only scan an index or start a job.
	plan = providerEntity.Declare(planID)
)

var module = &sdk.Module{
	Name:            "payer",
	EntityTypes:     []*sdk.EntityType{memberEntity, providerEntity},
	ReferenceTables: []sdk.AnyReferenceTable{fees},
	Jobs:            []sdk.AnyJob{repricing, paymentRun},
	Handlers: []sdk.Handler{
		sdk.Command("set_bank_account", SetBankAccount, provider).RequireTenant("provider_id"),
		sdk.Command("submit_claim", SubmitClaim, member, provider).RequireTenant("provider_id"),
		sdk.Query("find_claims", FindClaims, provider).RequireTenant("provider_id"),
		sdk.Query("get_provider", GetProvider, provider).RequireTenant("provider_id"),

		sdk.Query("list_pended_claims", ListPendedClaims, plan).RequireRole(reviewerRole),
		sdk.Command("review_claim", ReviewClaim, member, provider).RequireRole(reviewerRole),

		sdk.Command("set_fee", SetFee, fees.Declare()).RequireRole(financeRole),
		sdk.Command("start_repricing", StartRepricing, plan).RequireRole(financeRole),
		sdk.Command("schedule_payments", SchedulePayments, plan).RequireRole(financeRole),
		transfers.OnUpdate("record_transfer_status", achSettlement, RecordTransferStatus),
		transfers.LostPaymentHandler("book_lost_transfer", BookLostTransfer, providerEntity.Declare("{payload.provider_id}")),
	},
}

func init() { sdk.Register(module) }

// main never runs: the sandbox calls the handlers.
func main() {}
