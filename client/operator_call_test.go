package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// startOverridingServer answers path with status and body, and leaves other requests to node.
func startOverridingServer(t *testing.T, node *servertest.Node, path string, status int, body string) []string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			node.Server.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}))
	t.Cleanup(server.Close)
	return []string{server.URL}
}

func TestErrorDocumentOfAProxyIsAnUnknownOutcome(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	for _, body := range []string{`{"code": "GatewayTimeout", "status": 504}`, `{"code": "not_found"}`} {
		urls := startOverridingServer(t, cluster.Nodes[0], "/v1/nodes/n1/drain", http.StatusGatewayTimeout, body)
		connection := newClient(t, cluster, client.Config{URLs: urls, DisableRetries: true, DisableDirectRouting: true})
		require.Equal(t, client.CodeOutcomeUnknown, client.GetCode(connection.DrainNode(t.Context(), "n1")))
	}
}

func TestUnknownTokenIsNotRefusedByAnUnconfirmedCatalog(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].IsControlUnreachable.Store(true)
	connection, err := client.New(client.Config{URLs: cluster.GetURLs(), Token: "created meanwhile", DisableRetries: true})
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, client.CodeUnavailable, client.GetCode(connection.Connect(t.Context())))
}

func TestDeploymentFailsOverFromASilentNode(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 3)
	connection := newClient(t, cluster, client.Config{})
	var pauseOnce sync.Once
	for _, node := range cluster.Nodes {
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			pauseOnce.Do(func() { t.Cleanup(node.Pause()) })
			respond(cluster.Execute(request))
		})
	}
	defer time.AfterFunc(time.Minute, connection.Close).Stop()
	_, err := connection.Deploy(t.Context(), []byte("artifact"))
	require.NoError(t, err)
}
