package server

// The limits of one stream do not bound the sum over a node's streams, so each also charges what it holds to the node.

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"
)

const (
	// Past maxStreamBytes, a stream with a charge refuses requests and drops results.
	// Past maxReceivingStreamBytes, it ends instead of receiving a batch.
	maxStreamBytes          = 512 << 20
	maxReceivingStreamBytes = maxStreamBytes * 5 / 4
	// A charge is rounded down to streamChargeUnit, so a stream that holds little is never refused for the others.
	streamChargeUnit = 64 << 10
	// decodedRequestBytes estimates a request's memory beyond its encoded size.
	decodedRequestBytes = 256
)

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
	if s.batchBytes += byteCount; s.updateCharge() > maxReceivingStreamBytes {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the streams of node %v hold more than %d bytes", s.server.nodeID, maxReceivingStreamBytes))
	}
	return nil
}

func (s *stream) releaseBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchBytes = 0
	s.updateCharge()
}

// updateCharge requires mutex. It returns the sum of the node's charges, or 0 if this stream has none.
func (s *stream) updateCharge() int64 {
	charge := s.batchBytes + s.requestBytes + s.requestCount*decodedRequestBytes + s.queuedBytes + s.sendingBytes
	if charge -= charge % streamChargeUnit; s.isClosed {
		charge = 0
	}
	if charge != s.chargedBytes {
		s.server.streamBytes.Add(int64(charge - s.chargedBytes))
	}
	if s.chargedBytes = charge; charge == 0 {
		return 0
	}
	return s.server.streamBytes.Load()
}
