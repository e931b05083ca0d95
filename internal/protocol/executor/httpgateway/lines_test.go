package httpgateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub/stubtest"
)

func TestBulkLinesArriveBeforeTheAnswerEnds(t *testing.T) {
	received := make(chan string, 2)
	url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "first\nsec")
		_ = http.NewResponseController(writer).Flush()
		_, _ = io.WriteString(writer, "ond after "+<-received)
	})
	client, err := openClient(t, config.Gateway{URL: url, BulkURL: url})
	require.NoError(t, err)
	call := newSend(url, "")
	call.ReceiveLines = func(lines []byte) { received <- string(lines) }
	require.Equal(t, http.StatusOK, makeCall(client, call).Status)
	require.Equal(t, "second after first\n", <-received)
}

func TestStubAnswersAndLogsEachLineOfABulkCall(t *testing.T) {
	stub := stubtest.Start(t, t.TempDir())
	gateway := config.Gateway{URL: stub.URL + gatewaystub.PayoutsPath, BulkURL: stub.URL + gatewaystub.BulkPath}
	client, err := openClient(t, gateway)
	require.NoError(t, err)
	withoutBulk, err := openClient(t, config.Gateway{URL: gateway.URL})
	require.NoError(t, err)
	require.NotEqual(t, client.GetScope(&gateway), withoutBulk.GetScope(&gateway))
	require.Equal(t, http.StatusOK, makeCall(client, newSend(gateway.URL, "paid")).Status)

	var answer strings.Builder
	call := newSend(gateway.URL, "")
	call.ReceiveLines = func(lines []byte) { answer.Write(lines) }
	call.Body = []byte(`{"idempotency_key":"paid","body":` + payoutBody + `}
{"idempotency_key":"late","not_after":"2020-01-01T00:00:00Z","body":{}}
{"idempotency_key":"invalid","not_after":7,"body":{}}

{"idempotency_key":"new","not_after":"2999-01-01T00:00:00Z","body":{}}`)
	require.Equal(t, http.StatusOK, makeCall(client, call).Status)
	lines := strings.Split(answer.String(), "\n")
	require.JSONEq(t, `{"idempotency_key":"paid","http_status":200,"replayed":true,
		"body":{"idempotency_key":"paid","status":"applied"}}`, lines[0])
	require.Contains(t, lines[1], `"late","http_status":408`)
	require.Contains(t, lines[2], `"invalid","http_status":400`)
	require.Contains(t, lines[3], `"new","http_status":200`)

	var logged []string
	require.NoError(t, gatewaystub.ReadCallLog(stub.CallLogPath, func(call *gatewaystub.Call) error {
		logged = append(logged, call.Key+" "+string(call.Outcome))
		return nil
	}))
	require.Equal(t, []string{"paid applied", "paid replayed", "late expired", "invalid invalid", "new applied"}, logged)
}
