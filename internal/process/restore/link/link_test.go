package link

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// echoWorker answers with the request's group, and fails for group 0.
type echoWorker struct{}

func (echoWorker) RunStep(_ context.Context, request *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	if request.Group == 0 {
		return nil, fmt.Errorf("%w: a gap", backup.ErrArchive)
	}
	return &backuppb.WorkerResponse{LoadedByteCount: uint64(request.Group)}, nil
}

func createKeys(key byte) *blobstore.Store {
	return blobstore.NewWithBackend(nil, func() ([]blobstore.Key, error) { return []blobstore.Key{{key}}, nil })
}

// testServer can restart its Handler at the same address.
type testServer struct {
	*httptest.Server
	handler atomic.Pointer[Handler]
}

func startTestServer(t *testing.T) *testServer {
	s := &testServer{}
	s.restartHandler()
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.handler.Load().ServeHTTP(w, r) }))
	t.Cleanup(s.Close)
	return s
}

func (s *testServer) restartHandler() {
	s.handler.Store(&Handler{Backups: createKeys(1), Worker: echoWorker{}})
}

func (s *testServer) createClient(t *testing.T, key byte) *Client {
	client := NewClient(strings.TrimPrefix(s.URL, "http://"), createKeys(key))
	t.Cleanup(client.Close)
	return client
}

func TestStepsReturnResponsesAndErrors(t *testing.T) {
	client := startTestServer(t).createClient(t, 1)
	require.NoError(t, client.BeginSession(t.Context()))
	response, err := client.RunStep(t.Context(), &backuppb.WorkerRequest{Group: 7})
	require.NoError(t, err)
	require.EqualValues(t, 7, response.LoadedByteCount)
	_, err = client.RunStep(t.Context(), &backuppb.WorkerRequest{})
	require.ErrorIs(t, err, backup.ErrArchive)
	require.ErrorContains(t, err, "a gap")
}

func TestOnlyARestartOrAnOutageIsUnreachable(t *testing.T) {
	server, request := startTestServer(t), &backuppb.WorkerRequest{Group: 7}
	client := server.createClient(t, 1)
	require.NoError(t, client.BeginSession(t.Context()))

	err := server.createClient(t, 2).BeginSession(t.Context())
	require.ErrorContains(t, err, "--key-file")
	require.NotErrorIs(t, err, ErrUnreachable)
	_, err = client.RunStep(t.Context(), request)
	require.NoError(t, err, "a client with another key must not end the session")

	client.sequence.Store(0)
	_, err = client.RunStep(t.Context(), request)
	require.ErrorContains(t, err, "sequence is 1, expected more than 1")

	require.NoError(t, server.createClient(t, 1).BeginSession(t.Context()))
	_, err = client.RunStep(t.Context(), request)
	require.ErrorContains(t, err, "taken over")
	require.NotErrorIs(t, err, ErrUnreachable)

	server.restartHandler()
	_, err = client.RunStep(t.Context(), request)
	require.ErrorIs(t, err, ErrUnreachable)
}

// blockedWorker calls its function in each step, and then waits for the end of the step's context.
type blockedWorker func()

func (onStep blockedWorker) RunStep(ctx context.Context, _ *backuppb.WorkerRequest) (*backuppb.WorkerResponse, error) {
	go onStep()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestInterruptedStepNamesItsCause(t *testing.T) {
	processContext, stopProcess := context.WithCancel(t.Context())
	defer stopProcess()
	interruptions := make(chan func(), 1)
	server := &testServer{Server: httptest.NewUnstartedServer(&Handler{Backups: createKeys(1), Worker: blockedWorker(func() { (<-interruptions)() })})}
	server.Config.BaseContext = func(net.Listener) context.Context { return processContext }
	server.Start()
	t.Cleanup(server.Close)
	first, second, request := server.createClient(t, 1), server.createClient(t, 1), &backuppb.WorkerRequest{Group: 7}
	require.NoError(t, first.BeginSession(t.Context()))

	takeOverErrors := make(chan error)
	interruptions <- func() { takeOverErrors <- second.BeginSession(t.Context()) }
	_, err := first.RunStep(t.Context(), request)
	require.NoError(t, <-takeOverErrors)
	assert.ErrorContains(t, err, "taken over")

	interruptions <- stopProcess
	_, err = second.RunStep(t.Context(), request)
	require.ErrorIs(t, err, ErrUnreachable, "the command must wait for a worker that a signal has stopped")
}
