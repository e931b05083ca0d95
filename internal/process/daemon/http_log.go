package daemon

import (
	"log"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"time"
)

// connectionWarningInterval limits the warnings about failed connections, which any host can cause at any rate.
const connectionWarningInterval = time.Minute

var (
	// connectionErrorPattern matches what net/http logs about one client's connection.
	connectionErrorPattern = regexp.MustCompile(`^(http: TLS handshake error|http2: (server|received GOAWAY)|timeout waiting for)`)
	// closedConnectionPattern matches the error of a TCP health check, which closes or resets without a handshake.
	closedConnectionPattern = regexp.MustCompile(`: (EOF|connection reset by peer)$`)
)

// httpLogWriter logs the lines of http.Server.ErrorLog. It is safe for concurrent use.
type httpLogWriter struct {
	logger *slog.Logger

	mutex           sync.Mutex
	nextWarningTime time.Time
	// omittedCount counts the connection errors since the last warning.
	omittedCount int
}

func newHTTPErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&httpLogWriter{logger: logger}, "", 0)
}

func (w *httpLogWriter) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !connectionErrorPattern.MatchString(message):
		w.logger.Warn(message)
	case closedConnectionPattern.MatchString(message):
		w.logger.Debug(message)
	case time.Now().Before(w.nextWarningTime):
		w.omittedCount++
		w.logger.Debug(message)
	default:
		w.logger.Warn(message, "omitted_count", w.omittedCount)
		w.nextWarningTime, w.omittedCount = time.Now().Add(connectionWarningInterval), 0
	}
	return len(line), nil
}
