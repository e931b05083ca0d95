package predecessor

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func startServer(t *testing.T, handler http.Handler) (serverURL string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func startNode(t *testing.T, clusterID string) (nodeURL string) {
	return startServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(protocol.HeaderCluster, clusterID)
	}))
}

func TestFindRunningIgnoresNewOwnersOfAnAddress(t *testing.T) {
	originalURL, restoredURL := startNode(t, "first"), startNode(t, "first-1")
	redirectURL := startServer(t, http.RedirectHandler(originalURL, http.StatusFound))
	nodeURLs := []string{startNode(t, "other"), originalURL, startNode(t, ""), restoredURL, redirectURL}
	require.Equal(t, map[string]string{originalURL: "first", restoredURL: "first-1"}, FindRunning(t.Context(), nodeURLs, "first-2"))
}

func TestFindRunningRecognizesAnOlderReleaseByItsCertificate(t *testing.T) {
	directory, nodes := t.TempDir(), []certificate.Node{{ID: 1, Host: "127.0.0.1"}}
	require.NoError(t, certificate.Issue(directory, "first", nodes, certificate.DefaultValidity))
	path := filepath.Join(directory, certificate.GetNodeFileName(1))
	pair, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	defer server.Close()
	require.Equal(t, map[string]string{server.URL: "first"}, FindRunning(t.Context(), []string{server.URL}, "first-1"))
	require.Empty(t, FindRunning(t.Context(), []string{server.URL}, "other-1"))
}

func TestArchivedEndsRequireAnArchiveKeyAndTheNodeURL(t *testing.T) {
	expected := []ledger.RequiredEnd{{EpochID: 1 << 60, Index: 7}, {}}
	handler := &EndsHandler{
		KeyFile: blobtest.NewDirectory(t).KeyFile, ListEnds: func(context.Context) []ledger.RequiredEnd { return expected },
	}
	handler.NodeURL = startServer(t, handler)
	oldKeys, err := blobstore.ReadKeys(handler.KeyFile)
	require.NoError(t, err)
	_, err = blobstore.AddKey(handler.KeyFile)
	require.NoError(t, err)

	ends, err := FetchArchivedEnds(t.Context(), handler.NodeURL, []blobstore.Key{{1}, oldKeys[0]})
	require.NoError(t, err)
	require.Equal(t, expected, ends)
	_, err = FetchArchivedEnds(t.Context(), handler.NodeURL, []blobstore.Key{{1}})
	require.ErrorIs(t, err, ErrTokenRefused)
	_, err = FetchArchivedEnds(t.Context(), startServer(t, handler), oldKeys)
	require.ErrorIs(t, err, ErrTokenRefused)
}
