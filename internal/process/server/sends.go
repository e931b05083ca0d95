package server

import (
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// maxSendTargetBytes exceeds the length of any module's and handler's names.
	maxSendTargetBytes = 256
	maxSendCursorBytes = 512
)

func (s *Server) getFailedSends(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	cursor, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("cursor"))
	if err != nil || len(cursor) > maxSendCursorBytes {
		return nil, newInvalidRequest("parameter cursor is not the next_cursor of a page")
	}
	operation := &wire.Request_ListFailedSends{ListFailedSends: &wire.ListFailedSendsRequest{Cursor: cursor}}
	request := &wire.Request{Operation: operation}
	response, failure := s.executeOnPartition(&parameters{request: r}, request)
	if failure != nil {
		return nil, failure
	}
	list := response.GetFailedSends()
	return client.FailedSendPage{
		NextCursor: base64.RawURLEncoding.EncodeToString(list.GetNextCursor()),
		Sends: convertSlice(list.GetSends(), func(send *wire.FailedSend) client.FailedSend {
			return convertFailedSend(int(request.Group), send)
		}),
	}, nil
}

func convertFailedSend(partition int, source *wire.FailedSend) client.FailedSend {
	failure := source.Failure
	send := client.FailedSend{
		Partition: partition, SenderModule: source.SenderModule, Module: source.Module, Handler: source.Handler,
		Home: source.Home, Code: failure.GetCode(), Message: failure.GetMessage(), TryCount: failure.GetTryCount(),
		FirstFailedAt: convertTime(failure.GetFirstUnixNanos()), NextTryAt: convertTime(source.DueUnixNanos),
	}
	copy(send.CommandID[:], source.CommandId)
	return send
}

// postSendDiscard discards one send if the path has a command_id, and otherwise all that have failed for the handler.
func (s *Server) postSendDiscard(w http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	operation := &wire.EffectOperation{
		OperationId: input.getIdempotencyKey(), Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS,
		Key: r.PathValue("target_module") + "/" + r.PathValue("handler"),
	}
	if len(operation.Key) > maxSendTargetBytes {
		return nil, newInvalidRequest("module and handler have %d bytes, limit is %d", len(operation.Key), maxSendTargetBytes)
	}
	if strings.Count(operation.Key, "/") != 1 {
		return nil, newInvalidRequest("module or handler contains a slash")
	}
	if text := r.PathValue("command_id"); text != "" {
		var id client.CommandID
		if err := id.UnmarshalText([]byte(text)); err != nil {
			return nil, newInvalidRequest("command_id is not a UUID")
		}
		operation.Key += "/" + hex.EncodeToString(id[:])
	}
	request := &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
	response, failure := s.executeOnPartition(&input, request)
	if failure != nil {
		return nil, failure
	}
	return formatResponse(w, response, []byte("{}")), nil
}
