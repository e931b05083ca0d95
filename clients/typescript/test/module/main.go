// Command module is the Quorate module of the TypeScript client's tests. It has a field of every type.
package main

import "github.com/nivara-health/quorate/sdk"

var (
	counterEntity = sdk.NewEntityType("fixture_counter")
	counters      = sdk.NewRecord[Counter](counterEntity, "counter")
	payments      = sdk.NewEffect[Payment](counterEntity, "fixture_payment", "bank")
)

// Counter is a stored row.
type Counter struct {
	sdk.UnknownFields
	Total int64 `quorate:"1,total"`
}

// CounterRequest names a counter, and for the command add an amount.
type CounterRequest struct {
	ID     string `quorate:"1,id"`
	Amount int64  `quorate:"2,amount,optional"`
}

// Values is the request and the result of echo. Its numbers are not in the order of declaration.
type Values struct {
	ID       string    `quorate:"9,id"`
	Signed   int64     `quorate:"1,signed"`
	Unsigned uint64    `quorate:"2,unsigned"`
	Small    int8      `quorate:"3,small,optional"`
	Double   float64   `quorate:"4,double,optional"`
	Single   float32   `quorate:"5,single,optional"`
	Flag     bool      `quorate:"6,flag,optional"`
	Bytes    []byte    `quorate:"7,bytes,optional"`
	Inner    Element   `quorate:"8,inner,optional"`
	Numbers  []int64   `quorate:"20,numbers,optional"`
	Elements []Element `quorate:"300,elements,optional"`
}

// Element is a nested struct.
type Element struct {
	Text string `quorate:"1,text"`
}

func addAmount(ctx *sdk.Context, request CounterRequest) (Counter, error) {
	if request.Amount < 0 {
		return Counter{}, sdk.Reject("negative_amount", "amount is negative")
	}
	counter, _ := counters.Get(ctx, request.ID)
	counter.Total += request.Amount
	counters.Put(ctx, request.ID, counter)
	return counter, nil
}

func getCounter(ctx *sdk.Context, request CounterRequest) (Counter, error) {
	counter, found := counters.Get(ctx, request.ID)
	if !found {
		return Counter{}, sdk.Reject("unknown_counter", "id names no counter")
	}
	return counter, nil
}

// Payment is a body that the gateway stub accepts.
type Payment struct {
	ClaimID     string `quorate:"1,claim_id"`
	MemberID    string `quorate:"2,member_id"`
	ProviderID  string `quorate:"3,provider_id"`
	BankAccount string `quorate:"4,bank_account"`
	AmountCents int64  `quorate:"5,amount_cents"`
}

// emitPayments emits two intents, of which only the first has a result that can share a leaf.
func emitPayments(ctx *sdk.Context, request CounterRequest) (sdk.Empty, error) {
	for _, claimID := range []string{"first", "second"} {
		payments.Emit(ctx, request.ID, claimID, Payment{claimID, request.ID, request.ID, "account", 1})
	}
	return sdk.Empty{}, nil
}

func echoValues(_ *sdk.Context, request Values) (Values, error) { return request, nil }

func init() {
	sdk.Register(&sdk.Module{
		Name:        "fixture",
		EntityTypes: []*sdk.EntityType{counterEntity},
		Handlers: []sdk.Handler{
			sdk.Command("add", addAmount, counterEntity.Declare("{id}", counters.Declare())),
			sdk.Command("echo", echoValues, counterEntity.Declare("{id}")),
			sdk.Command("pay", emitPayments, counterEntity.Declare("{id}")),
			sdk.Query("get", getCounter, counterEntity.Declare("{id}", counters.Declare())),
		},
	})
}

func main() {}
