// Command answers is a test module that stores the gateway's answer to each payment.
package main

import "github.com/nivara-health/quorate/sdk"

type payment struct {
	ID string `quorate:"1,id"`
}

type answer struct {
	sdk.UnknownFields
	Body string `quorate:"1,body"`
}

var (
	paymentEntity = sdk.NewEntityType("payment")
	answers       = sdk.NewRecord[answer](paymentEntity, "answer")
	payments      = sdk.NewEffect[payment](paymentEntity, "payment", "bank")
	declared      = paymentEntity.Declare("{id}", answers.Declare())
)

func emitPayment(ctx *sdk.Context, request payment) (sdk.Empty, error) {
	payments.Emit(ctx, request.ID, "only", request)
	return sdk.Empty{}, nil
}

func storeAnswer(ctx *sdk.Context, result sdk.EffectResult[payment]) error {
	answers.Put(ctx, result.EntityID, answer{Body: string(result.Body)})
	return nil
}

func getAnswer(ctx *sdk.Context, request payment) (answer, error) {
	row, _ := answers.Get(ctx, request.ID)
	return row, nil
}

func init() {
	sdk.Register(&sdk.Module{Name: "answers", EntityTypes: []*sdk.EntityType{paymentEntity}, Handlers: []sdk.Handler{
		sdk.Command("emit_payment", emitPayment, declared),
		sdk.Query("get_answer", getAnswer, declared),
		payments.Callback("store_answer", storeAnswer),
	}})
}

func main() {}
