package sandbox

import "github.com/nivara-health/quorate/internal/contract/execution"

// Flags in the answer of call_struct, below the length.
const (
	callDecodedFlag  = 1
	callRejectedFlag = 2
	callFlagBits     = 2
)

// handleCallStruct takes (request struct, request, result struct, result, buffer).
// The caller pays for the callee's run, so its own limits bound the whole tree of calls.
func (in *instance) handleCallStruct(stack []uint64) {
	host, canCall := in.accessHost().(execution.CallHost)
	if !canCall {
		in.abort(execution.RejectionHandlerError, "calls are not available")
	}
	imported, resultStruct := in.getDefinition(stack[0]), in.getDefinition(stack[2])
	request := in.encodeStruct(imported, stack[1])
	in.refillFuel()
	outcome, err := host.Call(imported.name, request, max(uint64(in.fuelReserve)+in.fuel.Get(), 1))
	in.fuelReserve -= int64(outcome.ConsumedFuel)
	in.guestFuel -= int64(outcome.ConsumedFuel) - int64(outcome.ExcessInstructionCount)
	in.cacheMissCount += outcome.CacheMissCount
	in.abortOnError(err)
	if in.refillFuel(); outcome.Rejection != nil {
		code, message := outcome.Rejection.Code, outcome.Rejection.Message
		answer := append(append([]byte{byte(len(code))}, code...), message...)
		stack[0] = in.deliverAnswer(answer, stack[4], stack[5])<<callFlagBits | callRejectedFlag
		return
	}
	in.addInputAllowance(len(outcome.Result))
	length := in.deliverAnswer(outcome.Result, stack[4], stack[5])
	stack[0] = length << callFlagBits
	if length <= uint64(uint32(stack[5])) && in.decodeStruct(resultStruct, stack[3], stack[4], length) == decodeComplete {
		stack[0] |= callDecodedFlag
	}
}
