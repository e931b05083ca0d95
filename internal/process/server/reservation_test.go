package server_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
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

// A statement has up to 32 MiB, so 15 of them and their overhead fill the node's 512 MiB.
func TestUnfinishedBodiesAreChargedTheLimitOfTheirRoute(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for _, contentLength := range []int64{-1, 32 << 20} {
		var handlers sync.WaitGroup
		var writers []*io.PipeWriter
		for range 20 {
			reader, writer := io.Pipe()
			request := httptest.NewRequest(http.MethodPost, "/v1/gateways/bank/statement", reader)
			request.ContentLength = contentLength
			request.Header.Set("Authorization", "Bearer "+servertest.Token)
			handlers.Go(func() {
				node.Server.ServeHTTP(httptest.NewRecorder(), request)
				_ = reader.Close()
			})
			if _, err := writer.Write([]byte("{")); err == nil {
				writers = append(writers, writer)
			}
		}
		for _, writer := range writers {
			require.NoError(t, writer.Close())
		}
		handlers.Wait()
		require.Len(t, writers, 15, "content length %d", contentLength)
	}
}
