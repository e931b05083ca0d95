package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestTransportDoesNotRepeatAnOperationWithoutABody(t *testing.T) {
	target, err := url.Parse(servertest.StartCluster(t, 1).Nodes[0].URL)
	require.NoError(t, err)
	var deliveryCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/n2/remove") {
			deliveryCount.Add(1)
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	connection, err := client.New(client.Config{URLs: []string{proxy.URL}, Token: servertest.Token, DisableRetries: true, DisableDirectRouting: true})
	require.NoError(t, err)
	defer connection.Close()
	_, _ = connection.ListModules(t.Context()) // net/http repeats a request only on a connection that it reuses.
	require.Equal(t, client.CodeOutcomeUnknown, client.GetCode(connection.RemoveNode(t.Context(), "n2")))
	require.EqualValues(t, 1, deliveryCount.Load())
}
