// Command prices is a test module whose handlers reject a run that sees an impossible version of its reference tables.
//
// Each raise_prices adds 1 to the generation, which several rows of two tables repeat.
package main

import (
	"strconv"

	"github.com/nivara-health/quorate/sdk"
)

const (
	generationKey = "generation"
	// The one row under markerPrefix has the generation as the rest of its key.
	markerPrefix = "marker/"
)

// Row is a row of every table.
type Row struct {
	sdk.UnknownFields
	Generation int64 `quorate:"1,generation"`
}

// Result is the result of every handler.
type Result struct {
	Generation int64 `quorate:"1,generation"`
}

// RaiseRequest is the request of raise_prices.
type RaiseRequest struct {
	// ExtraRowCount further rows are written.
	ExtraRowCount int64 `quorate:"1,extra_row_count"`
	// OrderID names an order that a sent command then stamps.
	OrderID string `quorate:"2,order_id"`
}

// OrderRequest names two orders, which may be equal.
type OrderRequest struct {
	FirstID       string `quorate:"1,first_id"`
	SecondID      string `quorate:"2,second_id"`
	MinGeneration int64  `quorate:"3,min_generation,optional"`
}

var (
	prices    = sdk.NewReferenceTable[Row]("prices")
	discounts = sdk.NewReferenceTable[Row]("discounts")

	orderEntity = sdk.NewEntityType("order")
	// stamps holds the generation that the order's last command saw.
	stamps = sdk.NewRecord[Row](orderEntity, "stamp")

	stampTarget = sdk.NewTarget[OrderRequest]("prices", "stamp_orders")

	firstOrder  = orderEntity.Declare("{first_id}", stamps.Declare())
	secondOrder = orderEntity.Declare("{second_id}", stamps.Declare())
)

var module = &sdk.Module{
	Name:            "prices",
	EntityTypes:     []*sdk.EntityType{orderEntity},
	ReferenceTables: []sdk.AnyReferenceTable{prices, discounts},
	Targets:         []sdk.AnyTarget{stampTarget},
	Handlers: []sdk.Handler{
		sdk.Command("raise_prices", raisePrices, prices.Declare()),
		sdk.Command("stamp_orders", stampOrders, firstOrder, secondOrder),
		sdk.Query("read_orders", readOrders, firstOrder, secondOrder),
	},
}

func formatMarkerKey(generation int64) string {
	return markerPrefix + strconv.FormatInt(generation, 10)
}

func raisePrices(ctx *sdk.Context, request RaiseRequest) (Result, error) {
	previous, err := readGeneration(ctx)
	if err != nil {
		return previous, err
	}
	row := Row{Generation: previous.Generation + 1}
	prices.Put(ctx, generationKey, row)
	discounts.Delete(ctx, formatMarkerKey(previous.Generation))
	discounts.Put(ctx, formatMarkerKey(row.Generation), row)
	for index := range request.ExtraRowCount {
		prices.Put(ctx, strconv.FormatInt(index, 10), row)
	}
	stampTarget.Send(ctx, OrderRequest{request.OrderID, request.OrderID, row.Generation})
	return readGeneration(ctx)
}

func readGeneration(ctx *sdk.Context) (Result, error) {
	row, found := prices.Get(ctx, generationKey)
	markers := discounts.Scan(ctx, sdk.Range{Prefix: markerPrefix}).Entries
	if found && len(markers) == 1 && markers[0].Key == formatMarkerKey(row.Generation) || !found && len(markers) == 0 {
		return Result{row.Generation}, nil
	}
	return Result{}, sdk.Reject("mixed_versions", "the markers do not match the generation")
}

func readOrders(ctx *sdk.Context, request OrderRequest) (Result, error) {
	result, err := readGeneration(ctx)
	first, _ := stamps.Get(ctx, request.FirstID)
	second, _ := stamps.Get(ctx, request.SecondID)
	if err == nil && max(first.Generation, second.Generation) > result.Generation {
		err = sdk.Reject("stale_version", "an order has a later generation than the reference tables")
	}
	return result, err
}

func stampOrders(ctx *sdk.Context, request OrderRequest) (Result, error) {
	result, err := readOrders(ctx, request)
	row := Row{Generation: result.Generation}
	if result.Generation < request.MinGeneration {
		// No client sees the rejection of a sent command. This makes every later use of the order fail.
		row.Generation = 1 << 62
	}
	stamps.Put(ctx, request.FirstID, row)
	stamps.Put(ctx, request.SecondID, row)
	return result, err
}

func init() { sdk.Register(module) }

func main() {}
