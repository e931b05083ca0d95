package server_test

import (
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

type batchStream = connect.BidiStreamForClient[wire.RequestBatch, wire.ResponseBatch]

// openStream uses Connect's own codec, as another language's client would.
func openStream(t *testing.T, node *servertest.Node, token string, requests ...*wire.Request) *batchStream {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stream := wireconnect.NewQuorateServiceClient(&http.Client{Transport: transport}, node.URL).Stream(t.Context())
	stream.RequestHeader().Set("Authorization", "Bearer "+token)
	for index, request := range requests {
		request.Tag = uint64(index)
	}
	// Receive reports a failure.
	_ = stream.Send(&wire.RequestBatch{Requests: requests})
	return stream
}

func receiveResponses(t *testing.T, stream *batchStream, count int) map[uint64]*wire.Response {
	responses := map[uint64]*wire.Response{}
	for len(responses) < count {
		batch, err := stream.Receive()
		require.NoError(t, err)
		require.NotZero(t, batch.ServerUnixNanos)
		for _, response := range batch.Responses {
			responses[response.Tag] = response
		}
	}
	return responses
}

func receiveEnd(stream *batchStream) (err error) {
	for err == nil {
		_, err = stream.Receive()
	}
	return err
}

func newCommand(payload []byte) *wire.Request {
	id := uuid.Must(uuid.NewV7())
	return &wire.Request{Operation: &wire.Request_Command{Command: &wire.Command{Id: id[:], Payload: payload}}}
}

func TestStreamRequiresToken(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(receiveEnd(openStream(t, node, "wrong", newCommand(nil)))))
	require.Zero(t, node.RequestCount.Load())
}

func TestStreamRefusesInvalidOperations(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	stream := openStream(t, node, servertest.Token,
		&wire.Request{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{}}},
		&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{}}},
		&wire.Request{Operation: &wire.Request_Command{Command: &wire.Command{Id: make([]byte, 16)}}},
		newCommand(make([]byte, 1<<20+1)),
		newCommand(nil))
	require.NoError(t, stream.CloseRequest())
	responses := receiveResponses(t, stream, 5)
	for tag, expected := range []wire.Code{
		wire.Code_CODE_FORBIDDEN, wire.Code_CODE_FORBIDDEN, wire.Code_CODE_INVALID_REQUEST, wire.Code_CODE_TOO_LARGE, wire.Code_CODE_OK,
	} {
		require.Equal(t, expected, responses[uint64(tag)].Code)
	}
	require.EqualValues(t, 1, node.RequestCount.Load())
	require.ErrorIs(t, receiveEnd(stream), io.EOF)
}

func TestStreamBoundsUnfinishedRequests(t *testing.T) {
	const limit = 32768
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(*wire.Request, func(*wire.Response)) {})
	requests := make([]*wire.Request, limit+1)
	for index := range requests {
		requests[index] = newCommand(nil)
	}
	responses := receiveResponses(t, openStream(t, node, servertest.Token, requests...), 1)
	require.Equal(t, wire.Code_CODE_OVERLOADED, responses[limit].Code)
	require.EqualValues(t, limit, node.RequestCount.Load())
}

func TestCloseAnswersUnfinishedRequests(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	responders := make(chan func(*wire.Response), 1)
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { responders <- respond })
	stream := openStream(t, node, servertest.Token, newCommand(nil))
	respond := <-responders
	node.Server.Close()
	require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(nil)}}))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, receiveResponses(t, stream, 1)[0].Code)
	respond(&wire.Response{})
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(receiveEnd(stream)))
}

func TestRepeatedSessionTokensAreElided(t *testing.T) {
	responses := []*wire.Response{
		{SessionToken: []byte("a")}, {Code: wire.Code_CODE_OVERLOADED}, {SessionToken: []byte("a")}, {SessionToken: []byte("b")}, {SessionToken: []byte("a")},
	}
	getTokens := func() (tokens []string) {
		for _, response := range responses {
			tokens = append(tokens, string(response.SessionToken))
		}
		return tokens
	}
	protocol.ElideSessionTokens(responses)
	require.Equal(t, []string{"a", "", "", "b", "a"}, getTokens())
	protocol.RestoreSessionTokens(responses)
	require.Equal(t, []string{"a", "", "a", "b", "a"}, getTokens())
}

func TestStreamTellsOnlyAClientThatAsksWhenToSendForTheTick(t *testing.T) {
	const sendMicros, intervalMicros = 7_000_000, 10_000
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.TickIntervalNanos.Store(intervalMicros * 1000)
	stream := openStream(t, node, servertest.Token)
	batch, err := stream.Receive()
	require.NoError(t, err)
	require.Zero(t, batch.TickIntervalMicros)

	require.NoError(t, stream.Send(&wire.RequestBatch{SendMicros: sendMicros}))
	for batch.TickSendMicros == 0 {
		batch, err = stream.Receive()
		require.NoError(t, err)
	}
	require.EqualValues(t, intervalMicros, batch.TickIntervalMicros)
	require.InDelta(t, sendMicros+intervalMicros/2, batch.TickSendMicros, intervalMicros/2)
}
