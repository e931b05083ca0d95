package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
)

const (
	// requestTimeout only guards against a stuck backend, which has shorter timeouts of its own.
	requestTimeout  = 10 * time.Second
	bodyReadTimeout = 30 * time.Second
	// maxReservedBytes bounds the memory of unfinished HTTP requests; each is
	// charged its body, or its route's limit if its length is unknown, and requestOverheadBytes.
	maxReservedBytes     = 512 << 20
	requestOverheadBytes = 32 << 10
	// maxDiscardBytes of an oversized body are read, so that a client that is
	// still sending gets the answer instead of a connection reset.
	maxDiscardBytes = 16 << 20
)

// reservedBody is a request's body, with the share of maxReservedBytes that the request holds until it ends.
type reservedBody struct {
	io.ReadCloser
	server    *Server
	byteCount int64
	// mayChangeState rules out a refusal that says that the request was not executed.
	mayChangeState bool
}

func (b *reservedBody) reserveBytes(byteCount, limit int64) *problem {
	if b.server.reservedBytes.Add(byteCount) > limit {
		b.server.reservedBytes.Add(-byteCount)
		return newProblem(wire.Code_CODE_OVERLOADED, "node %v has too many unfinished HTTP requests", b.server.nodeID)
	}
	b.byteCount += byteCount
	return nil
}

func (s *Server) limitMemory(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		limited, body := *r, &reservedBody{ReadCloser: r.Body, server: s}
		limited.Body = body
		defer func() { s.reservedBytes.Add(-body.byteCount) }()
		if failure := body.reserveBytes(requestOverheadBytes, maxReservedBytes); failure != nil {
			failure.write(w)
			return
		}
		next.ServeHTTP(w, &limited)
	})
}

// readBody requires a request that has passed through limitMemory.
func readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) ([]byte, *problem) {
	cost := maxBytes
	if r.ContentLength >= 0 {
		cost = min(cost, r.ContentLength)
	}
	if failure := r.Body.(*reservedBody).reserveBytes(cost, maxReservedBytes); failure != nil {
		return nil, failure
	}
	// Only test recorders lack deadlines.
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(bodyReadTimeout))
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxBytes)+bytes.MinRead))
	_, err := body.ReadFrom(io.LimitReader(r.Body, maxBytes+1))
	r.Body.(*reservedBody).server.authorizer.tenants.chargeRequests(r.Context(), body.Len()/tenantlimit.BytesPerRequest)
	if err != nil {
		return nil, newInvalidRequest("body is truncated, or did not arrive within %v", bodyReadTimeout)
	}
	if int64(body.Len()) > maxBytes {
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscardBytes)
		return nil, newProblem(wire.Code_CODE_TOO_LARGE, "body has more than %d bytes", maxBytes)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body.Bytes(), nil
}

// parameters parses a request's path, query and headers, and keeps the first failure.
type parameters struct {
	request *http.Request
	failure *problem
}

func (p *parameters) fail(format string, arguments ...any) {
	if p.failure == nil {
		p.failure = newInvalidRequest(format, arguments...)
	}
}

func (p *parameters) getHeader(name string) string {
	if len(p.request.Header[name]) > 1 {
		p.fail("header %s appears more than once", name)
	}
	return p.request.Header.Get(name)
}

func (p *parameters) getIdempotencyKey() []byte {
	id, err := client.ParseCommandID(strings.Trim(p.getHeader(protocol.HeaderIdempotencyKey), `"`))
	if err != nil {
		p.fail("header %s: %v", protocol.HeaderIdempotencyKey, err)
	}
	return id[:]
}

// newRequest returns a request with the headers that commands and queries share.
func (p *parameters) newRequest() *wire.Request {
	token, err := protocol.ParseSessionToken(p.getHeader(protocol.HeaderSessionToken))
	if err != nil {
		p.fail("header %s: %v", protocol.HeaderSessionToken, err)
	}
	priority := p.getHeader(protocol.HeaderPriority)
	if priority != "" && priority != "batch" {
		p.fail(`header %s must be "batch" or absent`, protocol.HeaderPriority)
	}
	return &wire.Request{
		SessionToken: token, BatchPriority: priority != "", Caller: getPrincipal(p.request.Context()).caller,
		Trace: tracecontext.ParseHeader(p.request.Header[tracecontext.Header]),
	}
}

// getChoice reports whether a query parameter equals alternative instead of defaultValue.
func (p *parameters) getChoice(name, defaultValue, alternative string) bool {
	value := p.request.URL.Query().Get(name)
	if value != "" && value != defaultValue && value != alternative {
		p.fail("parameter %s must be %q or %q", name, defaultValue, alternative)
	}
	return value == alternative
}

// getNumber returns a path or query parameter, or 0 if it is absent.
func (p *parameters) getNumber(name string, minimum, maximum uint64) uint64 {
	text := p.request.PathValue(name)
	if query := p.request.URL.Query(); text == "" {
		if !query.Has(name) {
			return 0
		}
		text = query.Get(name)
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < minimum || value > maximum {
		p.fail("parameter %s must be an integer from %d to %d", name, minimum, maximum)
	}
	return value
}

func (p *parameters) getPartition(backend Backend) uint32 {
	partition, err := strconv.ParseUint(p.request.PathValue("partition"), 10, 64)
	count := min(backend.Describe().PartitionCount, uint32(group.ControlID))
	if err != nil {
		p.fail("parameter partition must be an integer from 0 to %d", count-1)
	} else if partition >= uint64(count) && p.failure == nil {
		p.failure = newProblem(wire.Code_CODE_NOT_FOUND, "partition %d does not exist; the cluster has %d", partition, count)
	}
	return uint32(partition)
}

// execute returns the backend's response if it is CODE_OK.
func (s *Server) execute(ctx context.Context, request *wire.Request, timeout time.Duration) (*wire.Response, *problem) {
	responses := make(chan *wire.Response, 1)
	s.backend.Handle(request, func(response *wire.Response) { responses <- response })
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case response := <-responses:
		if response.IndexReadCount > 0 {
			s.authorizer.tenants.chargeRequests(ctx, int(response.IndexReadCount))
		}
		switch response.Code {
		case wire.Code_CODE_OK:
			return response, nil
		case wire.Code_CODE_OUTCOME_UNKNOWN:
			return nil, newUnknownOutcome(request, response.Message)
		default:
			failure := newProblem(response.Code, "%s", response.Message)
			failure.retryDelayMillis = response.RetryDelayMillis
			return nil, failure
		}
	case <-timer.C:
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.Canceled) {
			return nil, newUnknownOutcome(request, "the client has cancelled the request, or closed its side of the connection")
		}
	}
	return nil, newUnknownOutcome(request, "no response within "+timeout.String())
}

// newUnknownOutcome reports a request without an answer. Only a write can still take effect.
func newUnknownOutcome(request *wire.Request, detail string) *problem {
	switch request.Operation.(type) {
	case *wire.Request_Command, *wire.Request_Deploy, *wire.Request_EffectOperation, *wire.Request_Administration:
		return newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "%s", detail)
	default:
		return newProblem(wire.Code_CODE_UNAVAILABLE, "%s", detail)
	}
}
