package backup

// A node that runs a scheduled backup sends the steps that the command sends. It has no admin token, so it
// uses a path of its own, with a token that only the holders of the cluster secret can derive.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/connlimit"
)

// PeerPath takes the steps of a scheduled backup.
const PeerPath = "/peer/v1/backup-steps"

func derivePeerToken(clusterSecret []byte) string {
	mac := hmac.New(sha256.New, clusterSecret)
	mac.Write([]byte(PeerPath))
	return hex.EncodeToString(mac.Sum(nil))
}

// Peers says how a node reaches the nodes of its cluster, itself included.
type Peers struct {
	Self          group.NodeID
	Nodes         []*wire.NodeDescription
	DialAddresses map[group.NodeID]string
	ClusterSecret []byte
	// Certificates is nil without TLS.
	Certificates *certificate.Store
}

// peerTransport dials each node as the replicas' transport does. Its keys are the hosts and ports of their URLs.
type peerTransport map[string]*http.Transport

func (t peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if transport := t[request.URL.Host]; transport != nil {
		return transport.RoundTrip(request)
	}
	return nil, fmt.Errorf("no node had the address %s when the backup began", request.URL.Host)
}

// CreateFromPeers makes one attempt at a backup that the nodes write, and sets options.Source.
func CreateFromPeers(ctx context.Context, peers Peers, options CreateOptions) (*Manifest, error) {
	transports := peerTransport{}
	source := &httpSource{
		httpClient: &http.Client{Transport: transports, Timeout: requestTimeout}, token: derivePeerToken(peers.ClusterSecret),
		getPath: func(backuppb.ExportRequest_Step) string { return PeerPath }, isSilentByURL: map[string]bool{},
	}
	for _, node := range peers.Nodes {
		id, transport := group.NodeID(node.Id), &http.Transport{MaxIdleConnsPerHost: nodeConcurrency}
		defer transport.CloseIdleConnections()
		if address := peers.DialAddresses[id]; address != "" {
			transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
				return (&net.Dialer{}).DialContext(ctx, network, address)
			}
		}
		if peers.Certificates != nil {
			transport.TLSClientConfig = peers.Certificates.NewPeerConfig(id)
		}
		transports[config.Peer{URL: node.Url}.GetAddress()] = transport
		// Its own clock dates the backup, and decides whether one is due.
		if id == peers.Self {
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
	if !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte("Bearer "+derivePeerToken(h.ClusterSecret))) {
		http.Error(w, "only a node of this cluster may use this path", http.StatusUnauthorized)
		return
	}
	connlimit.MarkAuthenticated(r.Context(), connlimit.RoleClient)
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
