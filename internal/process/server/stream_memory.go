package server

// The limits of one stream do not bound the sum over a node's streams, so each also charges what it holds to the node.

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/process/fairshare"
)

const (
	// maxStreamBytes is the memory for a node's streams.
	maxStreamBytes = 512 << 20
	// A charge is rounded down to streamChargeUnit, so a stream that holds little is never refused for the others.
	streamChargeUnit = 64 << 10
	// decodedRequestBytes estimates a request's memory beyond its encoded size.
	decodedRequestBytes = 256
)

// getStreamMemoryLimit returns the size of the budget of which caller has a share. Past that share, a stream with a charge refuses
// requests and drops results. Refusals take memory too, so past its hard limit the stream ends instead of receiving a batch.
func getStreamMemoryLimit(caller fairshare.Caller) int64 {
	if caller.Class == fairshare.ClassOperator {
		return maxStreamBytes
	}
	return maxStreamBytes * 4 / 5 // Any stream without a charge may take one more result, which must not reach the operators' reserve.
}

// meteredBody passes the size of each read to chargeBytes, whose error ends the body.
type meteredBody struct {
	io.ReadCloser
	chargeBytes func(byteCount int) error
}

type meteredBodyKey struct{}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err == nil {
		err = b.chargeBytes(count)
	}
	return count, err
}

// meterBody requires that next sets chargeBytes before it reads.
func meterBody(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &meteredBody{ReadCloser: r.Body}
		metered := r.WithContext(context.WithValue(r.Context(), meteredBodyKey{}, body))
		metered.Body = body
		next.ServeHTTP(w, metered)
	})
}

// chargeBatch adds byteCount to the batch that is being received.
func (s *stream) chargeBatch(byteCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchBytes += byteCount
	if s.updateCharge(); s.chargedBytes != 0 && !s.account.IsWithinHardLimit(s.memoryLimit) {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the streams of node %v hold too much memory, in all or of this caller", s.server.nodeID))
	}
	return nil
}

func (s *stream) releaseBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchBytes = 0
	s.updateCharge()
}

// exceedsShare requires mutex. It updates the stream's charge, and is false if that is 0.
func (s *stream) exceedsShare() bool {
	s.updateCharge()
	return s.chargedBytes != 0 && !s.account.IsWithinShare(s.memoryLimit)
}

// updateCharge requires mutex.
func (s *stream) updateCharge() {
	charge := s.batchBytes + s.requestBytes + s.requestCount*decodedRequestBytes + s.queuedBytes + s.sendingBytes
	if charge -= charge % streamChargeUnit; s.isClosed {
		charge = 0
	}
	if charge != s.chargedBytes {
		s.account.AddUnits(int64(charge - s.chargedBytes))
		s.chargedBytes = charge
	}
}
