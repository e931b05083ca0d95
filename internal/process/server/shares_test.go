package server_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/connlimit"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestCallersUnfinishedBodiesLeaveMemoryForLargeResponses(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node := cluster.Nodes[0]
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		response := cluster.Execute(request)
		response.Rejection = &wire.Rejection{Message: strings.Repeat("x", 1<<20)}
		respond(response)
	})
	require.Equal(t, 22, startUploads(t, node, addToken(node, access.RoleAudit), "/v1/partitions/0/proofs/0/confirm", 23, 16<<20, 9<<20))
	for _, token := range []string{addTenantToken(node, "other", "P2"), addToken(node, access.RoleRead), servertest.Token} {
		require.Equal(t, http.StatusOK, sendWithToken(t, node, token, queryRoute, queryJSON).status, token)
	}
}

func TestServicesUnfinishedBatchesLeaveMemoryForOthers(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	var handlers sync.WaitGroup
	t.Cleanup(handlers.Wait)
	token, content := addToken(node, access.RoleRead), make([]byte, protocol.MaxRequestBatchBytes)
	// The short batches fill what the long ones leave of the share.
	for _, sentBytes := range []int{protocol.MaxRequestBatchBytes - 1, 128 << 10} {
		for isOpen := true; isOpen; {
			reader, writer := io.Pipe()
			t.Cleanup(func() { _ = writer.Close() })
			request := httptest.NewRequest(http.MethodPost, wireconnect.QuorateServiceStreamProcedure, reader)
			request.ProtoMajor = 2
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/connect+proto"}}
			isEnded := make(chan struct{})
			handlers.Go(func() {
				node.Server.ServeHTTP(httptest.NewRecorder(), request)
				_ = reader.Close()
				close(isEnded)
			})
			prefix := binary.BigEndian.AppendUint32([]byte{0}, protocol.MaxRequestBatchBytes)
			// The last write returns once the node has charged the others.
			_, err := io.Copy(writer, io.MultiReader(bytes.NewReader(prefix), bytes.NewReader(content[1:sentBytes]), bytes.NewReader(content[:1])))
			if isOpen = err == nil; !isOpen {
				<-isEnded
			}
		}
	}
	require.Greater(t, node.Server.GetStreamBytes(), int64(256<<20))
	for _, token := range []string{addTenantToken(node, "other", "P2"), addToken(node, access.RoleSubmit), servertest.Token} {
		require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, openStream(t, node, token, newCommand(content[:1<<20])), 1)[0].Code, token)
	}
}

// startNodeWithRefusedTenant returns the token of a tenant that has spent its rate for over four minutes.
func startNodeWithRefusedTenant(t *testing.T) (node *servertest.Node, token string) {
	node = servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 1 }).Nodes[0]
	token = addTenantToken(node, "refused", "P1")
	require.Equal(t, http.StatusOK, sendWithToken(t, node, token, queryRoute, queryJSON+strings.Repeat(" ", 1<<20-len(queryJSON))).status)
	return node, token
}

func TestRefusedTenantsConnectionCountsAsAuthenticated(t *testing.T) {
	node, refusedToken := startNodeWithRefusedTenant(t)
	limited := httptest.NewUnstartedServer(node.Server)
	limited.Listener = connlimit.NewListener(limited.Listener.(*net.TCPListener), 32)
	server.ConfigureHTTPServer(limited.Config)
	limited.Start()
	t.Cleanup(limited.Close)
	requireStatus := func(connection net.Conn, token string, expectedStatus int) {
		_, err := fmt.Fprintf(connection, "GET /v1/token HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n", token)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
	}
	openConnection := func(token string, expectedStatus int) net.Conn {
		connection, err := net.Dial("tcp", limited.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		requireStatus(connection, token, expectedStatus)
		return connection
	}
	var refused net.Conn
	floodingToken := addToken(node, access.RoleRead)
	for index := range 64 {
		if openConnection(floodingToken, http.StatusOK); index == 30 {
			refused = openConnection(refusedToken, http.StatusTooManyRequests)
		}
	}
	requireStatus(refused, refusedToken, http.StatusTooManyRequests)
}

func TestTenantsRefusalsArePacedAndCharged(t *testing.T) {
	node, token := startNodeWithRefusedTenant(t)
	const requestCount, headerBytes = 100, 64 << 10
	var handlers sync.WaitGroup
	start := time.Now()
	for range requestCount {
		request := httptest.NewRequest(http.MethodGet, "/v1/token", nil)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Session-Token": {strings.Repeat("A", headerBytes)}}
		response := &observedResponse{ResponseRecorder: httptest.NewRecorder(), onStatus: func(status int) {
			assert.Equal(t, http.StatusTooManyRequests, status)
			assert.Greater(t, node.Server.GetRequestBytes(), int64(headerBytes))
		}}
		handlers.Go(func() { node.Server.ServeHTTP(response, request) })
	}
	handlers.Wait()
	require.Greater(t, time.Since(start), time.Second, "refusals are 10 ms apart, and each takes at least 100 ms")
	require.Eventually(t, func() bool { return node.Server.GetRequestBytes() == 0 }, time.Minute, time.Millisecond)
}

// observedResponse passes its status to onStatus.
type observedResponse struct {
	*httptest.ResponseRecorder
	onStatus func(status int)
}

func (r *observedResponse) WriteHeader(status int) { r.onStatus(status) }
