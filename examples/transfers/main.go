// Command transfers is an example Quorate module: accounts, atomic transfers to
// several payees, and holds that a timer releases. It reports every change of a
// balance to the module in the directory statements, which another team could own.
package main

import "github.com/nivara-health/quorate/sdk"

var (
	accountEntity = sdk.NewEntityType("account")
	accounts      = sdk.NewRecord[Account](accountEntity, "account")
	// usedTransferIDs and holds are keyed by the IDs that the payer chose.
	usedTransferIDs = sdk.NewTable[usedTransferID](accountEntity, "transfers")
	holds           = sdk.NewTable[Hold](accountEntity, "holds")

	recordEntry = sdk.NewTarget[Entry]("statements", "record_entry")
	expireHold  = sdk.NewTarget[HoldRequest]("transfers", "expire_hold")
	holdExpiry  = sdk.NewTimer(accountEntity, "hold_expiry", expireHold)
)

var (
	account         = accountEntity.Declare("{account_id}", accounts.Declare())
	accountWithHold = accountEntity.Declare("{account_id}", accounts.Declare(), holds.Declare("{hold_id}"))
)

var module = &sdk.Module{
	Name:        "transfers",
	EntityTypes: []*sdk.EntityType{accountEntity},
	Targets:     []sdk.AnyTarget{recordEntry, expireHold},
	Handlers: []sdk.Handler{
		sdk.Command("open_account", OpenAccount, account),
		sdk.Query("get_account", GetAccount, account),
		// A template cannot name list elements, so the runtime discovers the payees.
		sdk.Command("transfer", Transfer, accountEntity.Declare("{account_id}", accounts.Declare(), usedTransferIDs.Declare("{transfer_id}"))),

		sdk.Command("place_hold", PlaceHold, accountWithHold),
		sdk.Command("capture_hold", CaptureHold, accountWithHold, accountEntity.Declare("{payee_id}", accounts.Declare())),
		sdk.Command("release_hold", ReleaseHold, accountWithHold),
		sdk.Command("expire_hold", ExpireHold, accountWithHold).HideFromClients(),
		sdk.Query("get_hold", GetHold, accountWithHold),
	},
}

func init() { sdk.Register(module) }

// main never runs: the sandbox calls the handlers.
func main() {}
