package bootstrap

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
)

// A founder that has followed a peer reports its history before the archive has it.
func TestHistoryOfAConfirmedNewClusterIsNoError(t *testing.T) {
	created, err := provision.CreateCluster(provision.ClusterOptions{
		Directory: t.TempDir(), PartitionCount: 1, ReplicaCount: 3, DedupRetention: time.Hour,
		NodeURLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"},
	})
	require.NoError(t, err)
	node, err := config.LoadNode(created.Nodes[0].ConfigPath)
	require.NoError(t, err)
	archive, err := ledger.OpenNodeArchive(t.Context(), node)
	require.NoError(t, err)
	defer archive.Close()
	addresses := map[group.NodeID]string{}
	for id, statusCode := range map[group.NodeID]int{2: http.StatusOK, 3: http.StatusGone} {
		_, err := archive.VoteAtFirstStart(t.Context(), &node.Cluster, id)
		require.NoError(t, err)
		peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(statusCode)
			_, _ = io.WriteString(w, node.Cluster.ID)
		}))
		defer peer.Close()
		addresses[id] = peer.Listener.Addr().String()
	}
	var output bytes.Buffer
	start := &FirstStart{
		Node: node, ConfigPath: created.Nodes[0].ConfigPath, Logger: slog.New(slog.NewTextHandler(&output, nil)), PeerAddresses: addresses,
		GetUptime:         func() time.Duration { return 0 },
		ServeWhileWaiting: func(string, func()) (func(), error) { return func() {}, nil },
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, start.WaitForChosenLocation(ctx))
	require.NotContains(t, output.String(), "level=ERROR")
}
