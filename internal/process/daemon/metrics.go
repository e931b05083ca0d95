package daemon

import (
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/process/transport"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// processStart lets a request read only the monotonic clock, which is cheaper than time.Now.
var processStart = time.Now()

// metrics is a server.Backend that counts its responses.
type metrics struct {
	*node.Node
	transport *transport.Transport
	store     *storage.Store
	requests  *prometheus.CounterVec
	// requestCounters avoids a label look-up per request.
	requestCounters map[wire.Code]prometheus.Counter
	telemetry       *telemetry
}

func newMetrics(served *node.Node, transport *transport.Transport, store *storage.Store, telemetry *telemetry) *metrics {
	m := &metrics{Node: served, transport: transport, store: store, telemetry: telemetry, requestCounters: map[wire.Code]prometheus.Counter{}}
	m.requests = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "quorate_requests_total", Help: "Client requests that this node routed, by response code.",
	}, []string{"code"})
	for number, name := range wire.Code_name {
		if code := wire.Code(number); code != wire.Code_CODE_NOT_LEADER {
			m.requestCounters[code] = m.requests.WithLabelValues(strings.ToLower(strings.TrimPrefix(name, "CODE_")))
		}
	}
	return m
}

// Handle implements server.Backend.
func (m *metrics) Handle(request *wire.Request, respond func(*wire.Response)) {
	series, start := m.telemetry.findSeries(request), time.Since(processStart)
	respondAndTrace := m.telemetry.traceRequest(request, series, respond)
	m.Node.Handle(request, func(response *wire.Response) {
		if series != nil {
			series.RecordOutcome(response.Code, response.Rejection != nil, time.Since(processStart)-start)
		}
		if counter := m.requestCounters[response.Code]; counter != nil {
			counter.Inc()
		}
		respondAndTrace(response)
	})
}

func (m *metrics) newHandler(collectHost func(emitter)) http.Handler {
	return newMetricsHandler(func(emit emitter) {
		m.collect(emit)
		m.collectGroups(emit)
		m.telemetry.collectSpanCounts(emit)
		collectHost(emit)
	}, m.requests, m.telemetry.commands, m.telemetry.queries, m.telemetry.sends)
}

// newWaitingMetricsHandler serves the metrics of a node that has not started its replicas.
func newWaitingMetricsHandler() http.Handler {
	return newMetricsHandler(func(emit emitter) { emitReadiness(emit, false) })
}

func newMetricsHandler(collect func(emitter), others ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(others...)
	registry.MustRegister(uncheckedCollector(func(output chan<- prometheus.Metric) { collect(newEmitter(output)) }),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{Timeout: 10 * time.Second})
}

// uncheckedCollector describes nothing, because its series come and go with leadership.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc) {}

func (c uncheckedCollector) Collect(output chan<- prometheus.Metric) { c(output) }

// emitter sends one sample. labelPair lists the label names, then their values. No label may come from a request.
type emitter func(name, help string, value float64, labelPair ...string)

func newEmitter(output chan<- prometheus.Metric) emitter {
	return func(name, help string, value float64, labelPair ...string) {
		valueType, half := prometheus.GaugeValue, len(labelPair)/2
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("quorate_"+name, help, labelPair[:half], nil), valueType, value, labelPair[half:]...)
	}
}

func emitReadiness(emit emitter, isReady bool) {
	emit("ready", "1 if the node is ready.", convertBool(isReady))
}

