package coretest

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// AddTargets lets the module of manifest send the commands run1 and run2 of receiver, with these steps:
//
//	send:ID+ID:MODULE:SCRIPT   timer:ID:KEY:MILLISECONDS:SCRIPT   cancel:ID:KEY
//
// In SCRIPT, "." stands for ":", "," for a space, and "$$" for the receiver's $time. A timer sends to its own entity.
func AddTargets(manifest *wire.Manifest, receiver string) {
	for idCount := 1; idCount <= 2; idCount++ {
		handler := newHandler("run"+strconv.Itoa(idCount), wire.HandlerKind_HANDLER_KIND_COMMAND, idCount)
		manifest.Targets = append(manifest.Targets, &wire.Target{Module: receiver, Handler: handler.Name, Request: handler.Request})
	}
}

// AddRejectionHandler lets the module of manifest receive the rejections of receiver's command run1.
// The handler increments the row, named like the rejection's code, of that command's entity.
func AddRejectionHandler(manifest *wire.Manifest, receiver string) {
	request := newHandler("", wire.HandlerKind_HANDLER_KIND_COMMAND, 1).Request
	manifest.Handlers = append(manifest.Handlers, &wire.Handler{
		Name: "count_rejection", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, RejectedTarget: receiver + "/run1",
		Request: []*wire.Field{
			{Number: 1, Name: "request", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: request},
			schematest.NewString(2, "code"), schematest.NewString(3, "message"),
		},
		Entities: []*wire.EntityDeclaration{{EntityType: entityType, IdTemplate: "{request.id0}"}},
	})
}

// rejectionHandlerIndex follows the callback, the command "wide" and the pairs of commands and queries.
const rejectionHandlerIndex = 2 + 2*maxIDCount

func makeRejectionScript(request []byte) string {
	getSecondField := func(encoded []byte) string {
		_, _, firstLength := protowire.ConsumeField(encoded)
		value, _ := protowire.ConsumeString(encoded[firstLength+1:])
		return value
	}
	rejected, _ := protowire.ConsumeBytes(request[1:])
	return "add:" + getSecondField(rejected) + ":" + getSecondField(request)
}

// Versions whose callback ends with a rejection of the runtime.
const (
	PanickingCallbackVersion = "panicking_callback"
	LoopingCallbackVersion   = "looping_callback"
)

// Fuel that the steps "burn" and "loop" consume.
const (
	BurnFuel = 100_000_000
	LoopFuel = 2_000_000_000
)

// runFaultStep reports whether step is one of these, each of which may name the only version that it affects:
//
//	panic:VERSION   loop:VERSION   burn:VERSION
//
// The first two end the run with a rejection of the runtime.
func (p program) runFaultStep(step []string, outcome *execution.Outcome) bool {
	if !slices.Contains([]string{"panic", "loop", "burn"}, step[0]) {
		return false
	}
	switch {
	case step[1] != "" && step[1] != p.version:
	case step[0] == "panic":
		outcome.Rejection = &wire.Rejection{Code: execution.RejectionPanic, Message: "scripted panic"}
	case step[0] == "loop":
		outcome.Rejection, outcome.ConsumedFuel = &wire.Rejection{Code: execution.RejectionFuelExhausted}, LoopFuel
	default:
		outcome.ConsumedFuel += BurnFuel
	}
	return true
}

func runSendStep(host execution.SendHost, step []string) ([]string, error) {
	newCommand := func(script string) *wire.Command {
		return NewCommand(nil, strings.NewReplacer(".", ":", ",", " ", "$$", "$time").Replace(script), strings.Split(step[1], "+")...)
	}
	entity, key := []byte(placement.FormatEntity(entityType, step[1])), []byte(step[2])
	switch step[0] {
	case "send":
		command := newCommand(step[3])
		return nil, host.Send([]byte(step[2]+"/"+command.Handler), command.Payload)
	case "timer":
		delayMillis, _ := strconv.ParseInt(step[3], 10, 64)
		return nil, host.SetTimer(entity, key, []byte(moduleName+"/run1"), newCommand(step[4]).Payload, delayMillis*int64(time.Millisecond))
	}
	wasPending, err := host.CancelTimer(entity, key)
	return []string{strconv.FormatBool(wasPending)}, err
}
