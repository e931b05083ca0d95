package server

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// Host is the process around a Server. Its methods are safe for concurrent use, and may block on the disk.
type Host interface {
	// BeginAction returns once action is durable.
	BeginAction(action *wire.OperatorAction, priority ActionPriority) error
	// EndAction adds the detail and the status to an action that has begun, and returns nil once the cluster has
	// replicated the record. If ctx ends first, the Host replicates it in the background.
	EndAction(ctx context.Context, action *wire.OperatorAction) error
	// SaveCredentials returns once Config.Credentials is durable.
	SaveCredentials() error
	// ArchiveCredential returns nil once a restore would apply the revocation or the expiry of credential.
	ArchiveCredential(ctx context.Context, credential *wire.Credential) error
	GetProtocolVersion() uint32
	// Restart begins an orderly stop, after which the process executes its binary again.
	// It refuses a binary that cannot run this node.
	Restart(ctx context.Context) error
}

func (s *Server) getProcess(http.ResponseWriter, *http.Request) (any, *problem) {
	build := version.GetBuild()
	return client.Process{
		Node: s.nodeID.String(), ProcessID: s.processID, Ready: s.lifetime.Err() == nil && s.backend.IsReady(), Build: build.Version,
		ProtocolVersion: s.host.GetProtocolVersion(), OldestProtocolVersion: build.ProtocolVersions.Oldest, NewestProtocolVersion: build.ProtocolVersions.Newest,
	}, nil
}

func (s *Server) getRestartable(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	return struct{}{}, s.checkSpareVoters(r.Context(), func(id uint32) bool { return id == uint32(s.nodeID) })
}

// checkSpareVoters asks the leader of each of this node's groups whether it has a majority without the nodes that mayStop selects.
func (s *Server) checkSpareVoters(ctx context.Context, mayStop func(id uint32) bool) *problem {
	description := s.backend.Describe()
	groups := append([]*wire.GroupDescription{description.Control}, description.Partitions...)
	failures := make([]*problem, len(groups))
	var requests errgroup.Group
	requests.SetLimit(64)
	for index, described := range groups {
		if slices.Contains(described.GetReplicaNodes(), uint32(s.nodeID)) {
			requests.Go(func() error {
				failures[index] = s.checkSpareVoter(ctx, described, index == 0, mayStop)
				return nil
			})
		}
	}
	_ = requests.Wait() // No request returns an error.
	return cmp.Or(failures...)
}

func (s *Server) checkSpareVoter(ctx context.Context, described *wire.GroupDescription, isControl bool, mayStop func(id uint32) bool) *problem {
	name, request := "partition "+strconv.Itoa(int(described.Id)), &wire.Request{
		Group: described.Id, Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}},
	}
	if isControl {
		name, request.Operation = "the control group", &wire.Request_Administration{
			Administration: &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}},
		}
	}
	majority := len(described.ReplicaNodes)/2 + 1
	if majority == len(described.ReplicaNodes) {
		return newInvalidRequest("%s has %d replicas, so it cannot serve during a restart; stop and start the node instead", name, majority)
	}
	response, failure := s.execute(ctx, request, requestTimeout)
	if failure != nil {
		return newProblem(wire.Code_CODE_UNAVAILABLE, "the leader of %s does not answer: %s", name, failure.detail)
	}
	remaining := slices.DeleteFunc(response.GetPartitionStatus().GetCurrentNodes(), mayStop)
	if len(remaining) < majority {
		return newProblem(wire.Code_CODE_UNAVAILABLE, "%s has no spare voter: without node %v, %d replicas are current and not restarting, and it needs %d",
			name, s.nodeID, len(remaining), majority)
	}
	return nil
}

func (s *Server) postRestart(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	if r.PathValue("process_id") != s.processID || s.lifetime.Err() != nil {
		describeAction(r, "that process has already stopped")
		return struct{}{}, nil
	}
	polled := make(chan []group.NodeID, 1)
	s.backend.AnnounceRestart(func(stayingNodes []group.NodeID) { polled <- stayingNodes })
	var stayingNodes []group.NodeID
	select {
	case stayingNodes = <-polled:
	case <-r.Context().Done():
	}
	if failure := s.checkSpareVoters(r.Context(), func(id uint32) bool { return !slices.Contains(stayingNodes, group.NodeID(id)) }); failure != nil {
		s.backend.WithdrawRestart()
		return nil, failure
	}
	if err := s.host.Restart(r.Context()); err != nil {
		s.backend.WithdrawRestart()
		return nil, newInvalidRequest("node %v does not restart: %v", s.nodeID, err)
	}
	return struct{}{}, nil
}

func (s *Server) postProtocolVersion(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	raised := uint32(input.getNumber("version", uint64(s.host.GetProtocolVersion()), math.MaxUint32))
	if input.failure != nil {
		return nil, input.failure
	}
	request := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_RaiseProtocolVersion{RaiseProtocolVersion: raised}}
	if _, failure := s.administer(r.Context(), request); failure != nil {
		return nil, failure
	}
	return struct{}{}, nil
}
