package httpgateway

// A connection that was closed, or received data, while it was idle would give its next call an unknown outcome.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/dialer"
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
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &pollableSocket{Conn: connection, raw: raw}, nil
}

// skipTimeWait makes Close reset the connection. A port in TIME_WAIT is unusable for 60 s,
// so 470 connections a second to one address would exhaust Linux's default range.
func (s *pollableSocket) skipTimeWait() {
	if connection, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = connection.SetLinger(0) // After an error, Close is an ordinary one.
	}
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

var errConnectionNotIdle = errors.New("the idle connection was closed or has received data")

// connectionReuse is the state of writeIfIdle.
type connectionReuse struct {
	// call is nil once it has been written or refused, with the result err.
	call *executor.Call
	err  error
	// runStep is worker.runReuseStep, which is allocated once.
	runStep func(descriptor uintptr) bool
}

// writeIfIdle writes the request to a used connection, and waits until that is readable. Both happen within one read of the
// runtime's poller, so the check for idleness is also the read that precedes the wait. That saves one of four system calls.
func (w *worker) writeIfIdle(call *executor.Call) error {
	if w.reuse.runStep == nil {
		w.reuse.runStep = w.runReuseStep
	}
	w.reuse.call, w.reuse.err = call, errConnectionNotIdle
	if err := w.socket.raw.Read(w.reuse.runStep); err != nil && w.reuse.err == nil {
		return fmt.Errorf("read response: %w", err)
	}
	return w.reuse.err
}

// runReuseStep returns false to wait for the response.
func (w *worker) runReuseStep(uintptr) (isDone bool) {
	call := w.reuse.call
	if call == nil {
		return true
	}
	if w.reuse.call = nil; w.isConnectionIdle() {
		w.reuse.err = w.writeRequest(call)
	}
	return w.reuse.err != nil
}
