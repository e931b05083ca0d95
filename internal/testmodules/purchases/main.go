// Command purchases is a test module whose rows expire within seconds. It leaves to the runtime whatever that promises, and
// records each promise that it sees broken. The simulator derives its versions by changing the manifest.
package main

import (
	"strconv"
	"time"

	"github.com/nivara-health/quorate/sdk"
)

// purchase is a request and a row. Its ID recurs, and its serial does not.
type purchase struct {
	sdk.UnknownFields
	BuyerID           string `quorate:"1,buyer_id"`
	SellerID          string `quorate:"2,seller_id"`
	PurchaseID        string `quorate:"3,purchase_id"`
	Serial            int64  `quorate:"4,serial,optional"`
	IssuedUnixSeconds int64  `quorate:"5,issued_unix_seconds,optional"`
	HasAppeal         bool   `quorate:"6,has_appeal,optional"`
	IsPaidLater       bool   `quorate:"7,is_paid_later,optional"`
	DueUnixSeconds    int64  `quorate:"8,due_unix_seconds,optional"`
}

type payment struct {
	PurchaseID string `quorate:"1,purchase_id"`
	Serial     int64  `quorate:"2,payment_serial"`
}

type credit struct {
	PurchaseID string `quorate:"1,purchase_id"`
	Serial     int64  `quorate:"2,credit_serial"`
}

type marker struct{ sdk.UnknownFields }

type appeal struct {
	sdk.UnknownFields
	IsOpen bool `quorate:"1,is_open"`
}

type totals struct {
	sdk.UnknownFields
	Violation       string `quorate:"1,violation"`
	TimerCount      int64  `quorate:"2,timer_count"`
	OpenAppealCount int64  `quorate:"3,open_appeal_count"`
}

type inspection struct {
	Violation   string `quorate:"1,violation"`
	TimerCount  int64  `quorate:"2,timer_count"`
	HasPurchase bool   `quorate:"3,has_purchase"`
	HasShipment bool   `quorate:"4,has_shipment"`
}

var (
	buyerEntity  = sdk.NewEntityType("buyer")
	sellerEntity = sdk.NewEntityType("seller")
	purchases    = sdk.NewTable[purchase](buyerEntity, "purchases")
	drafts       = sdk.NewTable[purchase](buyerEntity, "drafts")
	// paidSerials never expires, and only detects a second payment.
	paidSerials  = sdk.NewTable[marker](buyerEntity, "paid_serials")
	buyerTotals  = sdk.NewRecord[totals](buyerEntity, "totals")
	shipments    = sdk.NewTable[marker](sellerEntity, "shipments")
	appeals      = sdk.NewTable[appeal](sellerEntity, "appeals")
	sellerTotals = sdk.NewRecord[totals](sellerEntity, "totals")
	payments     = sdk.NewEffect[payment](buyerEntity, "purchase_payment", "bank")
	credits      = sdk.NewEffect[credit](buyerEntity, "purchase_credit", "bank")
	buyScheduled = sdk.NewTarget[purchase]("purchases", "buy_scheduled")
	dueTimers    = sdk.NewTimer(buyerEntity, "due", buyScheduled)
)

func (p *purchase) formatSellerKey() string { return p.BuyerID + "/" + p.PurchaseID }

func changeTotals(ctx *sdk.Context, record *sdk.Record[totals], entityID string, change func(*totals)) {
	row, _ := record.Get(ctx, entityID)
	change(&row)
	record.Put(ctx, entityID, row)
}

func recordViolation(ctx *sdk.Context, buyerID, violation string, serial int64) {
	changeTotals(ctx, buyerTotals, buyerID, func(row *totals) { row.Violation = violation + strconv.FormatInt(serial, 10) })
}

// storePurchase pays under keyPrefix, unless the ID is in use.
func storePurchase(ctx *sdk.Context, request purchase, keyPrefix string) {
	if _, isFound := purchases.Get(ctx, request.BuyerID, request.PurchaseID); isFound {
		return
	}
	serial := strconv.FormatInt(request.Serial, 10)
	if _, isPaid := paidSerials.Get(ctx, request.BuyerID, serial); isPaid {
		recordViolation(ctx, request.BuyerID, "a second payment of serial ", request.Serial)
		return
	}
	paidSerials.Put(ctx, request.BuyerID, serial, marker{})
	purchases.Put(ctx, request.BuyerID, request.PurchaseID, request)
	shipments.Put(ctx, request.SellerID, request.formatSellerKey(), marker{})
	if request.HasAppeal {
		setAppeal(ctx, request, true)
	}
	if request.IsPaidLater {
		credits.Emit(ctx, request.BuyerID, keyPrefix+serial, credit{request.PurchaseID, request.Serial})
	} else {
		payments.Emit(ctx, request.BuyerID, keyPrefix+serial, payment{request.PurchaseID, request.Serial})
	}
}

func setAppeal(ctx *sdk.Context, request purchase, isOpen bool) {
	if row, _ := appeals.Get(ctx, request.SellerID, request.formatSellerKey()); row.IsOpen == isOpen {
		return
	}
	appeals.Put(ctx, request.SellerID, request.formatSellerKey(), appeal{IsOpen: isOpen})
	changeTotals(ctx, sellerTotals, request.SellerID, func(row *totals) {
		if isOpen {
			row.OpenAppealCount++
		} else {
			row.OpenAppealCount--
		}
	})
}

func buy(ctx *sdk.Context, request purchase) (sdk.Empty, error) {
	if request.IssuedUnixSeconds >= ctx.GetExpiryFloor() {
		storePurchase(ctx, request, "checked/")
	}
	return sdk.Empty{}, nil
}

