package server

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

var statusByCode = map[wire.Code]int{
	wire.Code_CODE_INVALID_REQUEST: http.StatusBadRequest,
	wire.Code_CODE_NOT_FOUND:       http.StatusNotFound,
	wire.Code_CODE_TOO_LARGE:       http.StatusRequestEntityTooLarge,
	wire.Code_CODE_UNAUTHENTICATED: http.StatusUnauthorized,
	wire.Code_CODE_FORBIDDEN:       http.StatusForbidden,
	wire.Code_CODE_SESSION_LOST:    http.StatusConflict,
	wire.Code_CODE_CURSOR_LOST:     http.StatusConflict,
	wire.Code_CODE_TOO_OLD:         http.StatusGone,
	wire.Code_CODE_ID_CONFLICT:     http.StatusUnprocessableEntity,
	wire.Code_CODE_CLOCK_SKEW:      http.StatusTooEarly,
	wire.Code_CODE_OVERLOADED:      http.StatusTooManyRequests,
	wire.Code_CODE_UNAVAILABLE:     http.StatusServiceUnavailable,
	wire.Code_CODE_OUTCOME_UNKNOWN: http.StatusGatewayTimeout,
}

// problem is a failure, written as an RFC 9457 document.
type problem struct {
	code   wire.Code
	status int
	detail string
	// retryDelayMillis is wire.Response.RetryDelayMillis.
	retryDelayMillis uint32
}

func newProblem(code wire.Code, format string, arguments ...any) *problem {
	code = getPublicCode(code)
	return &problem{code: code, status: statusByCode[code], detail: fmt.Sprintf(format, arguments...)}
}

func newInvalidRequest(format string, arguments ...any) *problem {
	return newProblem(wire.Code_CODE_INVALID_REQUEST, format, arguments...)
}

// getPublicCode maps a code to one that clients know, never claiming more than it does.
func getPublicCode(code wire.Code) wire.Code {
	if code == wire.Code_CODE_NOT_LEADER {
		return wire.Code_CODE_UNAVAILABLE
	}
	if code != wire.Code_CODE_OK && statusByCode[code] == 0 {
		return wire.Code_CODE_OUTCOME_UNKNOWN
	}
	return code
}

func (p *problem) write(w http.ResponseWriter) {
	switch p.status {
	case http.StatusTooEarly, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		w.Header().Set("Retry-After", strconv.Itoa(max((int(p.retryDelayMillis)+999)/1000, 1)))
	}
	if p.retryDelayMillis > 0 {
		w.Header().Set(protocol.HeaderExcessLoad, "true")
	}
	code := protocol.FormatCode(p.code)
	writeResponse(w, p.status, "application/problem+json", encodeJSON(struct {
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Code   string `json:"code"`
		Detail string `json:"detail"`
	}{"about:blank", http.StatusText(p.status), p.status, code, cmp.Or(p.detail, code)}))
}

// writeDocument writes the result of an endpoint, unless the node has no memory for it.
func writeDocument(w http.ResponseWriter, r *http.Request, document any) *problem {
	contentType := "application/x-protobuf"
	body, isProtobuf := document.(protobufDocument)
	if !isProtobuf {
		contentType, body = "application/json", encodeJSON(document)
	}
	failure := reserveResponse(r, body)
	if failure == nil {
		writeResponse(w, http.StatusOK, contentType, body)
	}
	return failure
}

// encodeJSON takes either encoded JSON or a Go value.
func encodeJSON(document any) []byte {
	body, isEncoded := document.([]byte)
	if !isEncoded {
		body = mustMarshal(document)
	}
	return append(body, '\n')
}

func writeResponse(w http.ResponseWriter, status int, contentType string, body []byte) {
	header := w.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	writeBody(w, body)
}

func mustMarshal(document any) []byte {
	encoded, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", document, err))
	}
	return encoded
}
