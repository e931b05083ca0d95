package server

import (
	"bytes"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

const (
	// confirmOutcomeRoute only reads. It is a POST to keep patient data out of the URL.
	confirmOutcomeRoute = "POST /v1/partitions/{partition}/proofs/{leaf_index}/confirm"
	// maxOutcomeBytes exceeds the JSON of the largest request and result.
	maxOutcomeBytes = 16 << 20
)

// outcomeDocument has a command's response and, optionally, its request.
type outcomeDocument struct {
	Request  jsontext.Value `json:"request"`
	Response struct {
		Result    jsontext.Value    `json:"result"`
		Rejection *client.Rejection `json:"rejection"`
	} `json:"response"`
}

// postOutcomeConfirmation compares a response's result or rejection with the digest in a leaf.
func (s *Server) postOutcomeConfirmation(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxOutcomeBytes)
	if failure != nil {
		return nil, failure
	}
	var document outcomeDocument
	if json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &document) != nil { // The error may quote patient data.
		return nil, newInvalidRequest("body is not JSON with the fields response and request, or repeats a key")
	}
	response := document.Response
	if (response.Result == nil) == (response.Rejection == nil) {
		return nil, newInvalidRequest("field response must have either result or rejection")
	}
	proof, failure := s.fetchProof(r)
	if failure != nil {
		return nil, failure
	}
	leaf, err := audit.ParseLeaf(proof.GetLeaf())
	manifest := &wire.Manifest{}
	if err == nil {
		err = manifest.UnmarshalVT(proof.GetCode().GetManifest())
	}
	if err != nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "the partition's proof is malformed: %v", err)
	}
	var rejection *wire.Rejection
	if response.Rejection != nil {
		rejection = &wire.Rejection{Code: response.Rejection.Code, Message: response.Rejection.Message}
	}
	content := audit.VerifiedLeaf{Leaf: leaf, Manifest: manifest}
	if err := content.ConfirmOutcome(document.Request, response.Result, rejection); err != nil {
		return map[string]any{"confirmed": false, "needs_request": errors.Is(err, audit.ErrAmbiguousResult), "detail": err.Error()}, nil
	}
	return map[string]any{"confirmed": true}, nil
}
