package client_test

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

type submitWait = func() (*client.Result, error)

// fillBacklog returns once the node has refused count commands for capacity. It goes on refusing.
func fillBacklog(t *testing.T, count int, config client.Config) (*servertest.Cluster, *client.Client, []submitWait) {
	var refusalCount atomic.Int64
	cluster := servertest.StartCluster(t, 1)
	config.OverloadTimeout = cmp.Or(config.OverloadTimeout, time.Hour)
	config.ObserveAttempt = func(client.Attempt) { refusalCount.Add(1) }
	connection := newClient(t, cluster, config)
	responders := make(chan func(*wire.Response), count)
	cluster.Nodes[0].Intercept(func(_ *wire.Request, respond func(*wire.Response)) { responders <- respond })
	var waits []submitWait
	for range count {
		waits = append(waits, startSubmit(t.Context(), connection))
	}
	require.Eventually(t, func() bool { return len(responders) == count }, time.Minute, time.Millisecond)
	refuse := func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true})
	}
	cluster.Nodes[0].Intercept(refuse)
	for range count {
		refuse(nil, <-responders)
	}
	require.Eventually(t, func() bool { return refusalCount.Load() >= int64(count) }, time.Minute, time.Millisecond)
	return cluster, connection, waits
}

// getLeafIndexOfNewCommand submits a command, and then lets the node execute everything.
func getLeafIndexOfNewCommand(t *testing.T, cluster *servertest.Cluster, connection *client.Client) int {
	wait := startSubmit(t.Context(), connection)
	cluster.Nodes[0].Intercept(nil)
	result, err := wait()
	require.NoError(t, err)
	return int(result.Receipt.LeafIndex)
}

func TestNewCommandWaitsBehindThoseRefusedForCapacity(t *testing.T) {
	t.Parallel()
	const commandCount = 1000
	start := time.Now()
	cluster, connection, waits := fillBacklog(t, commandCount, client.Config{RequestTimeout: time.Hour})
	time.Sleep(300 * time.Millisecond)
	retryCount := cluster.Nodes[0].RequestCount.Load() - commandCount
	require.LessOrEqual(t, retryCount, 5+time.Since(start).Milliseconds()/80)

	require.Equal(t, commandCount, getLeafIndexOfNewCommand(t, cluster, connection))
	for _, wait := range waits {
		_, err := wait()
		require.NoError(t, err)
	}
}

func TestCommandsNearTheirTimeoutLeaveTheBacklogUnsent(t *testing.T) {
	t.Parallel()
	const commandCount, timeout = 500, 6 * time.Second
	cluster, connection, waits := fillBacklog(t, commandCount, client.Config{RequestTimeout: timeout})
	time.Sleep(timeout * 3 / 4)
	require.Less(t, getLeafIndexOfNewCommand(t, cluster, connection), commandCount/2)
	_, err := waits[commandCount/2]()
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
}

func TestCallsInTheBacklogEndAsNotExecuted(t *testing.T) {
	t.Parallel()
	_, connection, waits := fillBacklog(t, 1000, client.Config{RequestTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	wait := startSubmit(ctx, connection)
	cancel()
	_, err := wait()
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))

	connection.Close()
	for _, wait := range waits {
		_, err := wait()
		require.ErrorIs(t, err, client.ErrClosed)
	}
}

func TestBacklogFreesCancelledCallsWhileThePartitionRefusesAll(t *testing.T) {
	t.Parallel()
	const maxInFlight, commandCount = 50, 2000
	_, connection, _ := fillBacklog(t, 10, client.Config{RequestTimeout: time.Hour, MaxInFlight: maxInFlight})
	for range commandCount {
		ctx, cancel := context.WithCancel(t.Context())
		finished := &sync.WaitGroup{}
		finished.Add(1)
		connection.SubmitAsync(ctx, sampleCommand, func(*client.Result, error) { finished.Done() })
		cancel()
		finished.Wait()
		require.LessOrEqual(t, connection.CountBackloggedCalls(), 3*maxInFlight)
	}
}

func TestCapacityRefusalIsRetriedAfterItsDelay(t *testing.T) {
	t.Parallel()
	const retryDelay = 300 * time.Millisecond
	cluster := servertest.StartCluster(t, 1)
	arrivals := make(chan time.Time, 2)
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if arrivals <- time.Now(); len(arrivals) == 1 {
			respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: uint32(retryDelay.Milliseconds())})
		} else {
			respond(cluster.Execute(request))
		}
	})
	mustSubmit(t, newClient(t, cluster, client.Config{OverloadTimeout: time.Hour}), sampleCommand)
	first := <-arrivals
	require.GreaterOrEqual(t, (<-arrivals).Sub(first), retryDelay)
}
