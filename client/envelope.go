package client

// Connect writes a message's prefix and its payload separately, and HTTP/2 sends
// each read of a request's body as a packet. This file joins the two reads.

import (
	"encoding/binary"
	"io"
	"net/http"
)

// envelopePrefixBytes holds the flags and the big-endian length of a message.
const envelopePrefixBytes = 5

type envelopeTransport struct{ http.RoundTripper }

func (t envelopeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	joined := *request
	joined.Body = &envelopeReader{ReadCloser: request.Body}
	return t.RoundTripper.RoundTrip(&joined)
}

// envelopeReader returns each prefix together with the first bytes of its payload.
type envelopeReader struct {
	io.ReadCloser
	remainingPayloadBytes int
}

func (r *envelopeReader) Read(buffer []byte) (byteCount int, err error) {
	if r.remainingPayloadBytes == 0 {
		if byteCount, err = io.ReadAtLeast(r.ReadCloser, buffer[:min(len(buffer), envelopePrefixBytes)], envelopePrefixBytes); err != nil {
			return byteCount, err
		}
		r.remainingPayloadBytes = int(binary.BigEndian.Uint32(buffer[1:]))
	}
	payload := buffer[byteCount:min(len(buffer), byteCount+r.remainingPayloadBytes)]
	if len(payload) == 0 {
		return byteCount, nil
	}
	payloadBytes, err := r.ReadCloser.Read(payload)
	r.remainingPayloadBytes -= payloadBytes
	return byteCount + payloadBytes, err
}
