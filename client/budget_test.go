package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestRetriesOfRefusalsAreBoundedAndResume(t *testing.T) {
	t.Parallel()
	for _, code := range []wire.Code{wire.Code_CODE_OVERLOADED, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN} {
		t.Run(code.String(), func(t *testing.T) { testRetryBudget(t, code) })
	}
}

func testRetryBudget(t *testing.T, code wire.Code) {
	t.Parallel()
	const commandCount = 2000
	cluster := servertest.StartCluster(t, 1)
	node, connection := cluster.Nodes[0], newClient(t, cluster, client.Config{})
	node.Refuse(code)
	start := time.Now()
	var waits []func() (*client.Result, error)
	for range commandCount {
		waits = append(waits, startSubmit(context.WithoutCancel(t.Context()), connection))
	}
	time.Sleep(500 * time.Millisecond)
	retryCount := node.RequestCount.Load() - commandCount
	require.LessOrEqual(t, retryCount, 256+time.Since(start).Milliseconds()/10)

	node.Intercept(nil)
	for _, wait := range waits {
		_, err := wait()
		require.NoError(t, err)
	}
	require.Equal(t, commandCount, cluster.GetExecutionCount())
}

func TestCloseEndsCallsThatWaitForTheRetryBudget(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 1)
	connection := newClient(t, cluster, client.Config{RequestTimeout: time.Hour})
	cluster.Nodes[0].Refuse(wire.Code_CODE_OVERLOADED)
	var waits []func() (*client.Result, error)
	for range 1000 {
		waits = append(waits, startSubmit(t.Context(), connection))
	}
	time.Sleep(50 * time.Millisecond)
	connection.Close()
	for _, wait := range waits {
		_, err := wait()
		require.ErrorIs(t, err, client.ErrClosed)
	}
}
