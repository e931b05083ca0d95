package server

import (
	"net/http"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// A response above requestOverheadBytes is refused once its caller holds maxReservedResponseBytes,
	// so that operators who do not read leave the rest of maxReservedBytes to others.
	maxReservedResponseBytes = maxReservedBytes / 2
	// A client has writeTimeout for each responseChunkBytes, and for each batch of a stream.
	writeTimeout       = time.Minute
	responseChunkBytes = 64 << 10
	// The size of a result's JSON is known only once it exists, so few results above maxSmallResultBytes are converted at once.
	maxConversionCount  = 4
	maxSmallResultBytes = 1 << 10
)

// reserveResponse charges an encoded document to its request, if that has passed through limitMemory.
func reserveResponse(r *http.Request, document []byte) *problem {
	body, isLimited := r.Body.(*reservedBody)
	if !isLimited || len(document) <= requestOverheadBytes {
		return nil
	}
	byteCount := int64(cap(document))
	if body.account.GetUsedCount()+byteCount <= maxReservedResponseBytes && body.reserveBytes(byteCount, maxReservedBytes) == nil {
		return nil
	}
	code := wire.Code_CODE_OVERLOADED
	if body.mayChangeState {
		code = wire.Code_CODE_OUTCOME_UNKNOWN
	}
	return newProblem(code, "node %v has too many unfinished requests and unread responses", body.server.nodeID)
}

// reserveResult charges a result that waits for its conversion, until release.
func reserveResult(r *http.Request, result []byte) (release func(), failure *problem) {
	body := r.Body.(*reservedBody)
	initialCharge := body.byteCount
	return func() { body.releaseBytes(body.byteCount - initialCharge) }, reserveResponse(r, slices.Clip(result))
}

// writeBody gives up on a client that is gone or has stopped reading.
func writeBody(w http.ResponseWriter, body []byte) {
	timed := duplexWriter{ResponseWriter: w, controller: http.NewResponseController(w)}
	for chunk := range slices.Chunk(body, responseChunkBytes) {
		if _, err := timed.Write(chunk); err != nil {
			return
		}
	}
}
