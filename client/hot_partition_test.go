package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestBacklogOfOnePartitionLeavesSlotsForTheOthers(t *testing.T) {
	t.Parallel()
	const maxInFlight = 50
	cluster, connection, _ := fillBacklog(t, maxInFlight, client.Config{RequestTimeout: time.Hour, MaxInFlight: maxInFlight})
	var hasOtherArrived atomic.Bool
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if strings.Contains(request.GetCommand().GetHome(), "r00/") {
			hasOtherArrived.Store(true)
		}
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true})
	})
	otherCommand := sampleCommand
	otherCommand.Request = strings.Replace(schematest.ClaimJSON, "r01/M17", "r00/M17", 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := connection.Submit(ctx, otherCommand)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	knownbug.ExpectFailure(t, "hot_partition_blocks_go_client", func() error {
		if !hasOtherArrived.Load() {
			return fmt.Errorf("the command of the other partition was never sent: %w", err)
		}
		return nil
	})
}
