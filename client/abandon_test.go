package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestIDIsRenewedOnlyAfterAnAbandonedAttemptWasRefused(t *testing.T) {
	t.Parallel()
	for lateCode, expected := range map[wire.Code]client.Code{
		wire.Code_CODE_UNAVAILABLE: "", wire.Code_CODE_OUTCOME_UNKNOWN: client.CodeTooOld,
	} {
		cluster := servertest.StartCluster(t, 3)
		former, successor := cluster.Nodes[1], cluster.Nodes[2]
		responders := make(chan func(*wire.Response), 1)
		former.Intercept(func(_ *wire.Request, respond func(*wire.Response)) { responders <- respond })
		wait := startSubmit(t.Context(), newClient(t, cluster, client.Config{}))
		respondLate := <-responders
		fencedID := bytes.Clone(former.LastRequest.Load().GetCommand().Id)
		for _, node := range cluster.Nodes {
			node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
				switch {
				case !bytes.Equal(request.GetCommand().Id, fencedID):
					respond(cluster.Execute(request))
				case request.HasRenewableId:
					respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE})
				default:
					respond(&wire.Response{Code: wire.Code_CODE_TOO_OLD})
				}
			})
		}
		former.AnnounceLeader(&wire.LeaderNotice{Partition: 1, LeaderNode: 3, Term: 2})
		require.Eventually(t, func() bool { return successor.RequestCount.Load() > 0 }, time.Minute, time.Millisecond)
		time.Sleep(500 * time.Millisecond) // The ID is now due for renewal.
		require.Zero(t, cluster.GetExecutionCount())
		respondLate(&wire.Response{Code: lateCode})
		_, err := wait()
		require.Equal(t, expected, client.GetCode(err))
	}
}
