package sandbox

import "github.com/nivara-health/quorate/internal/contract/execution"

func (in *instance) accessSendHost() execution.SendHost {
	host, canSend := in.accessHost().(execution.SendHost)
	if !canSend {
		in.abort(execution.RejectionHandlerError, "sends and timers are not available")
	}
	return host
}

func (in *instance) handleSend(stack []uint64) {
	in.abortOnError(in.accessSendHost().Send(in.readPair(stack, 0), in.readPair(stack, 1)))
}

func (in *instance) handleSetTimer(stack []uint64) {
	in.abortOnError(in.accessSendHost().SetTimer(
		in.readPair(stack, 0), in.readPair(stack, 1), in.readPair(stack, 2), in.readPair(stack, 3), int64(stack[8])))
}

func (in *instance) handleCancelTimer(stack []uint64) {
	wasPending, err := in.accessSendHost().CancelTimer(in.readPair(stack, 0), in.readPair(stack, 1))
	in.abortOnError(err)
	if stack[0] = 0; wasPending {
		stack[0] = 1
	}
}
