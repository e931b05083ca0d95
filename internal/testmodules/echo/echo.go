// Package echo has two test modules, of which one calls the other with a request that it returns.
package echo

import (
	"errors"
	"os"
	"runtime"

	"github.com/nivara-health/quorate/sdk"
)

// Message is the request and the result of both modules' command "echo".
type Message struct {
	ID    string  `quorate:"1,id"`
	Text  string  `quorate:"2,text,optional"`
	Cents []int64 `quorate:"3,cents,optional"`
	// Fault names how the callee ends, after a write.
	Fault     string `quorate:"4,fault,optional"`
	CallCount int    `quorate:"5,call_count,optional"`
}

// reply has a field that the caller does not declare. It is set after a fault that returns.
type reply struct {
	Message
	IsFaulty bool `quorate:"6,is_faulty"`
}

var (
	callerEntity = sdk.NewEntityType("caller")
	calleeEntity = sdk.NewEntityType("callee")
	markers      = sdk.NewRecord[struct{ sdk.UnknownFields }](calleeEntity, "marker")
	echoImport   = sdk.NewImport[Message, Message]("callee", "echo")
)

// Caller makes CallCount calls, and returns the last result or, as Text, the code of a rejection.
var Caller = &sdk.Module{
	Name: "caller", EntityTypes: []*sdk.EntityType{callerEntity}, Imports: []sdk.AnyImport{echoImport},
	Handlers: []sdk.Handler{sdk.Command("echo", repeatCall, callerEntity.Declare("{id}"), echoImport.Declare("id"))},
}

// Callee returns its request.
var Callee = &sdk.Module{
	Name: "callee", EntityTypes: []*sdk.EntityType{calleeEntity},
	Handlers: []sdk.Handler{sdk.Command("echo", returnRequest, calleeEntity.Declare("{id}")).Export()},
}

func repeatCall(ctx *sdk.Context, request Message) (result Message, err error) {
	for range request.CallCount {
		result, err = echoImport.Call(ctx, request)
		if rejection, isRejected := errors.AsType[*sdk.Rejection](err); isRejected {
			result.Text = rejection.Code
		}
	}
	return result, nil
}

func returnRequest(ctx *sdk.Context, request Message) (reply, error) {
	if request.Fault == "" {
		return reply{Message: request}, nil
	}
	markers.Put(ctx, request.ID, struct{ sdk.UnknownFields }{})
	switch request.Fault {
	case "reject":
		return reply{}, sdk.Reject("declined", request.Text)
	case "error":
		return reply{}, errors.New("no code")
	case "panic":
		panic("requested")
	case "exit":
		os.Exit(3)
	case "invalid_result":
		request.Text = "\xff"
	case "invalid_entity":
		markers.Delete(ctx, "")
	}
	var retained [][]byte
	for request.Fault == "loop" || request.Fault == "allocate" {
		if request.Fault == "allocate" {
			retained = append(retained, make([]byte, 1<<20))
		}
	}
	runtime.KeepAlive(retained)
	return reply{request, true}, nil
}
