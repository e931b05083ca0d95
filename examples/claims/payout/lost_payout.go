package payout

import "github.com/nivara-health/quorate/sdk"

// AcceptLostPayout lets payouts resume after a restore has lost one.
//
// It books nothing. Every payout's key names what it pays for, so a resubmitted
// claim finds the lost payout at the bank, and RecordPayoutResult books it then.
// A module that pays several claims under one key must mark them as paid here.
func AcceptLostPayout(*sdk.Context, sdk.LostPayment[Payout]) (sdk.LostPaymentResult, error) {
	return sdk.LostPaymentResult{SendsHeld: true}, nil
}
