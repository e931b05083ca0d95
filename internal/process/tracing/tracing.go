// Package tracing records a node's OpenTelemetry spans, and exports them by OTLP over HTTP.
//
// A span holds only numbers and names from manifests and configs. It never holds an ID, a body, a caller,
// a rejection's code or an error's text, since each of those can carry patient data.
//
// Ending a span only adds it to a bounded queue, or drops it. A node starts no trace of its own.
package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
)

const (
	// maxQueuedSpanCount bounds the queue's memory to about 20 MiB.
	maxQueuedSpanCount = 16384
	// closeTimeout bounds how long the last export delays the end of the process.
	closeTimeout = time.Second
)

// Config configures a Tracer.
type Config struct {
	ClusterID, NodeID string
	Logger            *slog.Logger
}

// Tracer is safe for concurrent use. Only Close blocks.
type Tracer struct {
	provider     *sdktrace.TracerProvider
	tracer       trace.Tracer
	exporter     *countingExporter
	startedCount atomic.Uint64
}

// Open returns nil unless the environment names a collector.
func Open(config Config) (*Tracer, error) {
	endpoint, err := findEndpoint(os.Getenv)
	if endpoint == "" {
		return nil, err
	}
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(endpoint))
	if err != nil {
		return nil, fmt.Errorf("create the OTLP exporter: %w", err)
	}
	// The result of a malformed OTEL_RESOURCE_ATTRIBUTES has its valid attributes.
	described, _ := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "quorate"), attribute.String("service.version", version.GetBuild().Version),
		attribute.String("service.instance.id", config.NodeID), attribute.String("quorate.cluster", config.ClusterID),
	), resource.WithFromEnv())
	t := &Tracer{exporter: &countingExporter{SpanExporter: exporter, logger: config.Logger}}
	t.provider = sdktrace.NewTracerProvider(
		sdktrace.WithResource(described), sdktrace.WithBatcher(t.exporter, sdktrace.WithMaxQueueSize(maxQueuedSpanCount)))
	t.tracer = t.provider.Tracer("github.com/nivara-health/quorate")
	return t, nil
}

// Close exports the queued spans, within closeTimeout.
func (t *Tracer) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = t.provider.Shutdown(ctx) // Its only error is the timeout.
}

// GetSpanCounts returns how many spans have started, and how many of them the collector has accepted.
func (t *Tracer) GetSpanCounts() (startedCount, exportedCount uint64) {
	return t.startedCount.Load(), t.exporter.exportedCount.Load()
}

// startSpan also returns the parent of later spans, which is unchanged if the node's sampler has dropped this one.
func (t *Tracer) startSpan(parent *wire.TraceContext, name string, options ...trace.SpanStartOption) (trace.Span, *wire.TraceContext) {
	ctx := trace.ContextWithRemoteSpanContext(context.Background(), tracecontext.DecodeSpanContext(parent))
	_, span := t.tracer.Start(ctx, name, options...)
	if !span.IsRecording() {
		return span, parent
	}
	t.startedCount.Add(1)
	return span, tracecontext.EncodeSpanContext(span.SpanContext())
}

// StartRequestSpan makes a new span the trace of a command or query, and returns a respond that ends the span.
// module and handler must not come from the request unchecked.
func (t *Tracer) StartRequestSpan(request *wire.Request, module, handler string, respond func(*wire.Response)) func(*wire.Response) {
	name := "query "
	if request.GetCommand() != nil {
		name = "command "
	}
	var span trace.Span
	span, request.Trace = t.startSpan(request.Trace, name+module+"/"+handler, trace.WithSpanKind(trace.SpanKindServer),
		trace.WithAttributes(attribute.String("quorate.module", module), attribute.String("quorate.handler", handler)))
	return func(response *wire.Response) {
		outcome := protocol.FormatOutcome(response.Code, response.Rejection != nil)
		span.SetAttributes(attribute.String("quorate.outcome", outcome), attribute.Bool("quorate.replayed", response.Replayed))
		if response.Code != wire.Code_CODE_OK {
			span.SetStatus(codes.Error, outcome)
		}
		span.End()
		respond(response)
	}
}

// RecordCommit records the span of a leaf whose entry has just committed.
func (t *Tracer) RecordCommit(commit *release.Commit) {
	name, endTime := "commit "+commit.Module+"/"+commit.Handler, time.Now()
	if commit.Handler == "" {
		name = "commit " + commit.Module
	}
	attributes := []attribute.KeyValue{
		attribute.String("quorate.module", commit.Module), attribute.String("quorate.handler", commit.Handler),
		attribute.String("quorate.outcome", protocol.FormatOutcome(wire.Code_CODE_OK, commit.IsRejected)),
		attribute.Int("quorate.partition", int(commit.Partition)), attribute.String("quorate.leaf_kind", commit.Kind.String()),
	}
	if commit.Kind != audit.KindEffectResult { // The index of a shared leaf is not known yet.
		attributes = append(attributes, attribute.Int64("quorate.leaf_index", int64(commit.LeafIndex)))
	}
	span, _ := t.startSpan(commit.Trace, name, trace.WithTimestamp(endTime.Add(-commit.Duration)), trace.WithAttributes(attributes...))
	span.End(trace.WithTimestamp(endTime))
}

// StartGatewaySpan implements executor.Tracer.
func (t *Tracer) StartGatewaySpan(parent *wire.TraceContext, gateway string, isLookup bool) (*wire.TraceContext, func(status int, isFailure bool)) {
	name := "send "
	if isLookup {
		name = "lookup "
	}
	span, child := t.startSpan(parent, name+gateway, trace.WithSpanKind(trace.SpanKindClient),
		trace.WithAttributes(attribute.String("quorate.gateway", gateway)))
	return child, func(status int, isFailure bool) {
		if status != 0 {
			span.SetAttributes(attribute.Int("http.response.status_code", status))
		}
		if isFailure {
			span.SetStatus(codes.Error, "no definite answer")
		}
		span.End()
	}
}
