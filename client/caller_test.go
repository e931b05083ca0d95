package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestRefusalOfThePreviousTokenEndsNoLaterRequest(t *testing.T) {
	target, err := url.Parse(servertest.StartCluster(t, 1).Nodes[0].URL)
	require.NoError(t, err)
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport, forwarder.FlushInterval = &http.Transport{Protocols: protocols}, -1
	handshakeArrived, tokenRenewed := make(chan struct{}), make(chan struct{})
	reportHandshake := sync.OnceFunc(func() { close(handshakeArrived) })
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wireconnect.QuorateServiceStreamProcedure && strings.HasSuffix(r.Header.Get("Authorization"), "expired") {
			reportHandshake()
			<-tokenRenewed
		}
		forwarder.ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = &http.Protocols{}
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	t.Cleanup(proxy.Close)
	connection := newClient(t, nil, client.Config{URLs: []string{proxy.URL}, DisableDirectRouting: true})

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
