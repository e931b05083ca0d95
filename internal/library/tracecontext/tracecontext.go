// Package tracecontext converts between OpenTelemetry's span context and wire.TraceContext, which is nil without a trace.
//
// Only the traceparent is kept. The headers tracestate and baggage are free text, which the archive would keep for good.
package tracecontext

import (
	"context"
	"encoding/binary"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Header is the canonical form of the W3C header's name.
const Header = "Traceparent"

// definedFlags are "sampled" and "random". The standard requires a sender to clear the other bits.
const definedFlags = 3

// traceparentBytes is the length of version 00, which ends with the two digits of its flags.
const traceparentBytes = 55

// AddTraceparent returns ctx with traceparent as its span. It returns ctx itself if traceparent is malformed.
func AddTraceparent(ctx context.Context, traceparent string) context.Context {
	// A receiver must ignore the flags that it does not know, but the library refuses them in version 00.
	if len(traceparent) == traceparentBytes {
		prefix, digits := traceparent[:traceparentBytes-2], traceparent[traceparentBytes-2:]
		if flags, err := strconv.ParseUint(digits, 16, 8); err == nil && flags > definedFlags && digits == strings.ToLower(digits) {
			traceparent = prefix + "0" + strconv.FormatUint(flags&definedFlags, 16)
		}
	}
	return propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{"traceparent": traceparent})
}

// ParseHeader returns nil unless values are one valid traceparent.
func ParseHeader(values []string) *wire.TraceContext {
	if len(values) != 1 {
		return nil
	}
	return ReadContext(AddTraceparent(context.Background(), values[0]))
}

// ReadContext returns the span of ctx. It allocates nothing if there is none.
func ReadContext(ctx context.Context) *wire.TraceContext {
	return EncodeSpanContext(trace.SpanContextFromContext(ctx))
}

// Sanitize returns a copy of a client's value without unknown fields and flags, or nil if an ID is zero.
func Sanitize(received *wire.TraceContext) *wire.TraceContext {
	if received == nil {
		return nil
	}
	return EncodeSpanContext(DecodeSpanContext(received))
}

// EncodeSpanContext returns nil unless span is valid.
func EncodeSpanContext(span trace.SpanContext) *wire.TraceContext {
	if !span.IsValid() {
		return nil
	}
	traceID, spanID := span.TraceID(), span.SpanID()
	return &wire.TraceContext{
		TraceIdHigh: binary.BigEndian.Uint64(traceID[:8]), TraceIdLow: binary.BigEndian.Uint64(traceID[8:]),
		SpanId: binary.BigEndian.Uint64(spanID[:]), Flags: uint32(span.TraceFlags() & definedFlags),
	}
}

// DecodeSpanContext returns encoded as a remote span.
func DecodeSpanContext(encoded *wire.TraceContext) trace.SpanContext {
	config := trace.SpanContextConfig{TraceFlags: trace.TraceFlags(encoded.GetFlags() & definedFlags), Remote: true}
	binary.BigEndian.PutUint64(config.TraceID[:8], encoded.GetTraceIdHigh())
	binary.BigEndian.PutUint64(config.TraceID[8:], encoded.GetTraceIdLow())
	binary.BigEndian.PutUint64(config.SpanID[:], encoded.GetSpanId())
	return trace.NewSpanContext(config)
}
