package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// scriptCodes makes node answer with codes in order, repeating the last.
func scriptCodes(cluster *servertest.Cluster, node *servertest.Node, codes ...wire.Code) {
	var count atomic.Int64
	node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if code := codes[min(int(count.Add(1)), len(codes))-1]; code != wire.Code_CODE_OK {
			respond(&wire.Response{Code: code})
		} else {
			respond(cluster.Execute(request))
		}
	})
}

// withholdResponses makes node execute requests without answering, and signals each one.
func withholdResponses(cluster *servertest.Cluster, node *servertest.Node) <-chan struct{} {
	executed := make(chan struct{}, 100)
	node.Intercept(func(request *wire.Request, _ func(*wire.Response)) {
		cluster.Execute(request)
		executed <- struct{}{}
	})
	return executed
}

func startSubmit(ctx context.Context, connection *client.Client) (wait func() (*client.Result, error)) {
	var result *client.Result
	failures := make(chan error, 1)
	connection.SubmitAsync(ctx, sampleCommand, func(answer *client.Result, err error) {
		result = answer
		failures <- err
	})
	return func() (*client.Result, error) {
		err := <-failures
		return result, err
	}
}

func TestRetriesKeepTheirID(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	scriptCodes(cluster, cluster.Nodes[0], wire.Code_CODE_CLOCK_SKEW, wire.Code_CODE_OVERLOADED, wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OK)
	attempts := make(chan client.Attempt, 10)
	connection := newClient(t, cluster, client.Config{ObserveAttempt: func(attempt client.Attempt) { attempts <- attempt }})
	command := sampleCommand
	command.ID = connection.NewCommandID()
	mustSubmit(t, connection, command)
	for index, code := range []client.Code{client.CodeClockSkew, client.CodeOverloaded, client.CodeOutcomeUnknown, ""} {
		attempt := <-attempts
		require.Equal(t, client.Attempt{
			CommandID: command.ID, Number: index + 1, Node: cluster.Nodes[0].URL, Partition: 1, Code: code, Latency: attempt.Latency,
		}, attempt)
	}
}

func TestUnknownOutcomeIsNeverReportedAsNotExecuted(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	connection := newClient(t, cluster, client.Config{})
	for last, expected := range map[wire.Code]client.Code{
		wire.Code_CODE_INVALID_REQUEST: client.CodeOutcomeUnknown,
		wire.Code_CODE_SESSION_LOST:    client.CodeOutcomeUnknown,
		wire.Code_CODE_TOO_OLD:         client.CodeTooOld,
		wire.Code_CODE_ID_CONFLICT:     client.CodeIDConflict,
	} {
		scriptCodes(cluster, cluster.Nodes[0], wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_OVERLOADED, last)
		_, err := connection.Submit(t.Context(), sampleCommand)
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		require.Equal(t, expected, failure.Code)
		require.Equal(t, cluster.Nodes[0].LastRequest.Load().GetCommand().Id, failure.CommandID[:])

		scriptCodes(cluster, cluster.Nodes[0], wire.Code_CODE_OUTCOME_UNKNOWN, last)
		require.Equal(t, expected, client.GetCode(connection.OperateEffects(t.Context(), client.EffectOperation{Action: client.EffectPause})))
	}
}

func TestCancellationAfterRefusalsIsNotExecuted(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Refuse(wire.Code_CODE_OVERLOADED)
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	connection := newClient(t, cluster, client.Config{ObserveAttempt: func(client.Attempt) {
		cancel()
		<-finished
	}})
	_, err := connection.Submit(ctx, sampleCommand)
	close(finished)
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
	require.ErrorIs(t, err, context.Canceled)
}

