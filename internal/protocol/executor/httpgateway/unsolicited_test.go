package httpgateway_test

import (
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

const appliedBody, declinedBody = `{"status":"applied"}`, `{"status":"declined"}`

func writeResponse(connection net.Conn, status int, body string) error {
	_, err := fmt.Fprintf(connection, "HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
	return err
}

func writeServerAuthority(t testing.TB, server *httptest.Server) (path string) {
	path = filepath.Join(t.TempDir(), "authority.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(path, certificate, 0o600))
	return path
}

func startGateway(t testing.TB, server *httptest.Server, usesTLS bool) (gateway config.Gateway) {
	t.Cleanup(server.Close)
	if usesTLS {
		server.StartTLS()
		gateway.AuthorityFile = writeServerAuthority(t, server)
	} else {
		server.Start()
	}
	gateway.URL = server.URL
	return gateway
}

// answerFirstCall makes one call to a new server, which answers it with status and body and declines calls
// on other connections. It returns the server's end of the first call's connection.
func answerFirstCall(t *testing.T, usesTLS bool, status int, body string) (*httpgateway.Client, net.Conn) {
	connections := make(chan net.Conn, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.Header.Get("Idempotency-Key") != "first" {
			_, _ = io.WriteString(writer, declinedBody)
		} else if connection, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			assert.NoError(t, writeResponse(connection, status, body))
			connections <- connection
		}
	}))
	client, err := openClient(t, startGateway(t, server, usesTLS))
	require.NoError(t, err)
	require.Equal(t, status, makeCall(client, newSend("", "first")).Status)
	connection := <-connections
	t.Cleanup(func() { _ = connection.Close() })
	return client, connection
}

func TestIdleConnectionThatReceivedDataOrWasClosedIsNotReused(t *testing.T) {
	for name, injectFault := range map[string]func(net.Conn) error{
		"response": func(connection net.Conn) error { return writeResponse(connection, http.StatusOK, appliedBody) },
		"close":    net.Conn.Close,
	} {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %v", name, usesTLS), func(t *testing.T) {
				client, connection := answerFirstCall(t, usesTLS, http.StatusOK, `{"idempotency_key":"first"}`)
				require.NoError(t, injectFault(connection))
				time.Sleep(200 * time.Millisecond) // The kernel may defer the delivery of a loopback packet.
				require.JSONEq(t, declinedBody, string(makeCall(client, newSend("", "second")).Body))
			})
		}
	}
}

func TestLateAnswerIsNotTakenForTheNextCall(t *testing.T) {
	for status, body := range map[int]string{
		http.StatusGatewayTimeout: "", http.StatusRequestTimeout: "", http.StatusOK: `{"idempotency_key":"other"}`,
	} {
		client, connection := answerFirstCall(t, false, status, body)
		go func() {
			if _, err := connection.Read(make([]byte, 1)); err == nil {
				_ = writeResponse(connection, http.StatusOK, appliedBody)
			}
		}()
		require.JSONEq(t, declinedBody, string(makeCall(client, newSend("", "second")).Body), "status %d", status)
	}
}
