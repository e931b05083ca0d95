// Package peerhttp carries the HTTP requests that a node sends to the nodes of its cluster. It has no admin token, so each
// path has a token that only the holders of the cluster secret can derive.
package peerhttp

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/dialer"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/connlimit"
)

// DeriveToken returns the bearer token of path.
func DeriveToken(clusterSecret []byte, path string) string {
	mac := hmac.New(sha256.New, clusterSecret)
	mac.Write([]byte(path))
	return hex.EncodeToString(mac.Sum(nil))
}

// AuthenticateRequest reports whether r has the token of path, and otherwise answers it.
func AuthenticateRequest(w http.ResponseWriter, r *http.Request, clusterSecret []byte, path string) bool {
	if !hmac.Equal([]byte(r.Header.Get("Authorization")), []byte("Bearer "+DeriveToken(clusterSecret, path))) {
		http.Error(w, "only a node of this cluster may use this path", http.StatusUnauthorized)
		return false
	}
	connlimit.MarkAuthenticated(r.Context(), connlimit.RoleClient)
	return true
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

// NewClient returns a client of p.Nodes. The caller closes its idle connections.
func (p Peers) NewClient(maxIdleConnectionsPerNode int) *http.Client {
	transports := peerTransport{}
	for _, node := range p.Nodes {
		id, transport := group.NodeID(node.Id), &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: maxIdleConnectionsPerNode}
		if address := p.DialAddresses[id]; address != "" {
			transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
				return dialer.DialContext(ctx, network, address)
			}
		}
		if p.Certificates != nil {
			transport.TLSClientConfig = p.Certificates.NewPeerConfig(id)
		}
		transports[config.Peer{URL: node.Url}.GetAddress()] = dialer.Pool{Transport: transport}
	}
	return &http.Client{Transport: transports}
}

// peerTransport dials each node as the replicas' transport does. Its keys are the hosts and ports of their URLs.
type peerTransport map[string]dialer.Pool

func (t peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if transport := t[request.URL.Host]; transport.Transport != nil {
		return transport.RoundTrip(request)
	}
	return nil, fmt.Errorf("no node had the address %s when the client was created", request.URL.Host)
}

func (t peerTransport) CloseIdleConnections() {
	for _, transport := range t {
		transport.CloseIdleConnections()
	}
}
