package server_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestConsoleFilesNeedNoTokenAndCarryThePolicy(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	fetchPath := func(path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		node.Server.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		return recorder
	}
	for path, contentType := range map[string]string{"/console/": "text/html", "/console/main.js": "javascript", "/console/console.css": "text/css"} {
		response := fetchPath(path)
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		require.NotContains(t, response.Header().Get("Content-Security-Policy"), "unsafe")
	}
	require.Equal(t, "/console/", fetchPath("/console").Header().Get("Location"))
	require.Equal(t, http.StatusNotFound, fetchPath("/console/tsconfig.json").Code)
}
