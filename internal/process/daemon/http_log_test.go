package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedHandshakesDoNotFloodTheLog(t *testing.T) {
	const connectionCount = 20
	for name, testCase := range map[string]struct {
		useConnection     func(*net.TCPConn)
		expectedLineCount int
	}{
		"close":      {func(*net.TCPConn) {}, 0},
		"reset":      {func(connection *net.TCPConn) { _ = connection.SetLinger(0) }, 0},
		"plain HTTP": {func(connection *net.TCPConn) { _, _ = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n") }, 1},
	} {
		var output bytes.Buffer
		var connections sync.WaitGroup
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.Config.ErrorLog = newHTTPErrorLog(slog.New(slog.NewTextHandler(&output, nil)))
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				connections.Done()
			}
		}
		connections.Add(connectionCount)
		server.StartTLS()
		for range connectionCount {
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			testCase.useConnection(connection.(*net.TCPConn))
			require.NoError(t, connection.Close())
		}
		connections.Wait()
		server.Close()
		require.Equal(t, testCase.expectedLineCount, strings.Count(output.String(), "\n"), "%s: %s", name, &output)
		server.Config.ErrorLog.Print("http: panic serving")
		require.Contains(t, output.String(), "panic serving", name)
	}
}
