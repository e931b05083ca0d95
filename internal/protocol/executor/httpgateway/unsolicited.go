package httpgateway

// HTTP/1.1 pairs a response with its request only by order. One surplus response would therefore be read as the
// answer to the next call, and shift every later answer on its connection (RFC 9112, section 9.2).

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

// pollableSocket is a TCP connection that can be read without blocking. An expired
// deadline would not do, because a read then fails without a system call.
type pollableSocket struct {
	net.Conn
	raw syscall.RawConn
	// While isPolling, Read returns os.ErrDeadlineExceeded instead of blocking. A TLS connection survives that error.
	isPolling bool
}

func dialSocket(ctx context.Context, address string) (*pollableSocket, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &pollableSocket{Conn: connection, raw: raw}, nil
}

func (s *pollableSocket) Read(buffer []byte) (int, error) {
	if s.isPolling {
		return s.readAvailable(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *pollableSocket) readAvailable(buffer []byte) (byteCount int, readErr error) {
	err := s.raw.Control(func(descriptor uintptr) { byteCount, readErr = syscall.Read(int(descriptor), buffer) })
	switch {
	case errors.Is(readErr, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	case err != nil || readErr != nil:
		return 0, errors.Join(err, readErr)
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

// isConnectionIdle reports whether the connection is open, and has received no data since its last response.
func (w *worker) isConnectionIdle() bool {
	w.socket.isPolling, w.limitedReader.N = true, 1
	_, err := w.reader.Peek(1)
	w.socket.isPolling = false
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// mayPrecedeAnotherResponse reports whether the real answer to the call for key may still follow reply: if a front
// end has given up on the call, or if reply names another key. It could arrive after the next request was written.
func mayPrecedeAnotherResponse(reply *executor.Reply, key string) bool {
	return reply.Status >= http.StatusInternalServerError || reply.Status == http.StatusRequestTimeout ||
		key != "" && !bytes.Contains(reply.Body, []byte(key)) && executor.HasOtherKey(reply.Body, key)
}
