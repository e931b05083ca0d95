package httpgateway_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestQueryThatIsNoFormIsSentAsWritten(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.RawQuery)
	}) + "/?account=trust;east&share=5% net"
	require.Equal(t, "account=trust;east&share=5%%20net", string(makeCall(newClient(t, url), newSend(url, "key")).Body))
}

func TestLookupBypassesCaches(t *testing.T) {
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Header.Get("Cache-Control"))
	})
	require.Equal(t, "no-cache, no-store", string(makeCall(newClient(t, url), newLookup(url, "key")).Body))
}

func TestCallWithARefusedCertificateWasNotSent(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	t.Cleanup(server.Close)
	client, err := openClient(t, config.Gateway{URL: server.URL, AuthorityFile: writeServerAuthority(t, server)})
	require.NoError(t, err)
	reply := makeCall(client, newSend(server.URL, "key"))
	require.True(t, reply.NotSent, "%v", reply.Err)

	// This body exceeds the sockets' buffers, so the server's reset interrupts the write.
	large := newSend(server.URL, "key")
	large.Body = make([]byte, 64<<20)
	reply = makeCall(client, large)
	require.True(t, reply.NotSent, "%v", reply.Err)
}

func TestReloadCredentialsReadsTheFilesAtOnce(t *testing.T) {
	gateway := config.Gateway{URL: "http://127.0.0.1", BearerTokenFile: filepath.Join(t.TempDir(), "token")}
	require.NoError(t, os.WriteFile(gateway.BearerTokenFile, []byte("old"), 0o600))
	client, err := openClient(t, gateway)
	require.NoError(t, err)
	oldScope, scopes := client.GetScope(&gateway), make(chan uint64, 1)
	require.NoError(t, os.WriteFile(gateway.BearerTokenFile, []byte("new"), 0o600))
	client.ReloadCredentials(&gateway, func() { scopes <- client.GetScope(&gateway) })
	require.NotEqual(t, oldScope, <-scopes)
}

func TestResponseCanRepeatALargeBody(t *testing.T) {
	body := []byte(`"` + strings.Repeat("a", 5<<20) + `"`)
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(body)
	})
	client, send, lookup := newClient(t, url), newSend(url, "key"), newLookup(url, "key")
	require.Error(t, makeCall(client, lookup).Err)
	send.Body, lookup.ExpectedBodyBytes = body, len(body)
	for _, call := range []executor.Call{send, lookup} {
		reply := makeCall(client, call)
		require.NoError(t, reply.Err)
		require.Len(t, reply.Body, len(body))
	}
}
