package server

import (
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/openapi"
)

func (s *Server) getOpenAPI(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	if failure := confirmCatalog(r.Context(), s.backend); failure != nil {
		return nil, failure
	}
	manifest, codeHash, refusal := s.backend.GetCatalog().GetActiveVersion(r.PathValue("module"))
	if refusal != nil {
		return nil, newProblem(refusal.Code, "%s", refusal.Message)
	}
	document, err := openapi.BuildDocument(manifest, codeHash)
	if err != nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return document, nil
}
