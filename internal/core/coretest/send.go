package coretest

import (
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/placement"
	"github.com/nivara-health/quorate/internal/wire"
)

// AddTargets lets the module of manifest send the commands run1 and run2 of receiver, with these steps:
//
//	send:ID+ID:MODULE:SCRIPT   timer:ID:KEY:MILLISECONDS:SCRIPT   cancel:ID:KEY
//
// In SCRIPT, "." stands for ":" and "," for a space. A timer sends to its own entity.
func AddTargets(manifest *wire.Manifest, receiver string) {
	for idCount := 1; idCount <= 2; idCount++ {
		handler := newHandler("run"+strconv.Itoa(idCount), wire.HandlerKind_HANDLER_KIND_COMMAND, idCount)
		manifest.Targets = append(manifest.Targets, &wire.Target{Module: receiver, Handler: handler.Name, Request: handler.Request})
	}
}

func runSendStep(host execution.SendHost, step []string) ([]string, error) {
	newCommand := func(script string) *wire.Command {
		return NewCommand(nil, strings.NewReplacer(".", ":", ",", " ").Replace(script), strings.Split(step[1], "+")...)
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
