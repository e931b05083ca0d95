package e2e

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const (
	// secretText is in every ID, body and free-text header of the test.
	secretText   = "Zebulon"
	clientSpanID = "00f067aa0ba902b7"
)

type exportedSpan struct{ traceID, spanID, parentID, name string }

// traceRecorder is a collector at /v1/traces, and a bank at /single and /bulk.
type traceRecorder struct {
	mutex    sync.Mutex
	exported []byte
	spans    []exportedSpan
	// traceparents is indexed by the claim's number.
	traceparents map[int]string
	// bankText has all that the bank has received.
	bankText     string
	hasBulkTrace bool
}

func (r *traceRecorder) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	export := &collectorpb.ExportTraceServiceRequest{}
	switch path := request.URL.Path; {
	case err != nil: // The node was killed.
	case path == "/v1/traces" && proto.Unmarshal(body, export) == nil:
		r.exported = append(r.exported, body...)
		for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
			r.spans = append(r.spans, exportedSpan{hex.EncodeToString(span.TraceId), hex.EncodeToString(span.SpanId), hex.EncodeToString(span.ParentSpanId), span.Name})
		}
	case path == "/single":
		r.recordPayout(body, request.Header.Get("Traceparent"))
		r.bankText += fmt.Sprint(request.Header)
		fmt.Fprintf(w, `{"idempotency_key":%q,"status":"applied"}`, request.Header.Get("Idempotency-Key"))
	case path == "/bulk":
		for line := range bytes.Lines(body) {
			var fields map[string]json.RawMessage
			_ = json.Unmarshal(line, &fields)
			if parseClaimNumber(fields["body"]) <= 2 {
				continue // The retry is a single call.
			}
			r.hasBulkTrace = r.hasBulkTrace || fields["traceparent"] != nil
			r.recordPayout(fields["body"], strings.Trim(string(fields["traceparent"]), `"`))
			fmt.Fprintf(w, `{"idempotency_key":%s,"http_status":200,"body":{"status":"applied"}}`+"\n", fields["idempotency_key"])
		}
	}
}

func parseClaimNumber(body []byte) int {
	var payout struct {
		ClaimNumber int `json:"amount_cents"`
	}
	_ = json.Unmarshal(body, &payout)
	return payout.ClaimNumber
}

func (r *traceRecorder) recordPayout(body []byte, traceparent string) {
	r.traceparents[parseClaimNumber(body)], r.bankText = traceparent, r.bankText+string(body)
}

// hasWholeTrace reports whether the spans of a claim have arrived, each with its expected parent.
func (r *traceRecorder) hasWholeTrace(claimNumber int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	traceID := formatTraceID(claimNumber)
	return r.hasBulkTrace && slices.ContainsFunc(r.spans, func(server exportedSpan) bool {
		var names []string
		for _, span := range r.spans {
			isBankParent := r.traceparents[claimNumber] == "00-"+traceID+"-"+span.spanID+"-01"
			if span.traceID == traceID && span.parentID == server.spanID && (span.name != "send bank" || isBankParent) {
				names = append(names, span.name)
			}
		}
		slices.Sort(names)
		return server == exportedSpan{traceID, server.spanID, clientSpanID, "command claims/submit_claim"} && slices.Equal(names,
			[]string{"commit claims/record_payout_result", "commit claims/submit_claim", "commit claims/submit_claim", "send bank"})
	})
}

func formatTraceID(claimNumber int) string { return fmt.Sprintf("%032x", claimNumber) }

func formatTraceparent(claimNumber int, flags string) string {
	return "00-" + formatTraceID(claimNumber) + "-" + clientSpanID + "-" + flags
}

// formatTracedClaim returns a claim over two partitions whose payout, in cents, is its number.
func formatTracedClaim(claimNumber int) string {
	return fmt.Sprintf(`{"claim_id":"%s%d","member_id":"r00/%[1]s","provider_id":"r01/%[1]s","service_date":"2021-01-01",`+
		`"lines":[{"procedure_code":"TEST","billed_cents":%[2]d}]}`, secretText, claimNumber)
}

