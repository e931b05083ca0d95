package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestOverloadedOrUnavailablePartitionLeavesSlotsForTheOthers(t *testing.T) {
	t.Parallel()
	const maxInFlight = 50
	for _, code := range []wire.Code{wire.Code_CODE_OVERLOADED, wire.Code_CODE_UNAVAILABLE} {
		cluster := servertest.StartCluster(t, 1)
		connection := newClient(t, cluster, client.Config{RequestTimeout: time.Hour, OverloadTimeout: time.Hour, MaxInFlight: maxInFlight})
		cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			if strings.Contains(request.GetCommand().GetHome(), "r00/") {
				respond(cluster.Execute(request))
			} else {
				respond(&wire.Response{Code: code, AtCapacity: code == wire.Code_CODE_OVERLOADED})
			}
		})
		for range maxInFlight {
			startSubmit(t.Context(), connection)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		for range 2 * maxInFlight {
			go func() { _, _ = connection.Submit(t.Context(), sampleCommand) }()
		}
		otherCommand := sampleCommand
		otherCommand.Request = strings.Replace(schematest.ClaimJSON, "r01/M17", "r00/M17", 1)
		_, err := connection.Submit(ctx, otherCommand)
		cancel()
		require.NoError(t, err, code)
	}
}

func TestExcessLoadEndsAsOverloadedBeforeTheRequestTimeout(t *testing.T) {
	t.Parallel()
	for _, isAtCapacity := range []bool{true, false} {
		const maxInFlight, commandCount = 10, 100
		cluster := servertest.StartCluster(t, 1)
		connection := newClient(t, cluster, client.Config{RequestTimeout: time.Minute, OverloadTimeout: 50 * time.Millisecond, MaxInFlight: maxInFlight})
		cluster.Nodes[0].Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
			respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: isAtCapacity, RetryDelayMillis: 10})
		})
		failures := make(chan error)
		for range commandCount {
			go func() {
				_, err := connection.Submit(t.Context(), sampleCommand)
				failures <- err
			}()
		}
		for range commandCount {
			err := <-failures
			require.Equal(t, client.CodeOverloaded, client.GetCode(err))
			require.NoError(t, errors.Unwrap(err))
		}
	}
}

func TestOverloadTimeoutDoesNotEndACallThatHasMetAnOutage(t *testing.T) {
	t.Parallel()
	// Without AtCapacity or a retry delay, CODE_OVERLOADED may be that of a route to a partition without a leader.
	for _, firstCode := range []wire.Code{wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED} {
		cluster := servertest.StartCluster(t, 1)
		var attemptCount atomic.Int64
		cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			switch attemptCount.Add(1) {
			case 1:
				respond(&wire.Response{Code: firstCode})
			case 2, 3, 4:
				respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true})
			default:
				respond(cluster.Execute(request))
			}
		})
		mustSubmit(t, newClient(t, cluster, client.Config{OverloadTimeout: time.Nanosecond}), sampleCommand)
	}
}
