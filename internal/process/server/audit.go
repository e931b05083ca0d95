package server

import (
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/process/readlog"
)

// executeOnPartition sends request to the partition in the path, unless a parameter was invalid.
func (s *Server) executeOnPartition(input *parameters, request *wire.Request) (*wire.Response, *problem) {
	if request.Group = input.getPartition(s.backend); input.failure != nil {
		return nil, input.failure
	}
	return s.execute(input.request.Context(), request, requestTimeout)
}

// fetchProof returns the proof that the path and query name, if the token may see it.
func (s *Server) fetchProof(r *http.Request) (*wire.Proof, *problem) {
	input := parameters{request: r}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{
		LeafIndex: input.getNumber("leaf_index", 0, math.MaxInt64),
		TreeSize:  input.getNumber("tree_size", 1, math.MaxInt64),
	}}})
	if failure != nil {
		return nil, failure
	}
	if failure := s.authorizer.authorizeLeaf(r.Context(), response.GetProof().GetLeaf()); failure != nil {
		return nil, failure
	}
	proof := response.GetProof()
	if failure := s.authorizer.authorizeCodeHash(r.Context(), proof.GetCodeHash()); failure != nil {
		return nil, failure
	}
	read := &readlog.Read{RowCount: 1, Detail: fmt.Sprintf("partition %d, leaf %d", proof.GetPartition(), proof.GetLeafIndex())}
	if version := s.backend.GetCatalog().GetVersion(proof.GetCodeHash()); version != nil {
		read.Source.Module = version.Manifest.Module
	}
	return proof, s.recordRead(r, readlog.KindProof, read)
}

func (s *Server) getProof(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	proof, failure := s.fetchProof(r)
	if failure != nil {
		return nil, failure
	}
	document := client.Proof{
		Version:   client.ProofVersion,
		Partition: int(proof.GetPartition()), LeafIndex: proof.GetLeafIndex(), TreeSize: proof.GetTreeSize(), Leaf: proof.GetLeaf(),
		CodeHash: convertHash(proof.GetCodeHash()), AuditRoot: convertHash(proof.GetAuditRoot()),
		InclusionPath: convertSlice(proof.GetInclusionPath(), convertHash), ConsistencyPath: convertSlice(proof.GetConsistencyPath(), convertHash),
		Checkpoint: proof.GetCheckpoint(), MembershipChain: proof.GetMembershipChain(),
	}
	if code := proof.GetCode(); code != nil {
		document.Code = &client.CodeDescription{Preimage: code.Preimage, Manifest: code.Manifest}
	}
	for _, callee := range proof.GetCallees() {
		document.Callees = append(document.Callees, client.ProofCallee{
			Callee: client.Callee{Module: callee.Module, CodeHash: convertHash(callee.CodeHash)},
			Code:   client.CodeDescription{Preimage: callee.Code.GetPreimage(), Manifest: callee.Code.GetManifest()},
		})
	}
	return document, nil
}

func (s *Server) getReceipt(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	var id client.CommandID // That of a sent command is no UUIDv7.
	if id.UnmarshalText([]byte(r.PathValue("command_id"))) != nil {
		return nil, newInvalidRequest("parameter command_id must be a UUID")
	}
	home := r.URL.Query().Get("home")
	if entityType, entityID, _ := strings.Cut(home, ":"); entityType == "" || placement.ValidateEntityID(entityID) != nil {
		return nil, newInvalidRequest("parameter home must be an entity of the form type:id")
	}
	request := &wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: &wire.ReceiptRequest{CommandId: id[:], Home: home}}}
	response, failure := s.execute(r.Context(), request, requestTimeout)
	if failure != nil {
		return nil, failure
	}
	if failure := s.authorizer.authorizeCodeHash(r.Context(), response.Receipt.CodeHash); failure != nil {
		return nil, failure
	}
	receipt := convertReceipt(response.Receipt)
	receipt.IsHomeUnverified = response.IsHomeUnverified
	return receipt, s.recordRead(r, readlog.KindReceipt, &readlog.Read{RowCount: 1, Entities: []string{home}, Detail: "command " + id.String()})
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