func TestInterruptedAttemptIsOutcomeUnknown(t *testing.T) {
	for cause, interrupt := range map[error]func(*client.Client, context.CancelFunc){
		context.Canceled:         func(_ *client.Client, cancel context.CancelFunc) { cancel() },
		context.DeadlineExceeded: func(*client.Client, context.CancelFunc) {},
		client.ErrClosed:         func(connection *client.Client, _ context.CancelFunc) { connection.Close() },
	} {
		t.Run(cause.Error(), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.StartCluster(t, 1)
			executed, connection := withholdResponses(cluster, cluster.Nodes[0]), newClient(t, cluster, client.Config{RequestTimeout: 2 * time.Second})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			wait := startSubmit(ctx, connection)
			<-executed
			interrupt(connection, cancel)
			_, err := wait()
			require.Equal(t, client.CodeOutcomeUnknown, client.GetCode(err))
			require.ErrorIs(t, err, cause)
		})
	}
}

func TestDisableRetries(t *testing.T) {
	cluster := servertest.StartCluster(t, 2)
	connection := newClient(t, cluster, client.Config{DisableRetries: true})
	cluster.Nodes[1].Kill()
	_, err := connection.Submit(t.Context(), sampleCommand)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), "nothing is sent to a dead node")
	cluster.Nodes[0].Refuse(wire.Code_CODE_OUTCOME_UNKNOWN)
	_, err = connection.Query(t.Context(), client.Query{Module: "claims", Name: "get", Request: `{"member_id":"m"}`})
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), "a read has no outcome")
	require.EqualValues(t, 1, cluster.Nodes[0].RequestCount.Load())
}

func TestLostResponseIsFetchedFromAnotherNode(t *testing.T) {
	for name, inject := range map[string]func(*testing.T, *servertest.Node){
		"killed": func(_ *testing.T, node *servertest.Node) { node.Kill() },
		"paused": func(t *testing.T, node *servertest.Node) { t.Cleanup(node.Pause()) },
		"stuck":  func(*testing.T, *servertest.Node) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.StartCluster(t, 3)
			executed, connection := withholdResponses(cluster, cluster.Nodes[1]), newClient(t, cluster, client.Config{})
			wait := startSubmit(t.Context(), connection)
			<-executed
			start := time.Now()
			inject(t, cluster.Nodes[1])
			result, err := wait()
			t.Log("answered after", time.Since(start))
			require.NoError(t, err)
			require.True(t, result.Replayed)
			require.Equal(t, 1, cluster.GetExecutionCount())
		})
	}
}

func TestPausedNodeIsAvoidedUntilItResumes(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 2)
	leader := cluster.Nodes[1]
	resume := sync.OnceFunc(leader.Pause())
	defer resume()
	connection := newClient(t, cluster, client.Config{})
	mustSubmit(t, connection, sampleCommand)
	require.Zero(t, leader.RequestCount.Load())
	resume()
	require.Eventually(t, func() bool {
		_, err := connection.Submit(t.Context(), sampleCommand)
		return err == nil && leader.RequestCount.Load() > 0
	}, time.Minute, 20*time.Millisecond)
}

func TestMaxInFlightBlocksFurtherRequests(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	executed, connection := withholdResponses(cluster, cluster.Nodes[0]), newClient(t, cluster, client.Config{MaxInFlight: 1})
	startSubmit(t.Context(), connection)
	<-executed
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := connection.Submit(ctx, sampleCommand)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, 1, cluster.GetExecutionCount())
}

func TestEveryCommandRunsOnceWhileNodesStop(t *testing.T) {
	const commandCount = 6000
	cluster := servertest.StartCluster(t, 3)
	connection := newClient(t, cluster, client.Config{MaxInFlight: 200})
	var unfinished sync.WaitGroup
	for index := range commandCount {
		switch index {
		case commandCount / 3:
			cluster.Leaders[1].Store(3)
			cluster.Nodes[1].Kill()
		case 2 * commandCount / 3:
			cluster.Nodes[2].Server.Close()
		}
		unfinished.Add(1)
		connection.SubmitAsync(t.Context(), sampleCommand, func(_ *client.Result, err error) {
			assert.NoError(t, err)
			unfinished.Done()
		})
	}
	unfinished.Wait()
	require.Equal(t, commandCount, cluster.GetExecutionCount())
}
