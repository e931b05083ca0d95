package server

import (
	"net/http"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// postActivation deploys again a version that the catalog has.
func (s *Server) postActivation(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	var codeHash client.Hash
	deploy := &wire.DeployRequest{OperationId: input.getIdempotencyKey(), CodeHash: codeHash[:]}
	if codeHash.UnmarshalText([]byte(r.PathValue("code_hash"))) != nil {
		input.fail("code hash must have %d hexadecimal digits", 2*len(codeHash))
	}
	if input.failure != nil {
		return nil, input.failure
	}
	if failure := confirmCatalog(r.Context(), s.backend); failure != nil {
		return nil, failure
	}
	modules := s.backend.GetCatalog()
	if modules == nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "the module catalog is not loaded yet")
	}
	if version := modules.GetVersion(codeHash[:]); version == nil || version.Manifest.Module != r.PathValue("module") {
		return nil, newProblem(wire.Code_CODE_NOT_FOUND, "module %.64q has no version with code hash %s", r.PathValue("module"), codeHash)
	}
	if failure := s.authorizer.authorizeManifest(r.Context(), modules.GetVersion(codeHash[:]).Manifest); failure != nil {
		return nil, failure
	}
	return s.runDeployment(r, deploy)
}
