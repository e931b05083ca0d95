// Command nightly is a test module that pays each provider's claims in one
// transfer, keyed by the date of the run. A lost transfer's key is never emitted again.
package main

import (
	"slices"

	"github.com/nivara-health/quorate/sdk"
)

var (
	providerEntity = sdk.NewEntityType("nightly_provider")
	accounts       = sdk.NewRecord[account](providerEntity, "account")
	transfers      = sdk.NewEffect[transfer](providerEntity, "transfer", "bank")

	provider = providerEntity.Declare("{provider_id}", accounts.Declare())
)

var module = &sdk.Module{
	Name:        "nightly",
	EntityTypes: []*sdk.EntityType{providerEntity},
	Handlers: []sdk.Handler{
		sdk.Command("add_claim", addClaim, provider),
		sdk.Command("run_transfer", runTransfer, provider),
		sdk.Query("get_totals", getTotals, provider),
		transfers.Callback("record_transfer_result", recordTransferResult),
		transfers.LostPaymentHandler(
			"book_lost_transfer",
			bookLostTransfer,
			providerEntity.Declare("{payload.provider_id}"),
		),
	},
}

func init() { sdk.Register(module) }

func main() {}

type claim struct {
	sdk.UnknownFields
	ID          string `quorate:"1,claim_id"`
	AmountCents int64  `quorate:"2,amount_cents"`
	// IsPending is true while a transfer with the claim has no answer.
	IsPending bool `quorate:"3,is_pending"`
}

type account struct {
	sdk.UnknownFields
	Claims []claim `quorate:"1,claims"`
	// PaidClaimIDs may name claims that were lost with their transfer.
	PaidClaimIDs []string `quorate:"2,paid_claim_ids"`
	PaidCents    int64    `quorate:"3,paid_cents"`
}

// transfer names what it pays for, so that a lost one can be booked.
type transfer struct {
	ProviderID  string   `quorate:"1,provider_id"`
	ClaimIDs    []string `quorate:"2,claim_ids"`
	AmountCents int64    `quorate:"3,amount_cents"`
}

type claimRequest struct {
	ProviderID  string `quorate:"1,provider_id"`
	ClaimID     string `quorate:"2,claim_id"`
	AmountCents int64  `quorate:"3,amount_cents"`
}

type runRequest struct {
	ProviderID string `quorate:"1,provider_id"`
	Date       string `quorate:"2,date,optional"`
}

type totals struct {
	PaidCents    int64 `quorate:"1,paid_cents"`
	PendingCount int64 `quorate:"2,pending_count"`
}

func addClaim(ctx *sdk.Context, request claimRequest) (sdk.Empty, error) {
	row, _ := accounts.Get(ctx, request.ProviderID)
	if slices.ContainsFunc(row.Claims, func(c claim) bool { return c.ID == request.ClaimID }) {
		return sdk.Empty{}, sdk.Reject("duplicate_claim", "the provider has a claim with this claim_id")
	}
	row.Claims = append(row.Claims, claim{ID: request.ClaimID, AmountCents: request.AmountCents})
	accounts.Put(ctx, request.ProviderID, row)
	return sdk.Empty{}, nil
}

func runTransfer(ctx *sdk.Context, request runRequest) (sdk.Empty, error) {
	row, _ := accounts.Get(ctx, request.ProviderID)
	payload := transfer{ProviderID: request.ProviderID}
	for index, c := range row.Claims {
		if !c.IsPending && !slices.Contains(row.PaidClaimIDs, c.ID) {
			row.Claims[index].IsPending = true
			payload.ClaimIDs, payload.AmountCents = append(payload.ClaimIDs, c.ID), payload.AmountCents+c.AmountCents
		}
	}
	if len(payload.ClaimIDs) > 0 {
		accounts.Put(ctx, request.ProviderID, row)
		transfers.Emit(ctx, request.ProviderID, request.Date, payload)
	}
	return sdk.Empty{}, nil
}

func (a *account) addPayment(paid transfer) {
	a.PaidClaimIDs, a.PaidCents = append(a.PaidClaimIDs, paid.ClaimIDs...), a.PaidCents+paid.AmountCents
}

func recordTransferResult(ctx *sdk.Context, result sdk.EffectResult[transfer]) error {
	row, _ := accounts.Get(ctx, result.EntityID)
	for index, c := range row.Claims {
		row.Claims[index].IsPending = c.IsPending && !slices.Contains(result.Payload.ClaimIDs, c.ID)
	}
	if result.Applied {
		row.addPayment(result.Payload)
	}
	accounts.Put(ctx, result.EntityID, row)
	return nil
}

// bookLostTransfer lets an operator only decline the held transfers. The next run then pays those of their claims that are still unpaid.
func bookLostTransfer(ctx *sdk.Context, lost sdk.LostPayment[transfer]) (sdk.LostPaymentResult, error) {
	row, _ := accounts.Get(ctx, lost.Payload.ProviderID)
	row.addPayment(lost.Payload)
	accounts.Put(ctx, lost.Payload.ProviderID, row)
	return sdk.LostPaymentResult{}, nil
}

func getTotals(ctx *sdk.Context, request runRequest) (totals, error) {
	row, _ := accounts.Get(ctx, request.ProviderID)
	result := totals{PaidCents: row.PaidCents}
	for _, c := range row.Claims {
		if c.IsPending {
			result.PendingCount++
		}
	}
	return result, nil
}
