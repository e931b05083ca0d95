package simgateway

import (
	"net/url"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func (g *Gateway) startListing(call executor.Call, done func(executor.Reply)) {
	g.scheduler.Schedule(defaultTransitDelay, func() {
		query, _ := url.ParseQuery(call.ListQuery) // The bank refuses an incomplete query.
		response, err := g.Bank.ListPayments(query, g.getTime())
		done(executor.Reply{Status: response.Status, Body: response.Body, Err: err})
	})
}
