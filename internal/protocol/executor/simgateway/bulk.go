package simgateway

import (
	"net/http"

	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// startBulkCall runs each line as a call with its own delay and faults, and answers each as soon as it ends.
// If InterceptCall answers the first line, that is the answer to the whole call, and no line reaches the bank.
func (g *Gateway) startBulkCall(bulk executor.Call, done func(executor.Reply)) {
	var calls []executor.Call
	for _, request := range gatewaystub.ParseBulkRequest(bulk.Body) {
		calls = append(calls, executor.Call{
			Gateway: bulk.Gateway, Scope: bulk.Scope, Key: request.Key, Body: request.Body,
			NotAfterUnixNanos: request.NotAfter.UnixNano(), Timeout: bulk.Timeout,
		})
	}
	if g.InterceptCall != nil {
		if reply := g.InterceptCall(calls[0]); reply != nil {
			g.scheduler.Schedule(defaultTransitDelay, func() {
				if reply.Status == http.StatusOK {
					bulk.ReceiveLines(reply.Body)
				}
				done(*reply)
			})
			return
		}
	}
	remainingCount := len(calls)
	for _, call := range calls {
		g.StartCall(call, func(reply executor.Reply) {
			if reply.Status != 0 {
				response := gatewaystub.Response{Status: reply.Status, Body: reply.Body, Replayed: reply.Replayed}
				bulk.ReceiveLines(response.AppendBulkLine(nil, call.Key))
			}
			if remainingCount--; remainingCount == 0 {
				done(executor.Reply{Status: http.StatusOK})
			}
		})
	}
}
