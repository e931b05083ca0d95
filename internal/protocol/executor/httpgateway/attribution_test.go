package httpgateway_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

type connectionContextKey struct{}

// testBank answers with status 200 and the result of getBody.
type testBank struct {
	getBody func(key string, request *http.Request) string
	// repeatsFirstAnswer makes each later call on a connection read a surplus copy of the first response.
	repeatsFirstAnswer bool
	usesTLS            bool
	maxConnectionCount int
	connectionCount    atomic.Int64
}

func (b *testBank) startWithClient(t testing.TB) *httpgateway.Client {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := request.Context().Value(connectionContextKey{}).(*string)
		if *body == "" || !b.repeatsFirstAnswer {
			*body = b.getBody(cmp.Or(request.Header.Get("Idempotency-Key"), request.FormValue("idempotency_key")), request)
		}
		_, _ = io.WriteString(writer, *body)
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		b.connectionCount.Add(1)
		return context.WithValue(ctx, connectionContextKey{}, new(string))
	}
	client := httpgateway.New()
	client.MaxConnectionCount = cmp.Or(b.maxConnectionCount, client.MaxConnectionCount)
	require.NoError(t, client.AddGateways([]config.Gateway{startGateway(t, server, b.usesTLS)}, slog.New(slog.DiscardHandler)))
	t.Cleanup(client.Close)
	return client
}

func formatKeyedBody(key string, request *http.Request) string {
	return fmt.Sprintf(`{"idempotency_key":%q,"method":%q}`, key, request.Method)
}

func formatKeylessBody(key string, _ *http.Request) string { return fmt.Sprintf(`{"status":%q}`, key) }

func TestSurplusKeylessAnswerReachesNoOtherCall(t *testing.T) {
	client := (&testBank{getBody: formatKeylessBody, repeatsFirstAnswer: true}).startWithClient(t)
	require.JSONEq(t, appliedBody, string(makeCall(client, newSend("", "applied")).Body))
	require.JSONEq(t, declinedBody, string(makeCall(client, newSend("", "declined")).Body))
}

func TestAnswerOnAUsedConnectionMustNameTheKey(t *testing.T) {
	for _, body := range []string{appliedBody, `{"idempotency_key":null}`, `{"idempotency_key":"other"}`, `{"note":"second"}`} {
		client := (&testBank{getBody: func(key string, request *http.Request) string {
			if key == "second" {
				return body
			}
			return formatKeyedBody(key, request)
		}}).startWithClient(t)
		makeCall(client, newSend("", "first"))
		second := newSend("", "second")
		require.Equal(t, executor.Reply{Status: 200, IsUnattributed: true}, makeCall(client, second), body)

		makeCall(client, newSend("", "third"))
		second.NeedsNewConnection = true
		require.Equal(t, body == `{"idempotency_key":"other"}`, makeCall(client, second).IsUnattributed, body)
	}
}

func TestSendsUseNewConnectionsAfterAnUnattributedRefusal(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if key := request.Header.Get("Idempotency-Key"); key == "paid" {
			writer.Header().Set("Idempotency-Key", key)
		} else {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	})
	client := newClient(t, url)
	for range 3 {
		makeCall(client, newSend(url, "paid")) // Each leaves an idle connection.
	}
	require.Equal(t, executor.Reply{Status: 401, IsUnattributed: true}, makeCall(client, newSend(url, "first")))
	require.False(t, makeCall(client, newSend(url, "second")).IsUnattributed)
}

func TestHeaderWithAnotherKeyIsUnattributed(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Idempotency-Key", "other")
		writer.WriteHeader(http.StatusUnauthorized)
	})
	require.Equal(t, executor.Reply{Status: 401, IsUnattributed: true}, makeCall(newClient(t, url), newSend(url, "key")))
}

func TestNoConnectionCarriesAKeyTwice(t *testing.T) {
	for _, maxConnectionCount := range []int{1, 8} {
		bank := &testBank{getBody: formatKeyedBody, repeatsFirstAnswer: true, maxConnectionCount: maxConnectionCount}
		client := bank.startWithClient(t)
		for range 2 {
			require.Contains(t, string(makeCall(client, newSend("", "key")).Body), http.MethodPost)
			require.Contains(t, string(makeCall(client, newLookup("", "key")).Body), http.MethodGet)
		}
	}
}

func TestSurplusPageReachesNoOtherListing(t *testing.T) {
	getCursor := func(_ string, request *http.Request) string { return request.FormValue("cursor") }
	client := (&testBank{getBody: getCursor, repeatsFirstAnswer: true}).startWithClient(t)
	for _, cursor := range []string{"1", "2"} {
		call := newLookup("", "")
		call.ListQuery = "cursor=" + cursor
		require.Equal(t, cursor, string(makeCall(client, call).Body))
	}
}

func TestBulkCallsShareConnectionsOnlyWithEachOther(t *testing.T) {
	bank := &testBank{getBody: formatKeyedBody}
	client := bank.startWithClient(t)
	bulkCall := newSend("", "")
	bulkCall.ReceiveLines = func([]byte) {}
	for index := range 3 {
		require.Equal(t, http.StatusOK, makeCall(client, bulkCall).Status)
		require.NotEmpty(t, makeCall(client, newLookup("", strconv.Itoa(index))).Body)
	}
	require.EqualValues(t, 2, bank.connectionCount.Load())
}

func TestKeylessSendsAvoidTheConnectionsOfLookups(t *testing.T) {
	client := (&testBank{getBody: func(key string, request *http.Request) string {
		if request.Method == http.MethodPost {
			return appliedBody
		}
		return formatKeyedBody(key, request)
	}}).startWithClient(t)
	for index := range 3 {
		require.NotEmpty(t, makeCall(client, newLookup("", fmt.Sprint("lookup", index))).Body)
		require.JSONEq(t, appliedBody, string(makeCall(client, newSend("", fmt.Sprint("send", index))).Body))
	}
}

// BenchmarkAttribution makes 16 sends at a time. Its costs include those of the server.
func BenchmarkAttribution(b *testing.B) {
	for _, name := range []string{"keyed", "keyless"} {
		for _, usesTLS := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/tls=%v", name, usesTLS), func(b *testing.B) {
				bank := &testBank{getBody: formatKeyedBody, usesTLS: usesTLS}
				if name == "keyless" {
					bank.getBody = formatKeylessBody
				}
				client := bank.startWithClient(b)
				var senders sync.WaitGroup
				b.ResetTimer()
				for firstIndex := range 16 {
					senders.Go(func() {
						for index := firstIndex; index < b.N; index += 16 {
							assert.NoError(b, makeCall(client, newSend("", strconv.Itoa(index))).Err)
						}
					})
				}
				senders.Wait()
				b.ReportMetric(float64(bank.connectionCount.Load())/float64(b.N), "connections/op")
			})
		}
	}
}

func TestHeaderMayQuoteTheKey(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Idempotency-Key", strconv.Quote(request.Header.Get("Idempotency-Key")))
	})
	client := newClient(t, url)
	for _, key := range []string{"first", "second"} {
		require.False(t, makeCall(client, newSend(url, key)).IsUnattributed)
	}
}
