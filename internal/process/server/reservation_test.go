package server_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestRevocationEndsAnIdleStream(t *testing.T) {
	t.Parallel()
	node, credential := servertest.StartCluster(t, 1).Nodes[0], newCredential("service", access.RoleSubmit)
	node.Credentials.Merge([]*wire.Credential{credential})
	stream := openStream(t, node, "service", newCommand(nil))
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)
	revoked := access.Clone(credential)
	revoked.Revoked = true
	node.Credentials.Merge([]*wire.Credential{revoked})

	var err error
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); {
		_, err = stream.Receive()
	}
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "%v", err)
}

// startUploads sends sentBytes of count bodies, and returns how many requests remain unfinished. They end with the test.
func startUploads(t *testing.T, node *servertest.Node, token, path string, count int, contentLength int64, sentBytes int) (unfinishedCount int) {
	var handlers sync.WaitGroup
	t.Cleanup(handlers.Wait)
	content := make([]byte, sentBytes)
	for range count {
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		request := httptest.NewRequest(http.MethodPost, path, reader)
		request.ContentLength = contentLength
		request.Header.Set("Authorization", "Bearer "+token)
		initialBytes := node.Server.GetRequestBytes()
		handlers.Go(func() {
			node.Server.ServeHTTP(httptest.NewRecorder(), request)
			_ = reader.Close()
		})
		// The last write returns once the node has reserved the buffer for it. A refused body holds no buffer.
		_, err := io.Copy(writer, io.MultiReader(bytes.NewReader(content[1:]), bytes.NewReader(content[:1])))
		if err == nil && node.Server.GetRequestBytes()-initialBytes >= int64(sentBytes) {
			unfinishedCount++
		} else {
			_ = writer.Close()
			require.Eventually(t, func() bool { return node.Server.GetRequestBytes() == initialBytes }, time.Minute, time.Millisecond)
		}
	}
	return unfinishedCount
}

// A statement has up to 32 MiB, so 15 of them and their overhead fill the node's 512 MiB.
func TestUnfinishedBodiesAreChargedTheirBuffer(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for _, contentLength := range []int64{-1, 32 << 20} {
		t.Run(strconv.FormatInt(contentLength, 10), func(t *testing.T) {
			require.Equal(t, 15, startUploads(t, node, servertest.Token, "/v1/gateways/bank/statement", 17, contentLength, 17<<20))
		})
		require.Zero(t, node.Server.GetRequestBytes())
	}
}

func TestDeclaredLengthReservesNoMemory(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	require.Equal(t, 40, startUploads(t, node, addTenantToken(node, "idle", "P1"), "/v1/partitions/0/proofs/0/confirm", 40, 16<<20, 2))
	require.Less(t, node.Server.GetRequestBytes(), int64(2<<20))
}

func TestCallersUnfinishedBodiesLeaveMemoryForOthers(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	const path = "/v1/partitions/0/proofs/0/confirm"
	require.Equal(t, 5, startUploads(t, node, addTenantToken(node, "uploading", "P1"), path, 8, 16<<20, 9<<20))
	require.Equal(t, 18, startUploads(t, node, addToken(node, access.RoleAudit), path, 20, 16<<20, 9<<20))
	for _, token := range []string{addTenantToken(node, "other", "P2"), addToken(node, access.RoleRead), servertest.Token} {
		require.Equal(t, http.StatusOK, sendWithToken(t, node, token, queryRoute, queryJSON).status, token)
	}
}

func TestHeadersCountTowardTheRateOfTheirTenant(t *testing.T) {
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 1 }).Nodes[0]
	token := addTenantToken(node, "clinic", "P1")
	sendRequest(t, node, queryRoute, queryJSON, "Authorization", "Bearer "+token, "Session-Token", strings.Repeat("A", 120<<10))
	refusal := sendWithToken(t, node, token, queryRoute, queryJSON)
	requireProblem(t, refusal, http.StatusTooManyRequests, "overloaded", "tenant_requests_per_second")
	require.NotEqual(t, "1", refusal.header.Get("Retry-After"))
}
