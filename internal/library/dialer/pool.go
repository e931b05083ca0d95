package dialer

import (
	"net/http"
	"time"
)

// minSilence separates a request that its caller has given up for lack of a response from one that it no longer needs.
const minSilence = 500 * time.Millisecond

// Pool is an http.Transport that closes its idle connections once a request has timed out.
//
// A NAT or a load balancer drops all connections of a path at once, without a reset. Each of them would cost a timeout of its own.
type Pool struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (p Pool) RoundTrip(request *http.Request) (*http.Response, error) {
	startTime := time.Now()
	response, err := p.Transport.RoundTrip(request)
	if err != nil && time.Since(startTime) >= minSilence {
		p.CloseIdleConnections()
	}
	return response, err
}
