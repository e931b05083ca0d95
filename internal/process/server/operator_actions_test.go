package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestPauseActsWithoutItsRecordButIsNotAcknowledged(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	const route, body = "POST /v1/partitions/1/effects", `{"action": "pause", "gateway": "payments"}`
	node.Host.IsReplicationDown.Store(true)
	requireProblem(t, sendRequest(t, node, route, body), http.StatusGatewayTimeout, "outcome_unknown", "has taken effect")
	require.EqualValues(t, 1, node.RequestCount.Load())

	node.Host.IsReplicationDown.Store(false)
	require.Equal(t, http.StatusOK, sendRequest(t, node, route, body).status)
}

func TestRecoveryActionIsAcknowledgedWithALocalRecord(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Host.IsReplicationDown.Store(true)
	require.Equal(t, http.StatusOK, sendRequest(t, node, "POST /v1/clock/confirm", "").status)
	require.EqualValues(t, http.StatusOK, node.Host.LastAction.Load().Status)
}
