package daemon

// An action that succeeds while no group can commit its record would leave the audit trail with its node.
// That node therefore gives the record to its peers before it answers. Each replicates it later, under the same ID.

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/peerhttp"
	"github.com/nivara-health/quorate/internal/process/server"
)

const (
	actionCopyPath = "/peer/v1/operator-actions"
	// maxActionCopyCount is that of the other replicas of a group of five. Each copy adds a leaf.
	maxActionCopyCount = 4
	// actionCopyTimeout follows the wait for the record, within a client's attempt of 5 s. The round trips of TCP, TLS and HTTP are added.
	actionCopyTimeout = time.Second
	maxActionBytes    = 16 << 10
)

func (i *instance) describePeers() peerhttp.Peers {
	return peerhttp.Peers{
		Self: i.config.ID, Nodes: i.node.Describe().Nodes, DialAddresses: i.config.DialAddresses,
		ClusterSecret: i.config.ClusterSecret, Certificates: i.certificates,
	}
}

// copyActionToPeers ignores errors: the action must succeed even on a node that reaches no other.
func (h *host) copyActionToPeers(ctx context.Context, action *wire.OperatorAction) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), actionCopyTimeout+3*h.GetFarthestRoundTrip())
	defer cancel()
	peers, liveness := h.describePeers(), h.GetLiveness()
	var upNodes, unknownNodes []*wire.NodeDescription
	for _, node := range peers.Nodes {
		switch isUp, isKnown := liveness[group.NodeID(node.Id)]; {
		case group.NodeID(node.Id) == peers.Self:
		case isUp:
			upNodes = append(upNodes, node)
		case !isKnown:
			unknownNodes = append(unknownNodes, node)
		}
	}
	peers.Nodes = slices.Concat(upNodes, unknownNodes)[:min(len(upNodes)+len(unknownNodes), maxActionCopyCount)]
	httpClient, encoded := peers.NewClient(1), wire.Marshal(action)
	defer httpClient.CloseIdleConnections()
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, node := range peers.Nodes {
		requests.Go(func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.Url+actionCopyPath, bytes.NewReader(encoded))
			if err != nil {
				return
			}
			request.Header.Set("Authorization", "Bearer "+peerhttp.DeriveToken(peers.ClusterSecret, actionCopyPath))
			if response, err := httpClient.Do(request); err == nil {
				response.Body.Close()
			}
		})
	}
}

// serveActionCopy answers once the copy is durable.
func (h *host) serveActionCopy(w http.ResponseWriter, r *http.Request) {
	if !peerhttp.AuthenticateRequest(w, r, h.clusterSecret, actionCopyPath) {
		return
	}
	action := &wire.OperatorAction{}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxActionBytes))
	if err != nil || action.UnmarshalVT(body) != nil || len(action.Id) != len(uuid.Nil) {
		http.Error(w, "the body is not an operator action", http.StatusBadRequest)
	} else if err := h.BeginAction(action, server.ActionPriorityDefault); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		h.running.Delete(h.getPath(action))
	}
}
