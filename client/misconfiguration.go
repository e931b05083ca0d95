package client

// A node whose certificate is untrusted or names another host, or that does not speak the scheme of its URL, fails every
// attempt before the request is read. One such node is an outage of that node. If all fail so, the fault is in Config,
// and no retry can help: the call ends as CodeInvalidConfig, unless an earlier attempt has an unknown outcome.
//
// An expired certificate, a refused connection and a name that does not resolve are not of this kind. Each can end
// without a change to the client.

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"time"
)

var errPlaintextRefused = errors.New("the URL has scheme http, but the node expects https")

// schemeCheckingTransport turns the answer of a TLS listener to a plaintext request into errPlaintextRefused.
type schemeCheckingTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t schemeCheckingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	// A node answers any request that it has read with HTTP/1.1 or later.
	if err == nil && request.URL.Scheme == "http" && response.StatusCode == http.StatusBadRequest && response.Proto == "HTTP/1.0" {
		_ = response.Body.Close()
		return nil, errPlaintextRefused
	}
	return response, err
}

// CloseIdleConnections is called by http.Client.
func (t schemeCheckingTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

func isMisconfiguration(err error) bool {
	if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found && invalid.Reason == x509.Expired {
		return false
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	header, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	isHandshake := isNotTLS && header.Conn != nil
	return isUnverified || isHandshake || errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, errPlaintextRefused)
}

// recordConnection follows each attempt to reach the node. err is nil if it has answered.
func (n *node) recordConnection(err error) (isMisconfigured bool) {
	var failureTime *time.Time
	if isMisconfiguration(err) {
		now := time.Now()
		failureTime = &now
	}
	n.misconfigurationTime.Store(failureTime)
	return failureTime != nil
}

// escalateFailure returns failure, or a CodeInvalidConfig if each node that the call may use has last failed for a
// misconfiguration, and after startTime.
func (c *Client) escalateFailure(failure *Error, history *attemptHistory, startTime time.Time) *Error {
	if !failure.isMisconfiguration || !history.id.IsZero() && history.mayHaveExecuted() {
		return failure
	}
	candidates := c.router.getRoutableNodes()
	if failure.onlyNode != nil && c.router.topology.Load() == nil {
		candidates = []*node{failure.onlyNode}
	}
	for _, candidate := range candidates {
		if failureTime := candidate.misconfigurationTime.Load(); failureTime == nil || failureTime.Before(startTime) {
			return failure
		}
	}
	return newError(CodeInvalidConfig, "nothing was executed; check the URLs and the certificate authority: %s", failure.Message)
}
