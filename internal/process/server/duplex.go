package server

// A stream over HTTP/2 passes each batch through three more goroutines than one over a full-duplex
// HTTP/1.1 request. This file lets Connect's handler serve the latter (journal/client-protocol.md).

import (
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// streamLingerTimeout bounds the wait for the client to close an ended stream. Closing
	// with unread requests resets the connection, which can discard the last responses.
	streamLingerTimeout = 250 * time.Millisecond
	// writeDeadlineSlack lets one deadline serve all the writes of that period.
	writeDeadlineSlack = time.Second
)

// allowHTTP1Streams makes next, a Connect handler, accept a bidirectional stream over HTTP/1.1.
func allowHTTP1Streams(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		writer := &duplexWriter{ResponseWriter: w, controller: controller}
		if r.ProtoMajor != 1 || !r.Close || controller.EnableFullDuplex() != nil {
			next.ServeHTTP(writer, r)
			return
		}
		// Connect tests the version only to learn whether the connection is full duplex.
		duplex, body := *r, &duplexBody{source: r.Body}
		duplex.ProtoMajor, duplex.Body = 2, body
		next.ServeHTTP(writer, &duplex)
		_ = controller.SetReadDeadline(time.Now().Add(streamLingerTimeout))
		body.discardRest()
	})
}

// duplexBody keeps a stream's receiver from reading after the handler has returned, which HTTP/1.1 forbids.
type duplexBody struct {
	mutex  sync.Mutex
	source io.Reader
}

func (b *duplexBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.source.Read(buffer)
}

// Close does nothing: closing the source would wait for a Read, which only a deadline ends.
func (b *duplexBody) Close() error { return nil }

// discardRest requires a read deadline.
func (b *duplexBody) discardRest() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, _ = io.Copy(io.Discard, b.source)
	b.source = http.NoBody
}

// duplexWriter fails a write that its client does not read.
type duplexWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	deadline   time.Time
}

func (w *duplexWriter) Write(data []byte) (int, error) {
	if now := time.Now(); w.deadline.Sub(now) < writeTimeout {
		w.deadline = now.Add(writeTimeout + writeDeadlineSlack)
		_ = w.controller.SetWriteDeadline(w.deadline)
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w *duplexWriter) Flush() { _ = w.controller.Flush() }
