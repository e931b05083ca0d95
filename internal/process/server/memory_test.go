package server_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// unreadResponse reports its status at the first write of its body, which blocks until isClosed.
type unreadResponse struct {
	*httptest.ResponseRecorder
	deadline time.Time
	statuses chan int
	isClosed chan struct{}
}

func (r *unreadResponse) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *unreadResponse) Write([]byte) (int, error) {
	r.statuses <- r.Code
	<-r.isClosed
	return 0, io.ErrClosedPipe
}

func TestUnreadResponsesAreChargedAndHaveADeadline(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node, rejection := cluster.Nodes[0], &wire.Rejection{Message: strings.Repeat("x", 8<<20)}
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		response := cluster.Execute(request)
		response.Rejection = rejection
		respond(response)
	})
	var handlers sync.WaitGroup
	isClosed, status := make(chan struct{}), http.StatusOK
	for count := 0; status == http.StatusOK; count++ {
		require.Less(t, count, 32, "the node holds 256 MiB of responses")
		request := httptest.NewRequest(http.MethodPost, strings.TrimPrefix(queryRoute, "POST "), strings.NewReader(queryJSON))
		request.Header.Set("Authorization", "Bearer "+servertest.Token)
		response := &unreadResponse{ResponseRecorder: httptest.NewRecorder(), statuses: make(chan int), isClosed: isClosed}
		handlers.Go(func() { node.Server.ServeHTTP(response, request) })
		status = <-response.statuses
		require.NotZero(t, response.deadline)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	requireProblem(t, sendRequest(t, node, submitRoute, schematest.ClaimJSON), http.StatusGatewayTimeout, "outcome_unknown", "unread")
	require.Equal(t, http.StatusOK, sendRequest(t, node, "GET /v1/token", "").status)
	close(isClosed)
	handlers.Wait()
	require.Equal(t, http.StatusOK, sendRequest(t, node, submitRoute, schematest.ClaimJSON).status)
}

func TestBatchOfManyEmptyMessagesIsNotDecoded(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	begin := &wire.FeedRequest_BeginExport{BeginExport: &wire.BeginExportRequest{Tables: slices.Repeat([]*wire.ExportedTable{{}}, 100_000)}}
	for _, requests := range [][]*wire.Request{
		slices.Repeat([]*wire.Request{{}}, 100_000), {{Operation: &wire.Request_Feed{Feed: &wire.FeedRequest{Operation: begin}}}},
	} {
		stream := openStream(t, node, servertest.Token, requests...)
		require.NoError(t, stream.CloseRequest())
		require.ErrorContains(t, receiveEnd(stream), "the batch has")
	}
}

// openUnreadStreams opens 12 streams that each ask for 48 times result, and read nothing until closeStreams.
func openUnreadStreams(t *testing.T, node *servertest.Node, token string, result []byte) (closeStreams func()) {
	const streamCount, queryCount = 12, 48
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { respond(&wire.Response{Result: result}) })
	batch := wire.Marshal(&wire.RequestBatch{Requests: slices.Repeat([]*wire.Request{{Operation: &wire.Request_Query{Query: &wire.Query{}}}}, queryCount)})
	var handlers sync.WaitGroup
	isClosed := make(chan struct{})
	for range streamCount {
		reader, writer := io.Pipe()
		request := httptest.NewRequest(http.MethodPost, wireconnect.QuorateServiceStreamProcedure, reader)
		request.ProtoMajor = 2
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/connect+proto"}}
		response := &unreadResponse{ResponseRecorder: httptest.NewRecorder(), statuses: make(chan int, 8), isClosed: isClosed}
		handlers.Go(func() { node.Server.ServeHTTP(response, request) })
		// The stream reads the first byte of the next envelope once it has handled the batch.
		_, err := writer.Write(bytes.Join([][]byte{{0, 0, 0, 0, byte(len(batch))}, batch, {0}}, nil))
		require.NoError(t, err)
	}
	return func() {
		close(isClosed)
		handlers.Wait()
	}
}

func TestTenantsUnreadStreamsLeaveMemoryForOthers(t *testing.T) {
	node, result := servertest.StartCluster(t, 1).Nodes[0], make([]byte, 1<<20)
	defer openUnreadStreams(t, node, addTenantToken(node, "idle", "P1"), result)()
	require.Less(t, node.Server.GetStreamBytes(), int64(96<<20), "its share is 77 MiB, and a stream without a charge may take one more result")
	for _, token := range []string{addTenantToken(node, "other", "P2"), servertest.Token} {
		require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, openStream(t, node, token, newCommand(result)), 1)[0].Code)
	}
}

func TestStreamsShareOneMemoryLimit(t *testing.T) {
	node, result := servertest.StartCluster(t, 1).Nodes[0], make([]byte, 1<<20)
	closeStreams := openUnreadStreams(t, node, servertest.Token, result)
	require.InDelta(t, 512, node.RequestCount.Load(), 3)
	require.Equal(t, wire.Code_CODE_OVERLOADED, receiveResponses(t, openStream(t, node, servertest.Token, newCommand(result)), 1)[0].Code)
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, openStream(t, node, servertest.Token, newCommand(nil)), 1)[0].Code)
	closeStreams()
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, openStream(t, node, servertest.Token, newCommand(result)), 1)[0].Code)
}

func TestEndedStreamKeepsNoCharge(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	responders := make(chan func(*wire.Response), 1)
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { responders <- respond })
	for range 5 {
		stream := openStream(t, node, servertest.Token, newCommand(nil))
		require.NoError(t, stream.CloseRequest())
		(<-responders)(&wire.Response{Result: make([]byte, 1<<20)})
		require.ErrorIs(t, receiveEnd(stream), io.EOF)
		require.Zero(t, node.Server.GetStreamBytes())
	}
}
