package tracing

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestOnlyAValidVariableNamesACollector(t *testing.T) {
	const general, specific = "OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"
	const headers = "OTEL_EXPORTER_OTLP_HEADERS"
	const malformedHeader = "entry 2 of " + headers + " is not NAME=VALUE with a percent-encoded value"
	for _, test := range []struct {
		variables               map[string]string
		expected, expectedError string
	}{
		{variables: nil},
		{variables: map[string]string{"OTEL_TRACES_EXPORTER": "otlp"}},
		{variables: map[string]string{general: "https://collector.test/base/"}, expected: "https://collector.test/base/v1/traces"},
		{variables: map[string]string{general: "http://a.test", specific: "http://b.test"}, expected: "http://b.test/"},
		{variables: map[string]string{general: "http://a.test", "OTEL_SDK_DISABLED": "TRUE"}},
		{variables: map[string]string{general: "http://a.test", "OTEL_TRACES_EXPORTER": "none"}},
		{variables: map[string]string{general: "collector.test:4318"}, expectedError: general + " is not an http or https URL with a host"},
		{variables: map[string]string{specific: "http://:4318"}, expectedError: specific + " is not an http or https URL with a host"},
		{
			variables:     map[string]string{general: "http://a.test", "OTEL_EXPORTER_OTLP_PROTOCOL": "grpc"},
			expectedError: `OTEL_EXPORTER_OTLP_PROTOCOL is "grpc", expected http/protobuf`,
		},
		{variables: map[string]string{general: "http://a.test", headers: "a=b%20c, d = e,"}, expected: "http://a.test/v1/traces"},
		{variables: map[string]string{general: "http://a.test", headers: "a=b,Authorization: Bearer secret"}, expectedError: malformedHeader},
		{variables: map[string]string{general: "http://a.test", headers: "a=b,Authorization: Basic secret=="}, expectedError: malformedHeader},
		{variables: map[string]string{general: "http://a.test", headers: "a=b,key=secret%"}, expectedError: malformedHeader},
		{
			variables:     map[string]string{general: "http://a:secret%@a.test", specific: "http://b.test"},
			expectedError: general + " is not an http or https URL with a host",
		},
	} {
		endpoint, err := findEndpoint(func(name string) string { return test.variables[name] })
		require.Equal(t, test.expected, endpoint, test.variables)
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, test.expectedError)
		}
	}
}

// The test would never end if a span, or Close, waited for the collector.
func TestStalledCollectorBlocksNoRequest(t *testing.T) {
	arrived, released := make(chan struct{}), make(chan struct{})
	signalArrival := sync.OnceFunc(func() { close(arrived) })
	collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		signalArrival()
		<-released
	}))
	defer collector.Close()
	defer close(released)
	t.Setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", collector.URL)
	t.Setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "3600000")
	t.Setenv("OTEL_BSP_EXPORT_TIMEOUT", "3600000")
	tracer, err := Open(Config{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer tracer.Close()

	responseCount := 0
	for index := range 2 * maxQueuedSpanCount {
		if index == maxQueuedSpanCount {
			<-arrived
		}
		request := &wire.Request{Trace: &wire.TraceContext{TraceIdLow: 1, SpanId: 2, Flags: 1}}
		tracer.StartRequestSpan(request, "claims", "get_claim", func(*wire.Response) { responseCount++ })(&wire.Response{})
	}
	startedCount, exportedCount := tracer.GetSpanCounts()
	require.Equal(t, []int{2 * maxQueuedSpanCount, 2 * maxQueuedSpanCount, 0}, []int{responseCount, int(startedCount), int(exportedCount)})
}
