package payout

import "github.com/nivara-health/quorate/sdk"

// TenantField makes each provider a tenant. A tenant's token is refused by every handler that does not require it.
const TenantField = "provider_id"

// RequiredFields belong in sdk.Module.Required.
var RequiredFields = []string{
	// A version without it lets another claim recover a lost payout,
	// and then books that payout again when its own claim is resubmitted.
	"field provider/provider/reserved_cents",
	// A version without it takes the payout of a replacement, lost or answered, for that of revision 0.
	"field provider/claims/corrections",
}

// NewLostClaimTarget declares the command by which claimsModule, which stores the claims, learns of a lost one.
func NewLostClaimTarget(claimsModule string) *sdk.Target[ClaimReference] {
	return sdk.NewTarget[ClaimReference](claimsModule, "record_lost_claim")
}

// ListHandlers returns the handlers that use only a provider.
func ListHandlers(recordLostClaim *sdk.Target[ClaimReference]) []sdk.Handler {
	acceptAndReport := func(ctx *sdk.Context, lost sdk.LostPayment[Payout]) (sdk.LostPaymentResult, error) {
		if lost.Payload.MemberID != "" {
			recordLostClaim.Send(ctx, lost.Payload.ClaimReference)
		}
		return AcceptLostPayout(ctx, lost)
	}
	provider := DeclareProvider()
	return []sdk.Handler{
		sdk.Command("register_provider", RegisterProvider,
			ProviderEntity.Declare("{provider_id}", Providers.Declare(), unregisteredProviders.Declare())).RequireTenant(TenantField),
		sdk.Command("update_provider", UpdateProvider, provider).RequireTenant(TenantField),
		sdk.Command("reissue_payouts", ReissuePayouts, provider).RequireTenant(TenantField),
		sdk.Query("list_claims", ListClaims, provider).RequireTenant(TenantField),
		sdk.Query("get_ledger", GetLedger, provider).RequireTenant(TenantField),
		Payouts.Callback("record_payout_result", RecordPayoutResult).UpdateWhenApplied(settleOriginalPayout),
		Payouts.LostPaymentHandler("accept_lost_payout", acceptAndReport, ProviderEntity.Declare("{payload.provider_id}")),
		sdk.Command("release_lost_claim", releaseLostClaim, provider).HideFromClients(),
	}
}

// DeclareProvider declares the provider in the field provider_id, and its row.
func DeclareProvider() sdk.EntityDeclaration {
	return ProviderEntity.Declare("{provider_id}", Providers.Declare())
}

// NewModule returns this package as a module of its own, which the adjudication module calls.
func NewModule() *sdk.Module {
	recordLostClaim := NewLostClaimTarget("adjudication")
	return &sdk.Module{
		Name:        "payout",
		EntityTypes: []*sdk.EntityType{ProviderEntity},
		Required:    RequiredFields,
		Targets:     []sdk.AnyTarget{recordLostClaim},
		Handlers: append(ListHandlers(recordLostClaim),
			sdk.Query("check_provider", checkProvider, DeclareProvider()).Export(),
			sdk.Command("pay_claim", payClaim, DeclareProvider()).Export().HideFromClients(),
			sdk.Command("replace_payment", replacePayment, DeclareProvider()).Export().HideFromClients(),
			sdk.Command("reverse_payment", reversePayment, DeclareProvider()).Export().HideFromClients()),
	}
}

// PaymentRequest is the request of pay_claim.
type PaymentRequest struct {
	ClaimReference
	PlanPaidCents int64 `quorate:"4,plan_paid_cents"`
}

func checkProvider(ctx *sdk.Context, request ProviderRequest) (sdk.Empty, error) {
	_, err := LoadProvider(ctx, request.ProviderID)
	return sdk.Empty{}, err
}

func loadPayee(ctx *sdk.Context, request *PaymentRequest) (Provider, error) {
	if request.PlanPaidCents < 0 || request.MemberID == "" {
		return Provider{}, sdk.Reject("invalid_claim", "plan_paid_cents is negative, or member_id is empty")
	}
	return LoadProvider(ctx, request.ProviderID)
}

func payClaim(ctx *sdk.Context, request PaymentRequest) (sdk.Empty, error) {
	provider, err := loadPayee(ctx, &request)
	if err == nil {
		err = PayClaim(ctx, &provider, request.ClaimReference, request.PlanPaidCents, ServiceTime{})
	}
	return sdk.Empty{}, err
}

func replacePayment(ctx *sdk.Context, request PaymentRequest) (sdk.Empty, error) {
	provider, err := loadPayee(ctx, &request)
	if err == nil {
		err = ReplaceClaim(ctx, &provider, request.ClaimReference, request.PlanPaidCents, ServiceTime{})
	}
	return sdk.Empty{}, err
}

// reversePayment takes the amount from this module's own row, so no caller can unbalance the ledger.
func reversePayment(ctx *sdk.Context, claim ClaimReference) (sdk.Empty, error) {
	row, found := providerClaims.Get(ctx, claim.ProviderID, claim.formatKey())
	if !found || row.IsReversed {
		return sdk.Empty{}, errUnknownClaim
	}
	ReverseClaim(ctx, claim, row.PlanPaidCents)
	return sdk.Empty{}, nil
}
