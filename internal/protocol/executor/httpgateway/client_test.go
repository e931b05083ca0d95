package httpgateway_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub/stubtest"
)

const payoutBody = `{"claim_id":"c1","member_id":"r05/M17","provider_id":"r05/P3","bank_account":"12345678","amount_cents":100}`

func newClient(t testing.TB, url string) *httpgateway.Client {
	client, err := openClient(t, config.Gateway{URL: url, LookupURL: url})
	require.NoError(t, err)
	return client
}

func openClient(t testing.TB, gateway config.Gateway) (*httpgateway.Client, error) {
	client := httpgateway.New()
	t.Cleanup(client.Close)
	return client, client.AddGateways([]config.Gateway{gateway}, slog.New(slog.DiscardHandler))
}

func newSend(url, key string) executor.Call {
	return executor.Call{
		Gateway: &config.Gateway{URL: url, LookupURL: url}, Key: key, Body: []byte(payoutBody),
		NotAfterUnixNanos: time.Now().Add(time.Minute).UnixNano(), Timeout: time.Minute,
	}
}

func newLookup(url, key string) executor.Call {
	call := newSend(url, key)
	call.IsLookup, call.Body = true, nil
	return call
}

func makeCall(client *httpgateway.Client, call executor.Call) executor.Reply {
	replies := make(chan executor.Reply, 1)
	client.StartCall(call, func(reply executor.Reply) { replies <- reply })
	return <-replies
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallsToTheStubAreNeverRepeated(t *testing.T) {
	stub := stubtest.Start(t, t.TempDir())
	url := stub.URL + gatewaystub.PayoutsPath
	client := newClient(t, url)
	answer := []byte(`{"idempotency_key":"a\u0026b","status":"applied"}` + "\n")
	require.Equal(t, executor.Reply{Status: 200, Body: answer}, makeCall(client, newSend(url, "a&b")))
	require.Equal(t, executor.Reply{Status: 200, Replayed: true, Body: answer}, makeCall(client, newSend(url, "a&b")))
	require.Contains(t, string(makeCall(client, newLookup(url, "a&b")).Body), payoutBody)
	expired := newSend(url, "expired")
	expired.NotAfterUnixNanos = time.Now().Add(-time.Millisecond).UnixNano()
	require.Equal(t, 408, makeCall(client, expired).Status)

	require.NoError(t, gatewaystub.UpdateSettings(t.Context(), stub.URL, map[string]any{"drop_response_percent": 100}))
	reply := makeCall(client, newSend(url, "dropped"))
	require.Error(t, reply.Err)
	require.False(t, reply.NotSent)
	callCount := 0
	require.NoError(t, gatewaystub.ReadCallLog(stub.CallLogPath, func(*gatewaystub.Call) error {
		callCount++
		return nil
	}))
	require.Equal(t, 5, callCount)
}

func TestConnectionIsReusedAndRedirectsAreNotFollowed(t *testing.T) {
	addresses := make(chan string, 10)
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
		writer.WriteHeader(http.StatusEarlyHints)
		writer.Header().Set("Retry-After", "7")
		writer.Header().Set("Idempotency-Key", request.FormValue("idempotency_key"))
		writer.Header().Set("Location", "/other")
		writer.WriteHeader(http.StatusTemporaryRedirect)
		_, _ = io.WriteString(writer, strings.Repeat("chunked ", 10_000))
	})
	client := newClient(t, url)
	for _, key := range []string{"first", "second"} {
		expected := executor.Reply{Status: 307, RetryAfter: 7 * time.Second, Body: []byte(strings.Repeat("chunked ", 10_000))}
		require.Equal(t, expected, makeCall(client, newLookup(url, key)))
	}
	require.Len(t, addresses, 2)
	require.Equal(t, <-addresses, <-addresses)
}

func TestTLSWithCredentialsAndQuery(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		writer.Header().Set("Connection", "close")
		_, _ = io.WriteString(writer, user+" "+password+" "+request.RequestURI)
	}))
	defer server.Close()
	url := strings.Replace(server.URL, "://", "://user:secret@", 1) + "/find?account=1"
	require.True(t, makeCall(newClient(t, url), newLookup(url, "k")).NotSent, "an unknown certificate must be refused")

	client, err := openClient(t, config.Gateway{URL: url, AuthorityFile: writeAuthority(t, server)})
	require.NoError(t, err)
	for range 2 {
		require.Equal(t, "user secret /find?account=1&idempotency_key=k", string(makeCall(client, newLookup(url, "k")).Body))
	}
}

func TestTimeoutAndCloseEndACall(t *testing.T) {
	arrivals := make(chan struct{}, 2)
	url := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		arrivals <- struct{}{}
		<-request.Context().Done()
	})
	client := newClient(t, url)
	go func() {
		<-arrivals
		client.Close()
	}()
	require.Error(t, makeCall(client, newLookup(url, "k")).Err)
	require.True(t, makeCall(client, newLookup(url, "k")).NotSent)

	call := newLookup(url, "k")
	call.Timeout = 50 * time.Millisecond
	require.ErrorContains(t, makeCall(newClient(t, url), call).Err, "timeout")
}

func TestInvalidCallsAndOversizedResponsesFail(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, http.MethodGet, request.Method)
		_, _ = writer.Write(make([]byte, 5<<20))
	})
	client := newClient(t, url)
	require.True(t, makeCall(client, newSend(url, "a\r\nb")).NotSent)
	_, err := openClient(t, config.Gateway{URL: "payouts"})
	require.ErrorContains(t, err, "not an absolute http or https URL")
	require.Error(t, makeCall(client, newLookup(url, "k")).Err)
}

// BenchmarkPayouts sends new payouts to the stub in this process, 256 at a time.
func BenchmarkPayouts(b *testing.B) {
	url := stubtest.Start(b, b.TempDir()).URL + gatewaystub.PayoutsPath
	client := newClient(b, url)
	var callCount atomic.Int64
	var senders sync.WaitGroup
	b.ResetTimer()
	for range 256 {
		senders.Go(func() {
			for number := callCount.Add(1); number <= int64(b.N); number = callCount.Add(1) {
				if reply := makeCall(client, newSend(url, strconv.FormatInt(number, 10))); reply.Status != http.StatusOK {
					b.Errorf("status %d: %v", reply.Status, reply.Err)
				}
			}
		})
	}
	senders.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

func TestCallIsNotTransmittedAfterItsSendLease(t *testing.T) {
	url := startServer(t, func(http.ResponseWriter, *http.Request) { t.Error("the call was transmitted") })
	call := newSend(url, "key")
	call.SendByUnixNanos = time.Now().UnixNano()
	require.Equal(t, executor.Reply{NotSent: true, Err: executor.ErrSendLeaseExpired}, makeCall(newClient(t, url), call))
}

func TestCallsAcceptNoContentCoding(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Header.Get("Accept-Encoding"))
	})
	client := newClient(t, url)
	for _, call := range []executor.Call{newSend(url, "key"), newLookup(url, "key")} {
		require.Equal(t, "identity", string(makeCall(client, call).Body))
	}
}