func TestTraceReachesTheGatewayWithoutPatientData(t *testing.T) {
	t.Parallel()
	recorder := &traceRecorder{traceparents: map[int]string{}}
	mock := httptest.NewServer(recorder)
	t.Cleanup(mock.Close)
	c := startFeedCluster(t, localcluster.Options{NodeCount: 3, ReplicaCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
		gateway := &node.Cluster.Gateways[0]
		gateway.URL, gateway.BulkURL, gateway.LookupURL, gateway.ListURL = mock.URL+"/single", mock.URL+"/bulk", "", ""
		gateway.IsBulkTraced = true
	}})
	restartNode := func(node *localcluster.Node) {
		node.Kill()
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilServing(t.Context()))
	}
	view := &devCluster{ClusterFile: c.GetClusterFile()}
	view.postCommand(t, "enroll_member", `{"member_id":"r00/`+secretText+`","deductible_cents":0,"coinsurance_percent":0,"out_of_pocket_max_cents":0,`+
		`"coverage_start":"2020-01-01","coverage_end":"2099-12-31"}`).requireResult(t, `{}`)
	view.postCommand(t, "register_provider", `{"provider_id":"r01/`+secretText+`","bank_account":"`+secretText+`"}`).requireResult(t, `{}`)
	postClaim := func(claimNumber int, id, traceparent string) *httpResponse {
		return view.postCommand(t, "submit_claim", formatTracedClaim(claimNumber), "Idempotency-Key", cmp.Or(id, newCommandID(time.Now())),
			"traceparent", traceparent, "tracestate", "vendor="+secretText, "baggage", "name="+secretText).
			requireResult(t, fmt.Sprintf(`{"plan_paid_cents":%d}`, claimNumber))
	}

	// No node has a collector yet, and no payout leaves before every process has been replaced.
	c.runCommand(0, "effects", "pause")
	id := newCommandID(time.Now())
	first := postClaim(1, id, formatTraceparent(1, "01"))
	require.Equal(t, first.Receipt, postClaim(1, id, formatTraceparent(99, "01")).Receipt)
	_, err := c.Client.Submit(tracecontext.AddTraceparent(t.Context(), formatTraceparent(2, "00")),
		client.Command{Module: "claims", Name: "submit_claim", Request: formatTracedClaim(2)})
	require.NoError(t, err)
	c.runCommand(0, "submit", "claims", "submit_claim", formatTracedClaim(3), "--traceparent", formatTraceparent(3, "01"))
	postClaim(4, "", formatTraceparent(4, "01")+"-"+secretText)
	for _, node := range c.Nodes {
		node.Command = append([]string{"env", "OTEL_EXPORTER_OTLP_ENDPOINT=" + mock.URL, "OTEL_BSP_SCHEDULE_DELAY=50"}, node.Command...)
		restartNode(node)
	}
	c.runCommand(0, "effects", "resume")
	waitUntil(t, func() error {
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		if len(recorder.traceparents) < 4 {
			return fmt.Errorf("the bank has the payouts %v, expected 4", recorder.traceparents)
		}
		require.Regexp(t, "^00-"+formatTraceID(1)+"-[0-9a-f]{16}-01$", recorder.traceparents[1])
		require.Equal(t, formatTraceparent(2, "00"), recorder.traceparents[2], "an unsampled trace has no span")
		require.Regexp(t, "^00-"+formatTraceID(3)+"-[0-9a-f]{16}-01$", recorder.traceparents[3])
		require.Empty(t, recorder.traceparents[4])
		return nil
	})

	// A leader change may lose a span, so the test submits claims until one has all.
	const firstNumber = 100
	nextNumber := firstNumber
	waitUntil(t, func() error {
		postClaim(nextNumber, "", formatTraceparent(nextNumber, "01"))
		nextNumber++
		for number := firstNumber; number < nextNumber; number++ {
			if recorder.hasWholeTrace(number) {
				return nil
			}
		}
		return fmt.Errorf("none of %d claims has all its spans", nextNumber-firstNumber)
	})
	require.Equal(t, "duplicate_claim", view.postCommand(t, "submit_claim", formatTracedClaim(1), "traceparent", formatTraceparent(5, "01")).Rejection.Code)
	metrics := ""
	for index, node := range c.Nodes {
		metrics += string(view.callNode(t, index, http.MethodGet, "/metrics", "").body)
		require.NotContains(t, node.ReadLogTail(), secretText)
	}
	require.Regexp(t, `quorate_handler_commands_total{handler="submit_claim",module="claims",outcome="rejected"} [1-9]`, metrics)
	require.Contains(t, metrics, `quorate_command_duration_seconds_count{handler="submit_claim",module="claims"}`)
	require.NotContains(t, metrics, secretText)
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	require.NotContains(t, string(recorder.exported), secretText)
	require.NotContains(t, recorder.bankText, "="+secretText)
}
