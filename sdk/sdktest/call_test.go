package sdktest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

type stockRequest struct {
	ID         string `quorate:"1,id"`
	IsRejected bool   `quorate:"2,is_rejected"`
}

type reservation struct {
	ID string `quorate:"1,id"`
}

var (
	stockEntity  = sdk.NewEntityType("stock")
	shopEntity   = sdk.NewEntityType("shop")
	shipments    = sdk.NewEffect[reservation](stockEntity, "shipment", "carrier")
	releaseStock = sdk.NewTarget[reservation]("stock", "release")
	stockExpiry  = sdk.NewTimer(stockEntity, "expiry", releaseStock)
	reserveStock = sdk.NewImport[stockRequest, reservation]("stock", "reserve")
)

func newStockModule() *sdk.Module {
	return &sdk.Module{
		Name: "stock", EntityTypes: []*sdk.EntityType{stockEntity}, Targets: []sdk.AnyTarget{releaseStock},
		Handlers: []sdk.Handler{
			sdk.Command("reserve", func(ctx *sdk.Context, request stockRequest) (result reservation, err error) {
				result.ID = ctx.NewID()
				shipments.Emit(ctx, request.ID, "only", result)
				releaseStock.Send(ctx, result)
				if stockExpiry.Set(ctx, "shared", "", ctx.Now().Add(time.Hour), result); request.IsRejected {
					err = sdk.Reject("sold_out", "")
				}
				return result, err
			}, stockEntity.Declare("{id}")).Export(),
			sdk.Command("release", returnEmpty[reservation], stockEntity.Declare("{id}")),
		},
	}
}

func returnEmpty[Request any](*sdk.Context, Request) (sdk.Empty, error) { return sdk.Empty{}, nil }

func newShopModule() *sdk.Module {
	return &sdk.Module{
		Name: "shop", EntityTypes: []*sdk.EntityType{shopEntity}, Imports: []sdk.AnyImport{reserveStock},
		Handlers: []sdk.Handler{sdk.Query("peek", reserveStock.Call, shopEntity.Declare("{id}")).Export()},
	}
}

func TestRejectedCallDiscardsOnlyItsOwnIntentsSendsAndTimers(t *testing.T) {
	shop, stock := sdktest.New(t, newShopModule()), sdktest.New(t, newStockModule())
	sdktest.Link(shop, stock)
	now := time.Date(2040, time.May, 1, 0, 0, 0, 0, time.UTC)
	shop.SetTime(now)
	var ids []string
	require.NoError(t, shop.Run(func(ctx *sdk.Context) error {
		for _, request := range []stockRequest{{"A", true}, {"A", false}, {"B", false}, {"C", true}} {
			if result, err := reserveStock.Call(ctx, request); err == nil {
				ids = append(ids, result.ID)
			}
		}
		return nil
	}))
	require.NotEqual(t, ids[0], ids[1])
	require.Empty(t, shop.GetPendingSends())
	require.Len(t, stock.GetPendingIntents(), 2)
	sends := stock.GetPendingSends()
	require.Len(t, sends, 3)
	require.Equal(t, reservation{ids[1]}, sdktest.GetRequest[reservation](stock, sends[2]))
	require.Equal(t, now.Add(time.Hour), sends[2].DueTime)
	require.Len(t, stock.DeliverSends(), 2)

	_, err := sdktest.Call[reservation](shop, "peek", stockRequest{ID: "D"})
	require.ErrorContains(t, err, "a query may not call the command stock/reserve")
}

// panickingTest turns a failure of the test into a panic.
type panickingTest struct{ testing.TB }

func (panickingTest) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}

func TestDeployRefusesACalleeThatBreaksItsCaller(t *testing.T) {
	home := stockEntity.Declare("{id}")
	for expectedMessage, change := range map[string]func(*sdk.Module){
		"no linked module exports": func(m *sdk.Module) { m.Handlers = m.Handlers[1:] },
		"field id of the result": func(m *sdk.Module) {
			m.Handlers[0] = sdk.Command("reserve", returnEmpty[stockRequest], home).Export()
		},
		"field is_rejected of the request": func(m *sdk.Module) {
			m.Handlers[0] = sdk.Command("reserve", returnEmpty[reservation], home).Export()
		},
		"in a cycle": func(m *sdk.Module) {
			m.Imports = append(m.Imports, sdk.NewImport[stockRequest, sdk.Empty]("shop", "peek"))
		},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			stock, changed := sdktest.New(panickingTest{t}, newStockModule()), newStockModule()
			sdktest.Link(sdktest.New(t, newShopModule()), stock)
			change(changed)
			defer func() { require.Contains(t, recover(), expectedMessage) }()
			stock.Deploy(changed)
		})
	}
}
