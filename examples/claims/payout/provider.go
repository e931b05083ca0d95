// Package payout owns providers: their bank account, their ledger and the payouts that settle it.
package payout

import (
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

const maxBankAccountBytes = 256

// The provider entity, its rows and its effect.
var (
	ProviderEntity = sdk.NewEntityType("provider")
	Providers      = sdk.NewRecord[Provider](ProviderEntity, "provider")
	// providerClaims is keyed by the business key of the claim's payout.
	providerClaims = sdk.NewTable[providerClaim](ProviderEntity, "claims")
	Payouts        = sdk.NewEffect[Payout](ProviderEntity, "payout", "bank")
	// lostPayouts is keyed like providerClaims. A row ends when its key is used again.
	lostPayouts = sdk.NewTable[lostPayout](ProviderEntity, "lost_payouts")
	// lostClaims finds the claim of a lost payout by formatCaselessKey.
	lostClaims = sdk.NewTable[lostClaim](ProviderEntity, "lost_claims")
	// lostCorrectionTable is keyed by formatCaselessKey.
	lostCorrectionTable = sdk.NewTable[lostCorrections](ProviderEntity, "lost_corrections")
	// lostRequestTable is keyed by formatCaselessKey. It lacks the lost payouts that an earlier release has accepted.
	lostRequestTable = sdk.NewTable[lostRequests](ProviderEntity, "lost_requests")
	// unregisteredProviders holds the ledger of a provider whose registration was lost with its payouts.
	unregisteredProviders = sdk.NewRecord[Provider](ProviderEntity, "unregistered_provider")
)

var (
	errUnknownProvider = sdk.Reject("unknown_provider", "no provider has this provider_id")
	errUnknownClaim    = sdk.Reject("unknown_claim", "the provider has no such claim that is not reversed")
	errLedgerOverflow  = sdk.Reject("invalid_claim", "plan_paid_cents overflows the provider's ledger")
)

// LoadProvider returns the row of a registered provider.
func LoadProvider(ctx *sdk.Context, providerID string) (Provider, error) {
	provider, found := Providers.Get(ctx, providerID)
	if !found {
		return provider, identifier.RejectMissing("provider_id", providerID, errUnknownProvider)
	}
	return provider, nil
}

// Ledger is a provider's totals. No total is negative, and always:
//
//	PayoutIssuedCents - OverpaymentCents == PayableCents
//	PayoutIssuedCents - PayoutSettledCents - PayoutFailedCents == the payouts without an answer
//
// So no total can overflow unless PayoutIssuedCents does.
type Ledger struct {
	ClaimCount         int64 `quorate:"1,claim_count"`
	PayableCents       int64 `quorate:"2,payable_cents"`
	PayoutIssuedCents  int64 `quorate:"3,payout_issued_cents"`
	PayoutSettledCents int64 `quorate:"4,payout_settled_cents"`
	PayoutFailedCents  int64 `quorate:"5,payout_failed_cents"`
	OverpaymentCents   int64 `quorate:"6,overpayment_cents"`
}

// Provider is the row of a provider.
type Provider struct {
	sdk.UnknownFields
	Ledger
	BankAccount string `quorate:"7,bank_account"`
	// ReissueCount counts the runs of reissue_payouts that cleared failed payouts.
	ReissueCount int64 `quorate:"8,reissue_count"`
	// ReissuePayoutCount counts those that emitted a payout, and numbers its key.
	ReissuePayoutCount int64 `quorate:"9,reissue_payout_count"`
	// IsReissuePending is true until the bank answers the last such payout.
	IsReissuePending bool `quorate:"10,is_reissue_pending"`
	// LostPayoutCount counts the provider's rows in lostPayouts.
	LostPayoutCount int64 `quorate:"20,lost_payout_count"`
	// ReservedCents of the overpayment are lost payouts that only their own claims may recover.
	ReservedCents int64 `quorate:"21,reserved_cents"`
	// The pass of expireNextLostPayouts continues at LostPassCursor, while the floor is above NextLostPassUnixSeconds.
	LostPassCursor          string `quorate:"22,lost_pass_cursor,optional"`
	NextLostPassUnixSeconds int64  `quorate:"23,next_lost_pass_unix_seconds,optional"`
}

// ProviderRequest is the request of get_ledger and reissue_payouts.
type ProviderRequest struct {
	ProviderID string `quorate:"1,provider_id"`
}

// AccountRequest is the request of register_provider and update_provider.
type AccountRequest struct {
	ProviderID  string `quorate:"1,provider_id"`
	BankAccount string `quorate:"2,bank_account"`
}

// RegisterProvider creates a provider with an empty ledger.
func RegisterProvider(ctx *sdk.Context, request AccountRequest) (sdk.Empty, error) {
	if err := identifier.Validate("provider_id", request.ProviderID); err != nil {
		return sdk.Empty{}, err
	}
	if err := validateBankAccount(request.BankAccount); err != nil {
		return sdk.Empty{}, err
	}
	if _, found := Providers.Get(ctx, request.ProviderID); found {
		return sdk.Empty{}, sdk.Reject("already_exists", "a provider has this provider_id")
	}
	provider, hasLostPayouts := unregisteredProviders.Get(ctx, request.ProviderID)
	if hasLostPayouts {
		unregisteredProviders.Delete(ctx, request.ProviderID)
	}
	provider.BankAccount = request.BankAccount
	Providers.Put(ctx, request.ProviderID, provider)
	return sdk.Empty{}, nil
}

// UpdateProvider changes the bank account of later payouts.
func UpdateProvider(ctx *sdk.Context, request AccountRequest) (sdk.Empty, error) {
	if err := validateBankAccount(request.BankAccount); err != nil {
		return sdk.Empty{}, err
	}
	provider, err := LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return sdk.Empty{}, err
	}
	provider.BankAccount = request.BankAccount
	Providers.Put(ctx, request.ProviderID, provider)
	return sdk.Empty{}, nil
}

// GetLedger returns a provider's totals.
func GetLedger(ctx *sdk.Context, request ProviderRequest) (Ledger, error) {
	provider, err := LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return Ledger{}, err
	}
	return provider.Ledger, nil
}

func validateBankAccount(bankAccount string) error {
	if bankAccount == "" || len(bankAccount) > maxBankAccountBytes {
		return sdk.Reject("invalid_claim", "bank_account must have 1 to 256 bytes")
	}
	return nil
}