func schedulePurchase(ctx *sdk.Context, request purchase) (sdk.Empty, error) {
	changeTotals(ctx, buyerTotals, request.BuyerID, func(row *totals) { row.TimerCount++ })
	dueTimers.Set(ctx, request.BuyerID, strconv.FormatInt(request.Serial, 10), time.Unix(request.DueUnixSeconds, 0), request)
	return sdk.Empty{}, nil
}

// buyIgnoringFloor is right for a version whose purchases never expire.
func buyIgnoringFloor(ctx *sdk.Context, request purchase) (sdk.Empty, error) {
	changeTotals(ctx, buyerTotals, request.BuyerID, func(row *totals) { row.TimerCount-- })
	storePurchase(ctx, request, "unchecked/")
	return sdk.Empty{}, nil
}

func buyFromTimer(ctx *sdk.Context, request purchase) (sdk.Empty, error) {
	changeTotals(ctx, buyerTotals, request.BuyerID, func(row *totals) { row.TimerCount-- })
	return buy(ctx, request)
}

func closeAppeal(ctx *sdk.Context, request purchase) (sdk.Empty, error) {
	setAppeal(ctx, request, false)
	return sdk.Empty{}, nil
}

func requirePurchase(ctx *sdk.Context, buyerID, purchaseID string, serial int64) error {
	if row, _ := purchases.Get(ctx, buyerID, purchaseID); row.Serial != serial {
		recordViolation(ctx, buyerID, "a callback without the row of serial ", serial)
	}
	return nil
}

func recordPayment(ctx *sdk.Context, result sdk.EffectResult[payment]) error {
	return requirePurchase(ctx, result.EntityID, result.Payload.PurchaseID, result.Payload.Serial)
}

func recordCredit(ctx *sdk.Context, update sdk.EffectUpdate[credit]) error {
	return requirePurchase(ctx, update.EntityID, update.Payload.PurchaseID, update.Payload.Serial)
}

func inspectPurchase(ctx *sdk.Context, request purchase) (result inspection, err error) {
	row, _ := buyerTotals.Get(ctx, request.BuyerID)
	result.Violation, result.TimerCount = row.Violation, row.TimerCount
	_, result.HasPurchase = purchases.Get(ctx, request.BuyerID, request.PurchaseID)
	if _, result.HasShipment = shipments.Get(ctx, request.SellerID, request.formatSellerKey()); result.HasPurchase != result.HasShipment {
		result.Violation = "only one of a purchase and its shipment"
	}
	return result, nil
}

func inspectAppeals(ctx *sdk.Context, request purchase) (result inspection, err error) {
	row, _ := sellerTotals.Get(ctx, request.SellerID)
	for _, entry := range appeals.Scan(ctx, request.SellerID, sdk.Range{Limit: 100}).Entries {
		if entry.Row.IsOpen {
			row.OpenAppealCount--
		}
	}
	if row.OpenAppealCount != 0 {
		result.Violation = "an open appeal is gone"
	}
	owner, _ := purchases.Get(ctx, request.BuyerID, request.PurchaseID)
	if _, hasAppeal := appeals.Get(ctx, request.SellerID, request.formatSellerKey()); hasAppeal != owner.HasAppeal {
		result.Violation = "only one of an appealed purchase and its appeal"
	}
	return result, nil
}

func expirePurchase(_ *sdk.Context, expiring sdk.ExpiringRow[purchase]) (decision sdk.ExpiryDecision, err error) {
	row := &expiring.Row
	decision.Dependents = append(decision.Dependents, shipments.NameDependent(row.SellerID, row.formatSellerKey()))
	if row.HasAppeal {
		decision.Dependents = append(decision.Dependents, appeals.NameDependent(row.SellerID, row.formatSellerKey()))
		decision.Dependents[1].NeedsCheck = true
	}
	return decision, nil
}

func expireShipment(*sdk.Context, sdk.ExpiringRow[marker]) (sdk.ExpiryDecision, error) {
	return sdk.ExpiryDecision{}, nil
}

func checkAppeal(_ *sdk.Context, expiring sdk.ExpiringRow[appeal]) (sdk.ExpiryDecision, error) {
	return sdk.ExpiryDecision{Keep: expiring.Row.IsOpen}, nil
}

func init() {
	buyer, seller := buyerEntity.Declare("{buyer_id}"), sellerEntity.Declare("{seller_id}")
	sdk.Register(&sdk.Module{
		Name: "purchases", EntityTypes: []*sdk.EntityType{buyerEntity, sellerEntity}, Targets: []sdk.AnyTarget{buyScheduled},
		Handlers: []sdk.Handler{
			sdk.Command("buy", buy, buyer, seller),
			sdk.Command("buy_at_buyer", buy, seller, buyer),
			sdk.Command("schedule_purchase", schedulePurchase, buyer),
			sdk.Command("buy_scheduled", buyIgnoringFloor, buyer, seller),
			sdk.Command("buy_from_timer", buyFromTimer, buyer, seller),
			sdk.Command("close_appeal", closeAppeal, seller),
			sdk.Query("inspect_purchase", inspectPurchase, buyer, seller),
			sdk.Query("inspect_appeals", inspectAppeals, buyer, seller),
			payments.Callback("record_payment", recordPayment),
			credits.OnUpdate("record_credit", sdk.Settlement{LookupAfter: 5 * time.Second, ReturnPeriod: 5 * time.Second}, recordCredit),
			drafts.ExpiryHandler("expire_draft", "issued_unix_seconds", expirePurchase),
			purchases.ExpiryHandler("expire_purchase", "issued_unix_seconds", expirePurchase),
			shipments.ExpiryHandler("expire_shipment", "", expireShipment),
			appeals.ExpiryHandler("check_appeal", "", checkAppeal),
		},
	})
}

func main() {}
