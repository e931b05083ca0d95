// Command ach is a test module whose transfers finish later. It records each status that a transfer gets.
package main

import (
	"time"

	"github.com/nivara-health/quorate/sdk"
)

type transfer struct {
	TransferID string `quorate:"1,transfer_id"`
}

type history struct {
	sdk.UnknownFields
	// Statuses begins with "pending".
	Statuses []string `quorate:"1,statuses"`
	// IsEmitted is false while the row is only that of a lost payment.
	IsEmitted bool `quorate:"2,is_emitted"`
	IsLost    bool `quorate:"3,is_lost"`
}

var (
	transferEntity = sdk.NewEntityType("ach_transfer")
	histories      = sdk.NewRecord[history](transferEntity, "history")
	transfers      = sdk.NewEffect[transfer](transferEntity, "ach_credit", "bank")
	declared       = transferEntity.Declare("{transfer_id}", histories.Declare())
	settlement     = sdk.Settlement{LookupAfter: 24 * time.Hour, ReturnPeriod: 5 * 24 * time.Hour}
)

// sendTransfer also emits the key of a lost payment, which the runtime must neither pay nor report twice.
func sendTransfer(ctx *sdk.Context, request transfer) (sdk.Empty, error) {
	row, isFound := histories.Get(ctx, request.TransferID)
	if !isFound {
		row.Statuses = []string{"pending"}
	}
	if !row.IsEmitted {
		row.IsEmitted = true
		histories.Put(ctx, request.TransferID, row)
		transfers.Emit(ctx, request.TransferID, "only", request)
	}
	return sdk.Empty{}, nil
}

// bookLostTransfer records the status that its run stands for.
func bookLostTransfer(ctx *sdk.Context, lost sdk.LostPayment[transfer]) (sdk.LostPaymentResult, error) {
	row, isFound := histories.Get(ctx, lost.Payload.TransferID)
	if !isFound {
		row.Statuses = []string{"pending"}
	}
	row.Statuses, row.IsLost = append(row.Statuses, string(sdk.EffectAccepted)), true
	histories.Put(ctx, lost.Payload.TransferID, row)
	return sdk.LostPaymentResult{SendsHeld: true}, nil
}

func recordStatus(ctx *sdk.Context, update sdk.EffectUpdate[transfer]) error {
	row, _ := histories.Get(ctx, update.EntityID)
	if row.IsLost && update.PreviousStatus == "" { // The resend of a lost payment that has failed is a payment of its own.
		row.Statuses = append(row.Statuses, "pending")
	}
	if last := row.Statuses[len(row.Statuses)-1]; last != string(update.PreviousStatus) && (last != "pending" || update.PreviousStatus != "") {
		return sdk.Reject("wrong_previous_status", "PreviousStatus is not the last status that has committed")
	}
	row.Statuses = append(row.Statuses, string(update.Status))
	histories.Put(ctx, update.EntityID, row)
	return nil
}

func getHistory(ctx *sdk.Context, request transfer) (history, error) {
	row, _ := histories.Get(ctx, request.TransferID)
	return row, nil
}

func init() {
	sdk.Register(&sdk.Module{Name: "ach", EntityTypes: []*sdk.EntityType{transferEntity}, Handlers: []sdk.Handler{
		sdk.Command("send_transfer", sendTransfer, declared),
		sdk.Query("get_history", getHistory, declared),
		transfers.OnUpdate("record_status", settlement, recordStatus),
		transfers.LostPaymentHandler("book_lost_transfer", bookLostTransfer, transferEntity.Declare("{payload.transfer_id}", histories.Declare())),
	}})
}

func main() {}
