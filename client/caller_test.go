package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// startHandshakeProxy returns the URL of a node, and calls onHandshake before each handshake with the token "expired" reaches it.
func startHandshakeProxy(t *testing.T, onHandshake func()) string {
	target, err := url.Parse(servertest.StartCluster(t, 1).Nodes[0].URL)
	require.NoError(t, err)
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport, forwarder.FlushInterval = &http.Transport{Protocols: protocols}, -1
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wireconnect.QuorateServiceStreamProcedure && strings.HasSuffix(r.Header.Get("Authorization"), "expired") {
			onHandshake()
		}
		forwarder.ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = &http.Protocols{}
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestRefusalOfThePreviousTokenEndsNoLaterRequest(t *testing.T) {
	handshakeArrived, tokenRenewed := make(chan struct{}), make(chan struct{})
	reportHandshake := sync.OnceFunc(func() { close(handshakeArrived) })
	proxyURL := startHandshakeProxy(t, func() {
		reportHandshake()
		<-tokenRenewed
	})
	connection := newClient(t, nil, client.Config{URLs: []string{proxyURL}, DisableDirectRouting: true})

	require.NoError(t, connection.SetToken("expired"))
	failures := make(chan error, 2)
	submitCommand := func() {
		connection.SubmitAsync(t.Context(), sampleCommand, func(_ *client.Result, err error) { failures <- err })
	}
	submitCommand()
	<-handshakeArrived
	require.NoError(t, connection.SetToken(servertest.Token))
	submitCommand()
	close(tokenRenewed)
	require.NoError(t, <-failures)
	require.NoError(t, <-failures)
}

func TestSettingTheSameTokenAgainHidesNoRefusal(t *testing.T) {
	var connection atomic.Pointer[client.Client]
	proxyURL := startHandshakeProxy(t, func() { _ = connection.Load().SetToken("expired") })
	connection.Store(newClient(t, nil, client.Config{URLs: []string{proxyURL}, DisableDirectRouting: true}))
	require.NoError(t, connection.Load().SetToken("expired"))
	_, err := connection.Load().Submit(t.Context(), sampleCommand)
	require.Equal(t, client.CodeUnauthenticated, client.GetCode(err), err)
}
