package client

// A stream to a node's own URL is Connect's protocol in one full-duplex HTTP/1.1 request. Its sender and
// receiver use the socket themselves, while HTTP/2 passes each batch through further goroutines.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
)

const (
	// envelopeEndFlag marks the last message of a response, which holds JSON.
	envelopeEndFlag = 2
	readBufferBytes = 32 << 10
)

// errDuplexRefused is any status but 200.
var errDuplexRefused = errors.New("the node refused a stream over HTTP/1.1")

// duplexStream implements batchStream. Its connection is closed when the context of its dial ends.
type duplexStream struct {
	connection net.Conn
	body       io.Reader
	// The sender owns sendBuffer, and the receiver receiveBuffer.
	sendBuffer, receiveBuffer []byte
}

func (n *node) openDuplexStream(ctx context.Context) (batchStream, error) {
	if standby := n.standby.Swap(nil); standby != nil {
		context.AfterFunc(ctx, standby.cancel)
		// The node may have closed the connection.
		if stream, err := n.requestDuplexStream(ctx, standby); err == nil {
			return stream, nil
		}
		standby.cancel()
	}
	connection, err := n.openConnection(ctx)
	if err != nil {
		return nil, err
	}
	return n.requestDuplexStream(ctx, connection)
}

// openConnection returns a connection for HTTP/1.1 that is closed when ctx ends.
func (n *node) openConnection(ctx context.Context) (net.Conn, error) {
	parsed, err := url.Parse(n.url)
	if err != nil {
		return nil, err
	}
	connection, err := n.dial(ctx, net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)))
	if err != nil || parsed.Scheme != "https" {
		return connection, err
	}
	config := n.client.tlsConfig.Clone()
	config.ServerName, config.NextProtos = parsed.Hostname(), []string{"http/1.1"}
	secured := tls.Client(connection, config)
	return secured, secured.HandshakeContext(ctx)
}

func (n *node) requestDuplexStream(ctx context.Context, connection net.Conn) (batchStream, error) {
	streamURL := n.url + wireconnect.QuorateServiceStreamProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, streamURL, nil)
	if err != nil {
		return nil, err
	}
	// Without "Connection: close", a node would wait for the end of the body before it refused the request.
	request.Header = http.Header{
		"Host": {request.Host}, "Connection": {"close"}, "Transfer-Encoding": {"chunked"},
		"Content-Type": {"application/connect+" + protocol.Codec{}.Name()},
	}
	n.client.authorize(request.Header)
	head := bufio.NewWriter(connection)
	fmt.Fprintf(head, "POST %s HTTP/1.1\r\n", request.URL.RequestURI())
	_ = request.Header.Write(head) // Flush reports a failure.
	fmt.Fprint(head, "\r\n")
	if err := head.Flush(); err != nil {
		return nil, err
	}
	//nolint:bodyclose // Closing the connection ends the body.
	response, err := http.ReadResponse(bufio.NewReaderSize(connection, readBufferBytes), request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		_ = connection.Close()
		return nil, errDuplexRefused
	}
	return &duplexStream{connection: connection, body: response.Body}, nil
}

// Send writes batch as one chunk, with one system call.
func (s *duplexStream) Send(batch *wire.RequestBatch) error {
	size := batch.SizeVT()
	chunk := fmt.Appendf(s.sendBuffer[:0], "%x\r\n", envelopePrefixBytes+size)
	chunk = binary.BigEndian.AppendUint32(append(chunk, 0), uint32(size))
	chunk = slices.Grow(chunk, size+len("\r\n"))[:len(chunk)+size]
	if _, err := batch.MarshalToSizedBufferVT(chunk[len(chunk)-size:]); err != nil {
		return err
	}
	chunk = append(chunk, "\r\n"...)
	s.sendBuffer = chunk
	if _, err := s.connection.Write(s.sendBuffer); err != nil {
		return io.EOF // As with Connect, Receive reports the reason.
	}
	return nil
}

func (s *duplexStream) Receive() (*wire.ResponseBatch, error) {
	prefix, err := s.readBytes(envelopePrefixBytes)
	if err != nil {
		return nil, err
	}
	flags, size := prefix[0], binary.BigEndian.Uint32(prefix[1:])
	if size > maxResponseBytes || flags&^envelopeEndFlag != 0 {
		return nil, fmt.Errorf("message has flags %#x and %d bytes, expected at most %d", flags, size, maxResponseBytes)
	}
	payload, err := s.readBytes(int(size))
	if err != nil {
		return nil, err
	}
	if flags == envelopeEndFlag {
		return nil, parseStreamEnd(payload)
	}
	batch := &wire.ResponseBatch{}
	return batch, protocol.Codec{}.Unmarshal(payload, batch)
}

// readBytes returns memory that its next call reuses.
func (s *duplexStream) readBytes(byteCount int) ([]byte, error) {
	buffer := slices.Grow(s.receiveBuffer[:0], byteCount)[:byteCount]
	if byteCount <= 2*protocol.TargetBatchBytes {
		s.receiveBuffer = buffer
	}
	_, err := io.ReadFull(s.body, buffer)
	return buffer, err
}

func parseStreamEnd(payload []byte) error {
	var end struct {
		Error *struct {
			Code    connect.Code
			Message string
		}
	}
	if err := json.Unmarshal(payload, &end); err != nil {
		return fmt.Errorf("decode the end of the stream: %w", err)
	} else if end.Error == nil {
		return io.EOF
	}
	return connect.NewWireError(end.Error.Code, errors.New(end.Error.Message))
}

func (s *duplexStream) CloseResponse() error { return s.connection.Close() }
func (s *duplexStream) CloseRequest() error  { return nil }
