package connlimit

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestLargeUnfinishedHeadersCloseOnlyTheOldestOfTheirKind(t *testing.T) {
	inner, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	limited := NewListener(inner, 1000)
	defer limited.Close()
	receiveBytes := func(byteCount int64, prepare ...func(net.Conn)) *connection {
		dialed, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		accepted, err := limited.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		for _, step := range prepare {
			step(accepted)
		}
		go func() { _, _ = dialed.Write(make([]byte, byteCount)) }()
		_, err = io.CopyN(io.Discard, accepted, byteCount)
		require.NoError(t, err)
		return accepted.(*connection)
	}
	authenticate := func(accepted net.Conn) { MarkAuthenticated(AddConnection(t.Context(), accepted), RoleClient) }
	endRequest := func(accepted net.Conn) { RecordState(accepted, http.StateIdle) }

	const headerBytes = 128 << 10
	handshake, body := receiveBytes(2000), receiveBytes(headerBytes, authenticate)
	for budgetBytes, steps := range map[int][]func(net.Conn){largeHeaderBudgetBytes: nil, clientHeaderBudgetBytes: {authenticate, endRequest}} {
		var headers []*connection
		for range budgetBytes/headerBytes + 2 {
			headers = append(headers, receiveBytes(headerBytes, steps...))
		}
		for index, header := range headers {
			require.Equal(t, index < 2, header.isClosed, "connection %d", index)
		}
	}
	require.False(t, handshake.isClosed || body.isClosed)
}

func TestBodiesThatAreReadBeforeTheirHandlersRunCloseNoConnection(t *testing.T) {
	const bodyBytes = 47 << 10
	inner, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: protocols, ConnContext: AddConnection, ConnState: RecordState}
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		time.Sleep(100 * time.Millisecond) // A busy scheduler starts the handler late.
		MarkAuthenticated(r.Context(), RoleClient)
		_, _ = io.Copy(io.Discard, r.Body)
	})
	go func() { _ = server.Serve(NewListener(inner, 1000)) }()
	defer server.Close()

	var requests errgroup.Group
	for range 3 * largeHeaderBudgetBytes / bodyBytes {
		requests.Go(func() error {
			httpClient := &http.Client{Transport: &http.Transport{Protocols: protocols}}
			response, err := httpClient.Post("http://"+inner.Addr().String(), "text/plain", bytes.NewReader(make([]byte, bodyBytes)))
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	require.NoError(t, requests.Wait())
}
