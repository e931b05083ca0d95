package clienttest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

var statusByCode = map[string]int{
	"invalid_request": 400, "unauthenticated": 401, "forbidden": 403, "session_lost": 409, "too_old": 410, "id_conflict": 422,
	"clock_skew": 425, "overloaded": 429, "unavailable": 503, "outcome_unknown": 504,
}

// node gives the replies of its Case in both protocols.
type node struct {
	*Case
	index int
}

func (n *node) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewQuorateServiceHandler(n, connect.WithCodec(protocol.Codec{})))
	mux.HandleFunc("POST /v1/", n.serveAttempt)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Duration(n.transcript.ClockDelayMillis) * time.Millisecond)
		w.Header().Set("Quorate-Time", strconv.FormatInt(n.getTime().UnixMilli(), 10))
	})
	return mux
}

func (n *node) getTime() time.Time {
	if offsets := n.transcript.ClockOffsetsHours; offsets != nil {
		return time.Now().Add(time.Duration(offsets[n.index]) * time.Hour)
	}
	return time.Now()
}

func (n *node) playAttempt(current arrival) Attempt {
	current.nodeIndex = n.index
	script := n.awaitReply(current)
	if script.ReplacesCertificates {
		n.replaceCertificates()
	}
	return script
}

func (n *node) serveAttempt(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	current := arrival{isRenewable: request.Header.Get("Quorate-Renewable-ID") == "true", isBackground: bytes.Contains(body, []byte(backgroundGroup))}
	current.isBatch = request.Header.Get(protocol.HeaderPriority) == "batch"
	_ = current.id.UnmarshalText([]byte(request.Header.Get(protocol.HeaderIdempotencyKey))) // A query has none.
	script := n.playAttempt(current)
	document := map[string]any{"session_token": "AQ", "result": struct{}{}}
	receipt := map[string]any{"command_id": current.id, "partition": 1, "epoch": "1", "log_index": 1, "leaf_index": 0, "tree_size": 1, "audit_root": "00", "code_hash": "00"}
	if !current.id.IsZero() {
		document["receipt"] = receipt
	}
	switch script.Reply {
	case "success":
	case "rejection":
		delete(document, "result")
		document["rejection"] = map[string]string{"code": "scripted", "message": "scripted"}
	case "foreign_receipt":
		receipt["command_id"] = "00000000-0001-7000-8000-000000000000"
	case "silence":
		<-request.Context().Done()
		return
	case "proxy_error":
		http.Error(w, "<html>", http.StatusServiceUnavailable)
		return
	case "truncation":
		w.Header().Set("Content-Length", "99")
		fmt.Fprint(w, "{")
		return
	case "disconnect":
		panic(http.ErrAbortHandler)
	default:
		isDirect := !script.IsIndirect && request.Header.Get(protocol.HeaderNodeURL) == n.URLs[n.index]
		w.Header().Set(protocol.HeaderDirect, strconv.FormatBool(isDirect))
		w.Header().Set("Quorate-Excess-Load", strconv.FormatBool(script.IsExcessLoad))
		w.Header().Set("Retry-After", strconv.Itoa(script.RetryAfterSeconds))
		if w.Header().Set("Quorate-Partition", "1"); current.isBackground {
			w.Header().Set("Quorate-Partition", "0")
		}
		w.WriteHeader(statusByCode[script.Reply])
		document = map[string]any{"status": statusByCode[script.Reply], "code": script.Reply, "detail": "scripted"}
	}
	_ = json.NewEncoder(w).Encode(document)
}

// Describe implements wireconnect.QuorateServiceHandler. It names no node, so the client uses the URLs of the Case.
func (n *node) Describe(context.Context, *connect.Request[wire.DescribeRequest]) (*connect.Response[wire.ClusterDescription], error) {
	return connect.NewResponse(&wire.ClusterDescription{
		Catalog: schematest.NewCatalog(schematest.NewManifest()), ServerUnixNanos: n.getTime().UnixNano(),
		PartitionCount: 2, PlacementGroups: map[string]uint32{backgroundGroup: 0, "r01": 1},
	}), nil
}

// Stream implements wireconnect.QuorateServiceHandler.
func (n *node) Stream(ctx context.Context, stream *connect.BidiStream[wire.RequestBatch, wire.ResponseBatch]) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	responses := make(chan *wire.Response)
	go func() {
		for batch, err := stream.Receive(); err == nil; batch, err = stream.Receive() {
			for _, request := range batch.Requests {
				go n.answerRequest(ctx, request, responses, abort)
			}
		}
	}()
	for batch := (&wire.ResponseBatch{}); ; {
		if batch.ServerUnixNanos = n.getTime().UnixNano(); stream.Send(batch) != nil {
			return ctx.Err()
		}
		batch = &wire.ResponseBatch{}
		select {
		case response := <-responses:
			batch.Responses = append(batch.Responses, response)
		case <-time.After(protocol.HeartbeatInterval):
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), http.ErrAbortHandler) {
				panic(http.ErrAbortHandler)
			}
			return context.Cause(ctx)
		}
	}
}

func (n *node) answerRequest(ctx context.Context, request *wire.Request, responses chan<- *wire.Response, abort context.CancelCauseFunc) {
	current := arrival{isRenewable: request.HasRenewableId, isBackground: strings.Contains(request.GetCommand().GetHome(), backgroundGroup)}
	current.isBatch = request.BatchPriority
	copy(current.id[:], request.GetCommand().GetId())
	script := n.playAttempt(current)
	response := &wire.Response{Tag: request.Tag, Receipt: &wire.Receipt{CommandId: current.id[:]}}
	switch script.Reply {
	case "success":
	case "rejection":
		response.Rejection = &wire.Rejection{Code: "scripted"}
	case "foreign_receipt":
		response.Tag = 0
	case "silence":
		return
	case "proxy_error":
		abort(connect.NewError(connect.CodeUnavailable, errors.New("proxy error")))
		return
	case "disconnect", "truncation":
		abort(http.ErrAbortHandler)
		return
	default:
		response = &wire.Response{
			Tag: request.Tag, Code: wire.Code(wire.Code_value["CODE_"+strings.ToUpper(script.Reply)]), Message: "scripted",
			AtCapacity: script.IsExcessLoad, RetryDelayMillis: uint32(script.RetryAfterSeconds) * 1000,
		}
	}
	select {
	case responses <- response:
	case <-ctx.Done():
	}
}
