package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

func runBootstrap(t *testing.T, timeout time.Duration, handlers ...http.HandlerFunc) error {
	file, path := client.ClusterFile{Token: "token"}, filepath.Join(t.TempDir(), "cluster.json")
	for index, handler := range handlers {
		node := httptest.NewServer(handler)
		defer node.Close()
		file.Nodes = append(file.Nodes, client.ClusterNode{ID: fmt.Sprintf("n%d", index+1), URL: node.URL})
	}
	require.NoError(t, config.WriteJSONFile(path, file))
	return (&clusterBootstrapCommand{clientFlags{Cluster: path, Timeout: timeout}}).Run(t.Context())
}

func newProblemHandler(statusCode int, code client.Code, requestCount *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		w.WriteHeader(statusCode)
		fmt.Fprintf(w, `{"status": %d, "code": %q}`, statusCode, code)
	}
}

func TestBootstrapWaitsForANodeThatIsStarting(t *testing.T) {
	var startingCount, foundedCount atomic.Int32
	require.NoError(t, runBootstrap(t, time.Hour, func(w http.ResponseWriter, _ *http.Request) {
		if startingCount.Add(1) < 3 {
			panic(http.ErrAbortHandler)
		}
		fmt.Fprint(w, "{}")
	}, newProblemHandler(http.StatusNotFound, client.CodeNotFound, &foundedCount)))
	require.Equal(t, []int32{3, 1}, []int32{startingCount.Load(), foundedCount.Load()})
}

func TestBootstrapFailsIfNoNodeAcceptsWithinTheTimeout(t *testing.T) {
	err := runBootstrap(t, time.Millisecond, newProblemHandler(http.StatusServiceUnavailable, client.CodeUnavailable, &atomic.Int32{}))
	require.ErrorContains(t, err, "node n1")
}
