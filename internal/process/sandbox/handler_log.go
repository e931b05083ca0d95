package sandbox

import (
	"encoding/hex"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/handlerlog"
)

// handleLog charges the same fuel whether or not the message is written.
func (in *instance) handleLog(stack []uint64) {
	message := in.readPair(stack, 0)
	in.chargeFuel(rowFuel)
	if in.listedState != nil {
		in.addStateRanges(message)
	} else if in.module.options.WriteHandlerLog != nil && in.host != nil {
		in.writeHandlerLog(convertText(message, maxMessageBytes))
	}
}

// logRuntimeRejection reports a rejection that the handler did not choose: no client sees that of a callback or a timer.
func (in *instance) logRuntimeRejection(rejection *wire.Rejection) {
	if execution.IsRuntimeRejection(rejection.Code) {
		in.writeHandlerLog(rejection.Code + ": " + rejection.Message)
	}
}

func (in *instance) writeHandlerLog(message string) {
	invocation := &in.invocation
	record := handlerlog.Record{Time: time.Unix(0, invocation.UnixNanos), Invocation: hex.EncodeToString(invocation.Seed[:8]), Message: message}
	if invocation.HandlerIndex < len(in.module.handlerNames) {
		record.Handler = in.module.handlerNames[invocation.HandlerIndex]
	}
	in.module.options.WriteHandlerLog(record)
}
