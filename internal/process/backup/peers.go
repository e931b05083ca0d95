package backup

// A node that runs a scheduled backup sends the steps that the command sends. It has no admin token, so it uses a path of its own.

import (
	"context"
	"io"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/peerhttp"
)

// PeerPath takes the steps of a scheduled backup.
const PeerPath = "/peer/v1/backup-steps"

// CreateFromPeers makes one attempt at a backup that the nodes write, and sets options.Source.
func CreateFromPeers(ctx context.Context, peers peerhttp.Peers, options CreateOptions) (*Manifest, error) {
	source := &httpSource{
		httpClient: peers.NewClient(nodeConcurrency), token: peerhttp.DeriveToken(peers.ClusterSecret, PeerPath),
		getPath: func(backuppb.ExportRequest_Step) string { return PeerPath }, isSilentByURL: map[string]bool{},
	}
	source.httpClient.Timeout = requestTimeout
	defer source.httpClient.CloseIdleConnections()
	for _, node := range peers.Nodes {
		// Its own clock dates the backup, and decides whether one is due.
		if id := group.NodeID(node.Id); id == peers.Self {
			source.seeds = append([]seed{{id.String(), node.Url}}, source.seeds...)
		} else {
			source.seeds = append(source.seeds, seed{id.String(), node.Url})
		}
	}
	options.Source, options.findSilentURLs, options.Concurrency = source, source.findSilentURLs, nodeConcurrency
	return Create(ctx, options)
}

// PeerHandler serves PeerPath.
type PeerHandler struct {
	ClusterSecret []byte
	// Export may never call respond, if the node stops.
	Export func(request *backuppb.ExportRequest, respond func(*backuppb.ExportResponse))
}

func (h PeerHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !peerhttp.AuthenticateRequest(w, r, h.ClusterSecret, PeerPath) {
		return
	}
	request := &backuppb.ExportRequest{}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, export.MaxRequestBytes))
	// A scheduled backup is not audited, so its steps never return rows.
	if err != nil || request.UnmarshalVT(body) != nil || request.Step == backuppb.ExportRequest_STEP_READ {
		http.Error(w, "the body is not a step of a scheduled backup", http.StatusBadRequest)
		return
	}
	responses := make(chan *backuppb.ExportResponse, 1)
	h.Export(request, func(response *backuppb.ExportResponse) { responses <- response })
	select {
	case response := <-responses:
		_, _ = w.Write(wire.Marshal(response)) // The caller repeats the step.
	case <-r.Context().Done():
	}
}
