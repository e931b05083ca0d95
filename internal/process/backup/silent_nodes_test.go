package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

func TestBackupSendsNoStepToASilentNode(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			<-r.Context().Done()
			return
		}
		t.Errorf("the silent node received %s", r.URL.Path)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer silent.Close()
	// The live node ends the backup at its first seal, which follows every choice of a node.
	live := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := &backuppb.ExportRequest{}
		if body, err := io.ReadAll(r.Body); err != nil || request.UnmarshalVT(body) != nil ||
			request.Step == backuppb.ExportRequest_STEP_SEAL {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		_, _ = w.Write(wire.Marshal(&backuppb.ExportResponse{ClusterDescription: wire.Marshal(&wire.ClusterDescription{
			Nodes:   []*wire.NodeDescription{{Id: 1, Url: silent.URL}, {Id: 2, Url: "http://" + r.Host}},
			Control: &wire.GroupDescription{ReplicaNodes: []uint32{1, 2}},
		})}))
	}))
	defer live.Close()
	file := &client.ClusterFile{Nodes: []client.ClusterNode{{URL: silent.URL}, {URL: live.URL}}}
	options := CreateOptions{Store: blobstore.New(memblob.OpenBucket(nil), nil)}
	_, err := CreateFromCluster(t.Context(), file, options, func(error) {})
	require.ErrorIs(t, err, errRefused)
}
