package server

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	// catalogTimeout bounds the wait for a catalog that lags behind a deployment.
	catalogTimeout      = 2 * time.Second
	catalogPollInterval = 50 * time.Millisecond
)

func (s *Server) postCommand(w http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	id, request := input.getIdempotencyKey(), input.newRequest()
	request.HasRenewableId = input.getHeader(protocol.HeaderRenewableID) == "true"
	return s.runHandler(w, &input, request, func(modules *catalog.Catalog, body []byte) error {
		command, err := modules.BuildCommand(id, r.PathValue("module"), r.PathValue("handler"), body)
		request.Operation = &wire.Request_Command{Command: command}
		if refusal, found := errors.AsType[*catalog.Error](err); found && !request.HasRenewableId {
			return modules.ConvertRetryRefusal(refusal, s.backend.Describe().ClusterId, client.CommandID(id).GetTime())
		}
		return err
	})
}

func (s *Server) postQuery(w http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	isSession, request := input.getChoice("consistency", "strong", "session"), input.newRequest()
	return s.runHandler(w, &input, request, func(modules *catalog.Catalog, body []byte) error {
		query, err := modules.BuildQuery(r.PathValue("module"), r.PathValue("handler"), body)
		if err == nil {
			query.SessionConsistency = isSession
			request.Operation = &wire.Request_Query{Query: query}
		}
		return err
	})
}

// runHandler serves a command or query; build sets the operation of request.
func (s *Server) runHandler(w http.ResponseWriter, input *parameters, request *wire.Request, build func(*catalog.Catalog, []byte) error) (any, *problem) {
	ctx := input.request.Context()
	body, failure := readBody(w, input.request, schema.MaxPayloadBytes)
	if failure != nil {
		return nil, failure
	}
	if input.failure != nil {
		return nil, input.failure
	}
	modules := s.backend.GetCatalog()
	err := build(modules, body)
	if err != nil {
		// A deployment that this node has not heard of may have made the request valid.
		if refreshed := refreshCatalog(ctx, s.backend); refreshed != modules {
			err = build(refreshed, body)
		}
	}
	if err != nil {
		if failure := confirmCatalog(ctx, s.backend); failure != nil {
			return nil, newProblem(failure.code, "%s; it refuses the request: %v", failure.detail, err)
		}
		if confirmed := s.backend.GetCatalog(); confirmed != modules {
			err = build(confirmed, body)
		}
	}
	if refusal, ok := errors.AsType[*catalog.Error](err); ok {
		return nil, newProblem(refusal.Code, "%s", refusal.Message)
	}
	response, failure := s.execute(ctx, request, requestTimeout)
	if failure != nil {
		w.Header().Set(protocol.HeaderPartition, strconv.Itoa(int(request.Group)))
		return nil, failure
	}
	if query := request.GetQuery(); query != nil {
		if failure := s.recordQuery(input.request, query, response); failure != nil {
			return nil, failure
		}
	}
	var result []byte
	if response.Rejection == nil {
		releaseResult, failure := reserveResult(input.request, response.Result)
		if failure != nil {
			return nil, failure
		}
		defer releaseResult()
		result, err = s.decodeResult(ctx, input.request.PathValue("handler"), response)
		if errors.Is(err, catalog.ErrUnrepresentableResult) {
			return formatAnswer(w, response, "result_error", mustMarshal(err.Error())), nil
		} else if err != nil {
			// The command is committed, so no "not executed" code may be used.
			return nil, newUnknownOutcome(request, "the result cannot be decoded: "+err.Error())
		}
	}
	return formatResponse(w, response, result), nil
}

func refreshCatalog(ctx context.Context, backend Backend) *catalog.Catalog {
	refreshed := make(chan struct{})
	backend.RefreshCatalog(func() { close(refreshed) })
	select {
	case <-refreshed:
	case <-ctx.Done():
	case <-time.After(catalogTimeout):
	}
	return backend.GetCatalog()
}

func (s *Server) decodeResult(ctx context.Context, handler string, response *wire.Response) ([]byte, error) {
	codeHash := response.CodeHash
	if response.Receipt != nil {
		codeHash = response.Receipt.CodeHash
	}
	if s.backend.GetCatalog().GetVersion(codeHash) == nil {
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		defer cancel()
		for refreshCatalog(ctx, s.backend).GetVersion(codeHash) == nil && ctx.Err() == nil {
			time.Sleep(catalogPollInterval)
		}
	}
	if len(response.Result) > maxSmallResultBytes {
		s.conversions <- struct{}{}
		defer func() { <-s.conversions }()
	}
	return s.backend.GetCatalog().DecodeResult(codeHash, handler, response.Result)
}

func formatResponse(w http.ResponseWriter, response *wire.Response, result []byte) []byte {
	return formatAnswer(w, response, "result", result)
}

// formatAnswer joins the document by hand, since a JSON encoder would scan result again.
func formatAnswer(w http.ResponseWriter, response *wire.Response, resultName string, result []byte) []byte {
	if response.Replayed {
		w.Header().Set(protocol.HeaderReplayed, "true")
	}
	document := make([]byte, 0, 512+len(result)+2*len(response.SessionToken))
	if rejection := response.Rejection; rejection != nil {
		document = append(document, `{"rejection":`...)
		document = append(document, mustMarshal(client.Rejection{Code: rejection.Code, Message: rejection.Message})...)
	} else {
		document = append(append(append(append(document, `{"`...), resultName...), `":`...), result...)
	}
	document = append(document, `,"session_token":"`...)
	document = append(base64.RawURLEncoding.AppendEncode(document, response.SessionToken), '"')
	if response.Receipt != nil {
		w.Header().Set(protocol.HeaderHomeSequence, strconv.FormatUint(cmp.Or(response.HomeSequence, response.Receipt.LeafIndex), 10))
		document = append(append(document, `,"receipt":`...), mustMarshal(convertReceipt(response.Receipt))...)
	}
	return append(document, '}')
}

func convertReceipt(source *wire.Receipt) *client.Receipt {
	receipt := &client.Receipt{
		Partition: int(source.Partition), Epoch: source.Epoch, LogIndex: source.LogIndex, LeafIndex: source.LeafIndex,
		TreeSize: source.TreeSize, AuditRoot: convertHash(source.AuditRoot), CodeHash: convertHash(source.CodeHash),
	}
	copy(receipt.CommandID[:], source.CommandId)
	return receipt
}

func convertHash(source []byte) (hash client.Hash) {
	copy(hash[:], source)
	return hash
}
