package server

import (
	"math"
	"net/http"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/wire"
)

// executeOnPartition sends request to the partition in the path, unless a parameter was invalid.
func (s *Server) executeOnPartition(input *parameters, request *wire.Request) (*wire.Response, *problem) {
	if request.Group = input.getPartition(s.backend); input.failure != nil {
		return nil, input.failure
	}
	return s.execute(input.request.Context(), request, requestTimeout)
}

func (s *Server) getProof(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{
		LeafIndex: input.getNumber("leaf_index", 0, math.MaxInt64),
		TreeSize:  input.getNumber("tree_size", 1, math.MaxInt64),
	}}})
	if failure != nil {
		return nil, failure
	}
	proof := response.GetProof()
	if failure := s.authorizeCodeHash(r.Context(), proof.GetCodeHash()); failure != nil {
		return nil, failure
	}
	return client.Proof{
		Partition: int(proof.GetPartition()), LeafIndex: proof.GetLeafIndex(), TreeSize: proof.GetTreeSize(), Leaf: proof.GetLeaf(),
		CodeHash: convertHash(proof.GetCodeHash()), AuditRoot: convertHash(proof.GetAuditRoot()),
		InclusionPath: convertSlice(proof.GetInclusionPath(), convertHash),
	}, nil
}

func (s *Server) getRoot(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_Root{Root: &wire.RootRequest{
		TreeSize: input.getNumber("tree_size", 1, math.MaxInt64),
	}}})
	if failure != nil {
		return nil, failure
	}
	return client.Root{TreeSize: response.GetRoot().GetTreeSize(), AuditRoot: convertHash(response.GetRoot().GetAuditRoot())}, nil
}
