package sim

// A claim's trace follows from its index, so it takes no random draw.

import (
	"encoding/json"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const tracedClaimInterval = 3

// makeClaimTrace returns the trace of every attempt of c, or nil.
func makeClaimTrace(c *claim) *wire.TraceContext {
	if c.index%tracedClaimInterval != 0 {
		return nil
	}
	return &wire.TraceContext{TraceIdHigh: 1, TraceIdLow: uint64(c.index), SpanId: 1, Flags: 1}
}

// verifyCallTrace checks that a traced send is one of the claim that its trace names.
func (w *workload) verifyCallTrace(call executor.Call) {
	if trace := tracecontext.ParseHeader([]string{call.Traceparent}); trace != nil && !call.IsLookup {
		var body struct {
			ClaimIndex int `json:"claim_id,string"`
		}
		err := json.Unmarshal(call.Body, &body)
		w.require(err == nil && w.claims[body.ClaimIndex].getLastSubmission() == w.claims[trace.TraceIdLow].getLastSubmission(),
			"the send of %s has the trace of claim %d", call.Body, trace.TraceIdLow)
	}
}
