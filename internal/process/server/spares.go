package server

import (
	"encoding/json"
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/config"
)

// SparesPath and SpareProposalPath exist only with Config.AllowsSpares. Both carry a wire.SpareList as JSON.
const (
	SparesPath        = "/v1/spares"
	SpareProposalPath = "/v1/spares/proposal/"
)

// maxSpareListBytes holds config.MaxTotalPartitionCount memberships of config.MaxReplicaCount nodes.
const maxSpareListBytes = 4 << 20

type spareRoutes struct{ *Server }

func (s spareRoutes) listRoutes() []route {
	return []route{
		{"GET " + SpareProposalPath + "{partition_count}", access.RoleAdmin, s.getProposal},
		{"POST " + SparesPath, access.RoleAdmin, s.postSpares},
	}
}

func (s spareRoutes) getProposal(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	partitionCount := uint32(input.getNumber("partition_count", 1, config.MaxTotalPartitionCount))
	if input.failure != nil {
		return nil, input.failure
	}
	response, failure := s.administer(r.Context(), &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_ProposeSpares{ProposeSpares: partitionCount}})
	return response.GetProposedSpares(), failure
}

func (s spareRoutes) postSpares(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxSpareListBytes)
	if failure != nil {
		return nil, failure
	}
	list := &wire.SpareList{}
	if err := json.Unmarshal(body, list); err != nil {
		return nil, newInvalidRequest("body is not a list of spares: %v", err)
	}
	_, failure = s.administer(r.Context(), &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_AddSpares{AddSpares: list}})
	return struct{}{}, failure
}
