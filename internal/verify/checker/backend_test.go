package checker

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestReadRootsFollowsAReplicaThatHasMoved(t *testing.T) {
	var holder atomic.Value
	holder.Store("n2")
	cluster := &localcluster.Cluster{}
	for _, name := range []string{"n1", "n2", "n3"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/status":
				fmt.Fprintf(w, `{"partitions": [{"replicas": ["n1", %q]}]}`, holder.Load())
			case name == "n1" || name == holder.Load():
				fmt.Fprint(w, `{"tree_size": 7}`)
			default:
				w.WriteHeader(http.StatusNotFound)
				fmt.Fprint(w, `{"code": "not_found"}`)
			}
		}))
		t.Cleanup(server.Close)
		cluster.Nodes = append(cluster.Nodes, &localcluster.Node{Process: &localcluster.Process{Name: name}, URL: server.URL})
	}
	var err error
	cluster.Client, err = client.New(client.Config{URLs: []string{cluster.Nodes[0].URL}, Token: "token", DisableDirectRouting: true})
	require.NoError(t, err)
	defer cluster.Client.Close()
	backend := &recordingBackend{cluster: cluster, recorder: &recorder{}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, backend.readReplicas(ctx))

	holder.Store("n3")
	roots, err := backend.ReadRoots(ctx, 0, 7)
	require.NoError(t, err)
	require.Equal(t, []string{"n1", "n3"}, slices.Sorted(maps.Keys(roots)))
}

func TestTooOldNeedsAFenceOrAnExpiredID(t *testing.T) {
	attempt := &Attempt{CommandID: client.CommandID(uuid.Must(uuid.NewV7())), Code: client.CodeTooOld}
	for fence, isViolation := range map[time.Time]bool{{}: true, attempt.getIDTime().Add(-time.Millisecond): true, attempt.getIDTime(): false} {
		report := Check(&History{Header: Header{StartTime: time.Now(), LatestFence: &fence}, Attempts: []*Attempt{attempt}})
		require.Equal(t, isViolation, slices.Contains(report.GetFailedChecks(), CheckModel), "fence %s", fence)
	}
}
