package executor

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Tracer records the gateway calls of traced intents. It never blocks, and is safe for concurrent use.
type Tracer interface {
	// StartGatewaySpan returns the context that the gateway receives. finish is called once, from any goroutine.
	// Its status is 0 without a response, and isFailure is true without a definite answer.
	StartGatewaySpan(parent *wire.TraceContext, gateway string, isLookup bool) (child *wire.TraceContext, finish func(status int, isFailure bool))
}

// startSpan gives call the trace of the delivery, if that has one. tracer may be nil.
func (a *attempt) startSpan(tracer Tracer, call *Call) {
	trace := a.delivery.trace
	if tracer != nil && trace.IsSampled() {
		trace, a.finishSpan = tracer.StartGatewaySpan(trace, call.Gateway.Name, call.IsLookup)
	}
	call.Traceparent = trace.FormatTraceparent()
}
