package sandbox

import "github.com/nivara-health/quorate/internal/execution"

// Flags in the answer of call_struct, below the length.
const (
	callDecodedFlag  = 1
	callRejectedFlag = 2
	callFlagBits     = 2
)

// handleCallStruct takes (request struct, request, result struct, result, buffer).
// The caller pays for the callee's run, so its own fuel limit bounds the whole tree of calls.
func (in *instance) handleCallStruct(stack []uint64) {
	host, canCall := in.accessHost().(execution.CallHost)
	if !canCall {
		in.abort(execution.RejectionHandlerError, "calls are not available")
	}
	imported, resultStruct := in.getDefinition(stack[0]), in.getDefinition(stack[2])
	request := in.encodeStruct(imported, stack[1])
	remainingFuel := in.checkFuel(in.getRemainingFuel())
	outcome, err := host.Call(imported.name, request, max(uint64(remainingFuel), 1))
	in.fuelReserve -= int64(outcome.ConsumedFuel)
	in.abortOnError(err)
	if in.checkFuel(remainingFuel - int64(outcome.ConsumedFuel)); outcome.Rejection != nil {
		code, message := outcome.Rejection.Code, outcome.Rejection.Message
		answer := append(append([]byte{byte(len(code))}, code...), message...)
		stack[0] = in.deliverAnswer(answer, stack[4], stack[5])<<callFlagBits | callRejectedFlag
		return
	}
	stack[0] = uint64(len(outcome.Result)) << callFlagBits
	if in.deliverStruct(resultStruct, stack[3], outcome.Result, stack[4], stack[5]) {
		stack[0] |= callDecodedFlag
	}
}
