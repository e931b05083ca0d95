package server

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/fairshare"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
)

const (
	bodyReadTimeout = 30 * time.Second
	// maxReservedBytes bounds the memory of unfinished HTTP requests. Each is charged its headers, the buffer
	// for the part of its body that has arrived, and requestOverheadBytes, which include initialBodyBytes.
	maxReservedBytes     = 512 << 20
	requestOverheadBytes = 32 << 10
	initialBodyBytes     = 8 << 10
	// maxDiscardBytes of a refused body are read, so that a client that is
	// still sending gets the answer instead of a connection reset.
	maxDiscardBytes = 16 << 20
)

// reservedBody is a request's body, with the part of maxReservedBytes that the request holds until it ends.
type reservedBody struct {
	io.ReadCloser
	server    *Server
	account   *fairshare.Account
	byteCount int64
	// mayChangeState rules out a refusal that says that the request was not executed.
	mayChangeState bool
}

func (b *reservedBody) reserveBytes(byteCount, limit int64) *problem {
	if !b.account.ReserveUnits(byteCount, limit) {
		return newProblem(wire.Code_CODE_OVERLOADED,
			"node %v has too many unfinished HTTP requests, in all or of this caller", b.server.nodeID)
	}
	b.byteCount += byteCount
	return nil
}

func (b *reservedBody) releaseBytes(byteCount int64) {
	if byteCount > 0 {
		b.account.AddUnits(-byteCount)
		b.byteCount -= byteCount
	}
}

func (s *Server) limitMemory(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		account := s.requestMemory.OpenAccount(getPrincipal(r.Context()).shareholder)
		limited, body := *r, &reservedBody{ReadCloser: r.Body, server: s, account: account}
		limited.Body = body
		defer func() { account.Close(body.byteCount) }()
		if failure := body.reserveBytes(requestOverheadBytes+int64(countHeaderBytes(r)), maxReservedBytes); failure != nil {
			failure.write(w)
			return
		}
		next.ServeHTTP(w, &limited)
	})
}

// countHeaderBytes returns the size of the URL and the headers of r, without its token, whose size the issuer decides.
func countHeaderBytes(r *http.Request) int {
	byteCount := len(r.RequestURI) - len(getBearerToken(r))
	for name, values := range r.Header {
		for _, value := range values {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}

// readBody requires a request that has passed through limitMemory.
func readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) ([]byte, *problem) {
	// Only test recorders lack deadlines.
	controller, source := http.NewResponseController(w), r.Body.(*reservedBody)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	expectedBytes, initialCharge := maxBytes, source.byteCount
	if r.ContentLength >= 0 {
		expectedBytes = min(maxBytes, r.ContentLength)
	}
	body, failure := source.readUpTo(expectedBytes + 1)
	// The request's admission has charged the whole multiples in its headers.
	unchargedBytes := countHeaderBytes(r)%tenantlimit.BytesPerRequest + len(body)
	source.server.authorizer.tenants.chargeRequests(r.Context(), unchargedBytes/tenantlimit.BytesPerRequest)
	if failure == nil && int64(len(body)) > expectedBytes {
		failure = newProblem(wire.Code_CODE_TOO_LARGE, "body has more than %d bytes", expectedBytes)
	}
	if failure != nil {
		source.releaseBytes(source.byteCount - initialCharge)
		_, _ = io.CopyN(io.Discard, source, maxDiscardBytes)
		return nil, failure
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

// readUpTo returns what it has read, also with a failure. Its buffer grows only once it is full, so a declared length reserves nothing.
func (b *reservedBody) readUpTo(maxBytes int64) ([]byte, *problem) {
	body := make([]byte, 0, min(maxBytes, initialBodyBytes))
	for int64(len(body)) < maxBytes {
		if len(body) == cap(body) {
			capacity := min(2*int64(cap(body))+1, maxBytes)
			if failure := b.reserveBytes(capacity-int64(cap(body)), maxReservedBytes); failure != nil {
				return body, failure
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		count, err := b.Read(body[len(body):cap(body)])
		if body = body[:len(body)+count]; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return body, newInvalidRequest("body is truncated, or did not arrive within %v", bodyReadTimeout)
		}
	}
	return body, nil
}
