package server

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
)

// requestTimeout only guards against a stuck backend, which has shorter timeouts of its own.
const requestTimeout = 10 * time.Second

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
	description := backend.Describe()
	count := min(description.PartitionCount+uint32(len(description.Spares)), uint32(group.ControlID))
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
	if request.IsWrite() {
		return newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "%s", detail)
	}
	return newProblem(wire.Code_CODE_UNAVAILABLE, "%s", detail)
}
