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
}

var (
	transferEntity = sdk.NewEntityType("ach_transfer")
	histories      = sdk.NewRecord[history](transferEntity, "history")
	transfers      = sdk.NewEffect[transfer](transferEntity, "ach_credit", "bank")
	declared       = transferEntity.Declare("{transfer_id}", histories.Declare())
	settlement     = sdk.Settlement{LookupAfter: 24 * time.Hour, ReturnPeriod: 5 * 24 * time.Hour}
)

func sendTransfer(ctx *sdk.Context, request transfer) (sdk.Empty, error) {
	histories.Put(ctx, request.TransferID, history{Statuses: []string{"pending"}})
	transfers.Emit(ctx, request.TransferID, "only", request)
	return sdk.Empty{}, nil
}

func recordStatus(ctx *sdk.Context, update sdk.EffectUpdate[transfer]) error {
	row, _ := histories.Get(ctx, update.EntityID)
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
	}})
}

func main() {}
