package httpgateway_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

// proxyAuthorization is that of user:password.
const proxyAuthorization = "Basic dXNlcjpwYXNzd29yZA=="

func openProxiedClient(t *testing.T, gateway config.Gateway, proxyURL string) (*httpgateway.Client, error) {
	parsed, err := url.Parse(proxyURL)
	require.NoError(t, err)
	parsed.User = url.UserPassword("user", "password")
	client := httpgateway.New()
	t.Cleanup(client.Close)
	client.SelectProxy = http.ProxyURL(parsed)
	return client, client.AddGateways([]config.Gateway{gateway}, slog.New(slog.DiscardHandler))
}

func TestHTTPSCallsShareATunnel(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Empty(t, r.Header.Get("Proxy-Authorization"))
		w.Header().Set("Idempotency-Key", r.Header.Get("Idempotency-Key"))
	}))
	defer server.Close()
	var tunnelCount atomic.Int32
	proxyURL := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		tunnelCount.Add(1)
		assert.Equal(t, []string{http.MethodConnect, server.Listener.Addr().String(), proxyAuthorization},
			[]string{r.Method, r.RequestURI, r.Header.Get("Proxy-Authorization")})
		upstream, err := net.Dial("tcp", server.Listener.Addr().String())
		downstream, _, hijackErr := http.NewResponseController(w).Hijack()
		if !assert.NoError(t, err) || !assert.NoError(t, hijackErr) {
			return
		}
		defer upstream.Close()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	})
	gateway := config.Gateway{URL: server.URL, AuthorityFile: writeAuthority(t, server)}
	client, err := openProxiedClient(t, gateway, proxyURL)
	require.NoError(t, err)
	for _, key := range []string{"a", "b", "c"} {
		require.Equal(t, http.StatusOK, makeCall(client, newSend(server.URL, key)).Status)
	}
	require.EqualValues(t, 1, tunnelCount.Load())
	require.Equal(t, getScope(t, gateway), client.GetScope(&gateway))
}

func TestCallWithoutATunnelIsNotSent(t *testing.T) {
	gatewayURL := strings.Replace(startServer(t, http.NotFound), "http", "https", 1)
	for expected, handler := range map[string]http.HandlerFunc{
		"refused the tunnel with status 400": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"status":"declined"}`, http.StatusBadRequest)
		},
		"timeout": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		client, err := openProxiedClient(t, config.Gateway{URL: gatewayURL}, startServer(t, handler))
		require.NoError(t, err)
		call := newSend(gatewayURL, "key")
		if expected == "timeout" {
			call.Timeout = 100 * time.Millisecond
		}
		reply := makeCall(client, call)
		require.ErrorContains(t, reply.Err, expected)
		require.True(t, reply.NotSent)
		require.Zero(t, reply.Status)
	}
}

func TestForwardedErrorCountsOnlyWithItsKey(t *testing.T) {
	gatewayURL := startServer(t, http.NotFound) + "/payouts"
	// The key holds the status of its response, and ends in "k" if the response names it.
	client, err := openProxiedClient(t, config.Gateway{URL: gatewayURL}, startServer(t, func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, []string{gatewayURL, proxyAuthorization}, []string{r.RequestURI, r.Header.Get("Proxy-Authorization")})
		key := r.Header.Get("Idempotency-Key")
		if strings.HasSuffix(key, "k") {
			w.Header().Set("Idempotency-Key", key)
		}
		status, _ := strconv.Atoi(key[:3])
		http.Error(w, `{"status":"declined"}`, status)
	}))
	require.NoError(t, err)
	for key, expectedStatus := range map[string]int{"200": 200, "400k": 400, "400": 0, "401": 0, "407": 0, "502": 0, "429": 429} {
		reply := makeCall(client, newSend(gatewayURL, key))
		require.Equal(t, expectedStatus, reply.Status, key)
		require.False(t, reply.NotSent, key)
		require.Equal(t, key == "429", reply.IsUnattributed, key)
		require.Equal(t, key == "200" || key == "400k", len(reply.Body) > 0, key)
	}
}

func TestUnsupportedProxyIsRefusedWithoutItsPassword(t *testing.T) {
	_, err := openProxiedClient(t, config.Gateway{URL: "https://bank.test"}, "socks5://proxy.test:1080")
	require.ErrorContains(t, err, "NO_PROXY")
	require.NotContains(t, err.Error(), "password")
}
