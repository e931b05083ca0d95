package request

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// outputRetryDelay is about the time in which a node answers the commands in its flow.OutputWindow.
const outputRetryDelay = 250 * time.Millisecond

// ReserveOutput reports whether the node can take the expected output of r. Any goroutine that owns r may call it, repeatedly.
func (t *Table) ReserveOutput(r *Request) (isAdmitted bool) {
	command := r.GetCommand()
	if t.Outputs == nil || command == nil || r.outputBytes > 0 {
		return true
	}
	r.outputBytes, isAdmitted = t.Outputs.ReserveOutput(command.Module, command.Handler, r.callerHash)
	if r.outputBytes > 0 {
		r.handlerRunCount = t.Outputs.CountRuns(command.Module, command.Handler)
	}
	return isAdmitted
}

// ReleaseOutput reverses ReserveOutput. response answers r.
func (t *Table) ReleaseOutput(r *Request, response *wire.Response) {
	if r.outputBytes == 0 {
		return
	}
	var latency time.Duration
	if r.ProposeTime != 0 && r.ConflictCount == 0 { // A wait for a lock says nothing about the node.
		latency = t.clock.GetElapsed() - r.Arrival
	}
	t.Outputs.ReleaseOutput(r.outputBytes, r.callerHash, latency)
	if r.outputBytes = 0; response.Code == wire.Code_CODE_OK {
		command := r.GetCommand()
		t.Outputs.RecordReceipt(command.Module, command.Handler, r.handlerRunCount, len(response.Result), latency)
	}
}

// NewOutputRefusal returns the answer to a request for which ReserveOutput has failed.
func NewOutputRefusal() *wire.Response {
	refusal := NewCapacityRefusal(outputRetryDelay)
	refusal.Message = "too many commands with large writes or results wait for this node"
	return refusal
}
