package server

import (
	"net/http"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
)

// Exporter is a Backend whose replicas can be backed up.
type Exporter interface {
	Export(request *backuppb.ExportRequest, respond func(*backuppb.ExportResponse))
}

// protobufDocument is an encoded message that an endpoint returns instead of JSON.
type protobufDocument []byte

func (s *Server) postExportStep(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, export.MaxRequestBytes)
	if failure != nil {
		return nil, failure
	}
	request := &backuppb.ExportRequest{}
	if err := request.UnmarshalVT(body); err != nil || export.GetPath(request.Step) != r.URL.Path {
		return nil, newInvalidRequest("body is not an ExportRequest with a step of this path")
	}
	exporter, canExport := s.backend.(Exporter)
	if !canExport {
		return nil, newProblem(wire.Code_CODE_NOT_FOUND, "node %v has no exports", s.nodeID)
	}
	responses := make(chan *backuppb.ExportResponse, 1)
	exporter.Export(request, func(response *backuppb.ExportResponse) { responses <- response })
	select {
	case response := <-responses:
		return protobufDocument(wire.Marshal(response)), nil
	case <-r.Context().Done():
	case <-s.lifetime.Done():
	}
	return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v is stopping", s.nodeID)
}
