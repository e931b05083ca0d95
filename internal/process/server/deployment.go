package server

import (
	"context"
	"encoding/base64"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/session"
)

// These bound the requests of readPositions.
const (
	maxPositionRequestCount = 64
	positionTimeout         = 3 * time.Second
)

func (s *Server) runDeployment(r *http.Request, deploy *wire.DeployRequest) (any, *problem) {
	request := &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Deploy{Deploy: deploy}}
	response, failure := s.execute(r.Context(), request, deployTimeout)
	if failure != nil {
		return nil, failure
	}
	describeAction(r, "code hash %x", response.CodeHash)
	refreshCatalog(r.Context(), s.backend)
	token := response.SessionToken
	if len(token) == 0 {
		positions, failure := s.readPositions(r.Context())
		if failure != nil {
			return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "the version is active; repeat the request for its session token: %s", failure.detail)
		}
		token = positions.Encode()
	}
	return map[string]any{"code_hash": convertHash(response.CodeHash), "session_token": base64.RawURLEncoding.EncodeToString(token)}, nil
}

// readPositions covers everything that the partitions have committed. The control group has no positions
// for a request that is repeated after the activations.
func (s *Server) readPositions(ctx context.Context) (positions session.Vector, failure *problem) {
	var mutex sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(maxPositionRequestCount)
	for _, partition := range s.backend.Describe().Partitions {
		requests.Go(func() error {
			operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{ConfirmLeadership: true, IncludeSessionToken: true}}
			response, refusal := s.execute(ctx, &wire.Request{Group: partition.Id, Operation: operation}, positionTimeout)
			position, _ := session.Decode(response.GetSessionToken()) // A node has encoded it.
			mutex.Lock()
			defer mutex.Unlock()
			if positions = positions.Merge(position); refusal != nil {
				failure = refusal
			}
			return nil
		})
	}
	_ = requests.Wait()
	return positions, failure
}
