package server

import (
	"net/http"

	"github.com/nivara-health/quorate/internal/wire"
)

// maxSendTargetBytes exceeds the length of any module's and handler's names.
const maxSendTargetBytes = 256

func (s *Server) postSendDiscard(w http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	operation := &wire.EffectOperation{
		OperationId: input.getIdempotencyKey(), Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS,
		Key: r.PathValue("target_module") + "/" + r.PathValue("handler"),
	}
	if len(operation.Key) > maxSendTargetBytes {
		return nil, newInvalidRequest("module and handler have %d bytes, limit is %d", len(operation.Key), maxSendTargetBytes)
	}
	response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
	if failure != nil {
		return nil, failure
	}
	return formatResponse(w, response, []byte("{}")), nil
}
