package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// startColdCluster answers the first request with firstCode. Like a partition after a cold start, it is then
// unavailable until a fence, and answers too_old to an ID that is stamped before it.
func startColdCluster(t *testing.T, firstCode wire.Code) *servertest.Cluster {
	cluster := servertest.StartCluster(t, 1)
	var fenceMillis atomic.Int64
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		stampMillis, nowMillis := int64(binary.BigEndian.Uint64(request.GetCommand().Id)>>16), time.Now().UnixMilli()
		switch {
		case fenceMillis.CompareAndSwap(0, stampMillis+1):
			respond(&wire.Response{Code: firstCode})
		case nowMillis <= fenceMillis.Load()+250:
			respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE})
		case stampMillis < fenceMillis.Load():
			respond(&wire.Response{Code: wire.Code_CODE_TOO_OLD})
		default:
			respond(cluster.Execute(request))
		}
	})
	return cluster
}

func TestIDIsRenewedOnlyWhileEveryAttemptWasRefused(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		firstCode   wire.Code
		hasCallerID bool
		expected    client.Code
	}{
		"unavailable":     {firstCode: wire.Code_CODE_UNAVAILABLE},
		"overloaded":      {firstCode: wire.Code_CODE_OVERLOADED},
		"unknown outcome": {firstCode: wire.Code_CODE_OUTCOME_UNKNOWN, expected: client.CodeTooOld},
		"too old":         {firstCode: wire.Code_CODE_TOO_OLD, expected: client.CodeTooOld},
		"caller's ID":     {firstCode: wire.Code_CODE_UNAVAILABLE, hasCallerID: true, expected: client.CodeTooOld},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, command := startColdCluster(t, scenario.firstCode), sampleCommand
			connection := newClient(t, cluster, client.Config{})
			if scenario.hasCallerID {
				command.ID = connection.NewCommandID()
			}
			result, err := connection.Submit(t.Context(), command)
			require.Equal(t, scenario.expected, client.GetCode(err))
			if err == nil {
				require.Equal(t, cluster.Nodes[0].LastRequest.Load().GetCommand().Id, result.Receipt.CommandID[:])
				require.Equal(t, 1, cluster.GetExecutionCount())
			} else {
				require.Zero(t, cluster.GetExecutionCount())
			}
		})
	}
}

func TestLeaderWithASlowClockCatchesUpWithOneID(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if int64(binary.BigEndian.Uint64(request.GetCommand().Id)>>16) > time.Now().UnixMilli() {
			respond(&wire.Response{Code: wire.Code_CODE_CLOCK_SKEW})
		} else {
			respond(cluster.Execute(request))
		}
	})
	mustSubmit(t, newClient(t, cluster, client.Config{}), sampleCommand)
}

func TestRenewedIDIsStoredBeforeItIsSent(t *testing.T) {
	t.Parallel()
	cluster, command := startColdCluster(t, wire.Code_CODE_UNAVAILABLE), sampleCommand
	connection := newClient(t, cluster, client.Config{})
	var storedID client.CommandID
	command.ID, command.IDStore = connection.NewCommandID(), client.IDStoreFunc(func(id client.CommandID) error {
		if string(cluster.Nodes[0].LastRequest.Load().GetCommand().GetId()) == string(id[:]) {
			return errors.New("the ID was sent before it was stored")
		}
		storedID = id
		return nil
	})
	result := mustSubmit(t, connection, command)
	require.NotEqual(t, command.ID, storedID)
	require.Equal(t, storedID, result.Receipt.CommandID)
}

func TestCommandEndsOnlyAfterItsIDIsStored(t *testing.T) {
	t.Parallel()
	for _, storeErr := range []error{nil, errors.New("disk is full")} {
		cluster, command := servertest.StartCluster(t, 1), sampleCommand
		ctx, cancel := context.WithCancel(t.Context())
		command.ID = client.CommandID{5: 1, 6: 0x70, 8: 0x80}
		expectedID := command.ID
		command.IDStore = client.IDStoreFunc(func(id client.CommandID) error {
			cancel()
			time.Sleep(100 * time.Millisecond)
			if storeErr == nil {
				expectedID = id
			}
			return storeErr
		})
		_, err := newClient(t, cluster, client.Config{}).Submit(ctx, command)
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		require.Equal(t, expectedID, failure.CommandID)
		if storeErr != nil {
			require.ErrorIs(t, err, storeErr)
			require.Equal(t, client.CodeUnavailable, failure.Code)
			require.Zero(t, cluster.Nodes[0].RequestCount.Load())
		} else {
			require.NotEqual(t, command.ID, failure.CommandID)
		}
	}
}

// The node's stream ends while requests are on their way to it. They were not executed, and the node says so.
func TestRequestsThatAStoppingNodeDidNotReadAreRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 1)
	connection, node := newClient(t, cluster, client.Config{DisableRetries: true}), cluster.Nodes[0]
	mustSubmit(t, connection, sampleCommand)
	resume := node.Pause()
	node.Server.Close()
	time.Sleep(50 * time.Millisecond)
	wait := startSubmit(t.Context(), connection)
	time.Sleep(50 * time.Millisecond)
	resume()
	_, err := wait()
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), err)
	require.Equal(t, 1, cluster.GetExecutionCount())
}

// startSlowlyRefusingCluster returns a cluster that refuses each request after a second.
func startSlowlyRefusingCluster(t *testing.T) *servertest.Cluster {
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		time.AfterFunc(time.Second, func() { respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE}) })
	})
	return cluster
}

func TestTimeoutInterruptsNoRetryOfARefusedCommand(t *testing.T) {
	t.Parallel()
	cluster := startSlowlyRefusingCluster(t)
	_, err := newClient(t, cluster, client.Config{RequestTimeout: 8 * time.Second}).Submit(t.Context(), sampleCommand)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestContextDeadlineInterruptsNoRetryOfARefusedCommand(t *testing.T) {
	t.Parallel()
	submitter := newClient(t, startSlowlyRefusingCluster(t), client.Config{RequestTimeout: time.Minute})
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err := submitter.Submit(ctx, sampleCommand)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