func (m *metrics) collect(emit emitter) {
	emitReadiness(emit, m.IsReady())
	emit("clock_trusted", "1 if the wall clock may stamp entries.", convertBool(m.GetUnixNanos() != 0))
	emit("cpu_busy_ratio", "Share of the node's processors that any process uses.", m.GetBusyShare())
	emit("tick_interval_seconds", "Time between two proposals of the node's leaders; it grows with the load.", m.GetTickInterval().Seconds())
	for peer, roundTrip := range m.ListRoundTrips() {
		emit("peer_round_trip_seconds", "Estimated round trip to a peer, or 0 below 4 ms. It is absent if all are below.", roundTrip.Seconds(), "peer", peer.String())
	}
	for step, count := range probe.GetCounts() {
		emit("protocol_steps_total", "Occurrences of each protocol step.", float64(count), "step", step)
	}
	for _, report := range m.ListReplicas() {
		name := node.FormatGroupID(report.Group)
		emit("replica_leading", "1 if the replica leads.", convertBool(report.Status.Leading), "group", name)
		emit("replica_caught_up", "1 if the replica has rejoined and caught up.", convertBool(report.Status.CaughtUp), "group", name)
		emit("replica_divergences_total", "Times that the replica differed from the majority and was rebuilt.", float64(report.Divergence.Count), "group", name)
		emit("replica_diverged_index", "The log index at which it last differed; 0 if it never has.", float64(report.Divergence.LogIndex), "group", name)
		emit("replica_commit_index", "The last log index known to be committed.", float64(report.Details.CommitIndex), "group", name)
		emit("replica_first_index", "The first index in the replica's log.", float64(report.Details.FirstIndex), "group", name)
		emit("replica_applied_index", "The last log index applied.", float64(report.Details.AppliedIndex), "group", name)
	}
	for _, backlog := range m.ListArchiveBacklogs() {
		name := node.FormatGroupID(backlog.Partition)
		emit("archive_backlog_bytes", "Size of the ledger that the archive lacks.", float64(backlog.ByteCount), "group", name)
		emit("archive_lag_seconds", "Age of the oldest entry that the archive lacks.", backlog.Lag.Seconds(), "group", name)
		emit("archive_frontier_lag_seconds", "How long the leader's new effects have waited for the archive; 0 on a follower.",
			backlog.FrontierLag.Seconds(), "group", name)
	}
	traffic := m.transport.GetStatistics()
	emit("peer_sent_messages_total", "Messages written to peers.", float64(traffic.SentMessageCount))
	emit("peer_sent_bytes_total", "Bytes written to peers.", float64(traffic.SentBytes))
	emit("peer_flushes_total", "Batches written to peers.", float64(traffic.FlushCount))
	emit("peer_refused_messages_total", "Messages refused for lack of a connection or of queue space.", float64(traffic.RefusedMessageCount))
	emit("peer_duplicate_refusals_total", "Refused connections of a second process with a peer's identity.", float64(traffic.DuplicateCount))
	stored := m.store.GetStatistics()
	emit("key_filter_bytes", "Size of the key filters.", float64(stored.FilterBytes))
	emit("state_hash_mismatches_total", "Times that a replica's stored rows differed from its state hash.", float64(stored.HashMismatchCount))
	emit("read_cache_allocated_bytes_total", "Bytes added to the read cache.", float64(stored.ReadCacheAllocatedBytes))
	emit("uncached_reads_total", "Reads that no cache or filter answered.", float64(stored.EngineReadCount))
	emit("table_index_bytes", "Memory of the filters and indexes of the state's tables.", float64(stored.Tables.IndexBytes))
	emit("table_index_demand_bytes", "What those of the tables in use would take without a limit.", float64(stored.Tables.IndexDemandBytes))
	emit("table_ahead_reads_total", "Blocks of tables that were requested together.", float64(stored.Tables.AheadReadCount))
	emit("table_blocking_reads_total", "Blocks of tables that were read one at a time.", float64(stored.Tables.BlockingReadCount))
	emit("table_fallback_reads_total", "Keys that were left to Pebble's slower read.", float64(stored.Tables.FallbackCount))
	emit("log_bytes", "Size of the node's Raft log.", float64(stored.LogBytes))
	emit("retained_log_bytes", "Size of the older entries that the node keeps for replicas that are behind.", float64(stored.RetainedLogBytes))
	emit("log_syncs_total", "Finished writes of the log, each with its sync.", float64(stored.SyncCount))
	emit("log_sync_seconds_total", "Time that those writes took.", stored.SyncDuration.Seconds())
	emit("log_write_delay_seconds", "Age of the oldest unsynced log write.", m.store.GetWriteDelay().Seconds())
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
