package coretest

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// AddImports exports every command and query of manifest, and lets it call run1 and read1 of each callee.
func AddImports(manifest *wire.Manifest, callees ...string) {
	for _, handler := range manifest.Handlers {
		handler.Exported = handler.Kind != wire.HandlerKind_HANDLER_KIND_CALLBACK
	}
	request := newHandler("", wire.HandlerKind_HANDLER_KIND_COMMAND, 1).Request
	for _, callee := range callees {
		for _, name := range []string{"run1", "read1"} {
			manifest.Imports = append(manifest.Imports, &wire.Import{Module: callee, Handler: name, Request: request})
		}
	}
}

// FormatCall returns the step that runs script in importName. Its output is the result, or the rejection's code.
func FormatCall(importName, script string) string {
	return fmt.Sprintf(" call:a/1:%s:%x ", importName, script)
}

func runCallStep(host execution.CallHost, step []string) ([]string, error) {
	script, _ := hex.DecodeString(step[3])
	outcome, err := host.Call([]byte(step[2]), NewCommand(nil, string(script), step[1]).Payload, LoopFuel)
	return strings.Fields(string(outcome.Result) + outcome.Rejection.GetCode()), err
}
