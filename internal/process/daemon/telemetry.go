package daemon

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/handlermetrics"
	"github.com/nivara-health/quorate/internal/process/tracing"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
)

// requestBuckets run from 1 ms to the 2 s within which a node answers. A send can wait for much longer.
var (
	requestBuckets = []float64{.001, .002, .004, .007, .01, .015, .025, .05, .1, .25, .5, 1, 2}
	sendBuckets    = []float64{.01, .025, .05, .1, .25, .5, 1, 2, 10, 60, 600}
)

// telemetry holds the metrics that name a handler, and the node's spans.
type telemetry struct {
	commands, queries, sends *handlermetrics.Family
	// tracer is nil unless the environment names a collector.
	tracer *tracing.Tracer
}

// openTelemetry does not fail: a wrong setting, perhaps one for other programs on the machine, must not stop a node.
func (i *instance) openTelemetry() *telemetry {
	newFamily := func(countName, countHelp, durationName, durationHelp string, buckets []float64, hasHandler func(string, string) bool) *handlermetrics.Family {
		return handlermetrics.NewFamily(handlermetrics.Options{
			Counts:     prometheus.CounterOpts{Namespace: "quorate", Name: countName, Help: countHelp},
			Durations:  prometheus.HistogramOpts{Namespace: "quorate", Name: durationName, Help: durationHelp, Buckets: buckets},
			HasHandler: hasHandler,
		})
	}
	hasHandler := func(module, handler string) bool { return i.node.GetCatalog().HasHandler(module, handler) }
	t := &telemetry{
		commands: newFamily("handler_commands_total", "Clients' commands that this node has answered, by outcome.",
			"command_duration_seconds", "Time from a command's arrival at this node to its receipt.", requestBuckets, hasHandler),
		queries: newFamily("handler_queries_total", "Clients' queries that this node has answered, by outcome.",
			"query_duration_seconds", "Time from a query's arrival at this node to its result.", requestBuckets, hasHandler),
		sends: newFamily("handler_sends_total", "Sends and timers that this node has committed as a leader, by outcome.",
			"send_duration_seconds", "Time from the due time of a send or timer to its commit.", sendBuckets, nil),
	}
	var err error
	t.tracer, err = tracing.Open(tracing.Config{ClusterID: i.config.Cluster.ID, NodeID: i.config.ID.String(), Logger: i.logger})
	if err != nil {
		i.logger.Error("the node exports no spans", "error", err)
	}
	return t
}

func (t *telemetry) closeTracer() {
	if t.tracer != nil {
		t.tracer.Close()
	}
}

func (t *telemetry) configureNode(nodeConfig *node.Config) {
	nodeConfig.ObserveCommit = t.observeCommit
	if t.tracer != nil {
		nodeConfig.GatewayTracer = t.tracer
	}
}

func (t *telemetry) observeCommit(commit *release.Commit) {
	if commit.IsSent {
		t.sends.GetSeries(commit.Module, commit.Handler).RecordOutcome(wire.Code_CODE_OK, commit.IsRejected, time.Duration(commit.DelayNanos)+commit.Duration)
	}
	if t.tracer != nil && commit.Trace.IsSampled() {
		t.tracer.RecordCommit(commit)
	}
}

// findSeries returns nil unless request is a command or a query.
func (t *telemetry) findSeries(request *wire.Request) *handlermetrics.Series {
	switch operation := request.Operation.(type) {
	case *wire.Request_Command:
		return t.commands.GetSeries(operation.Command.GetModule(), operation.Command.GetHandler())
	case *wire.Request_Query:
		return t.queries.GetSeries(operation.Query.GetModule(), operation.Query.GetHandler())
	}
	return nil
}

// traceRequest returns respond, or one that ends the request's span. series may be nil.
func (t *telemetry) traceRequest(request *wire.Request, series *handlermetrics.Series, respond func(*wire.Response)) func(*wire.Response) {
	if t.tracer == nil || series == nil || !request.Trace.IsSampled() {
		return respond
	}
	return t.tracer.StartRequestSpan(request, series.Module, series.Handler, respond)
}

func (t *telemetry) collectSpanCounts(emit emitter) {
	if t.tracer != nil {
		startedCount, exportedCount := t.tracer.GetSpanCounts()
		emit("spans_started_total", "Spans that this node has recorded.", float64(startedCount))
		emit("spans_exported_total", "Spans that the collector has accepted. The others are waiting or dropped.", float64(exportedCount))
	}
}
