package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestNodeWithoutTokenLeaseAllowsOnlyMonitoringAndRecovery(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	stream := openStream(t, node, servertest.Token, newCommand(nil))
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)

	node.IsCutOff.Store(true)
	require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(nil)}}))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, receiveResponses(t, stream, 1)[0].Code)
	const detail = "too few nodes"
	for pattern, route := range listRoutes(node) {
		answer := sendWithToken(t, node, servertest.Token, route, "{}")
		role := expectedRoles[pattern]
		if role == access.RoleAny || role == access.RoleMonitor {
			require.NotContains(t, answer.text, detail, pattern)
		} else {
			requireProblem(t, answer, http.StatusServiceUnavailable, "unavailable", detail)
		}
	}
	for secret, expectedCode := range map[string]client.Code{"": client.CodeUnavailable, "wrong": client.CodeUnavailable, servertest.ClusterSecret: ""} {
		operator, err := client.New(client.Config{URLs: []string{node.URL}, Token: servertest.Token, ClusterSecret: []byte(secret)})
		require.NoError(t, err)
		require.Equal(t, expectedCode, client.GetCode(operator.ForceRecovery(t.Context(), node.URL, "control")), "secret %q", secret)
		operator.Close()
	}
	// The token may have been created since, so the client must try another node.
	require.Equal(t, http.StatusServiceUnavailable, sendWithToken(t, node, "unknown", "GET /v1/status", "").status)

	node.IsCutOff.Store(false)
	require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(nil)}}))
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)
}

func TestStatusHasNoCountsForSilentPartitionsAndShowsLiveness(t *testing.T) {
	node := servertest.StartCluster(t, 2).Nodes[0]
	node.Refuse(wire.Code_CODE_UNAVAILABLE)
	node.IsCutOff.Store(true)
	status := sendRequest(t, node, "GET /v1/status", "").document
	require.Equal(t, map[string]any{"id": 0.0, "leader": "n1", "replicas": []any{"n1", "n2"}, "serving": false, "error": "unavailable: refused"},
		status["partitions"].([]any)[0])
	require.Subset(t, status["nodes"].([]any)[0], map[string]any{"liveness": "up"})
	require.Subset(t, status["nodes"].([]any)[1], map[string]any{"liveness": "down"})
	require.Subset(t, status, map[string]any{"activations": nil})
	activity := sendRequest(t, node, "GET /v1/activity", "").document
	require.Equal(t, map[string]any{"id": 0.0, "error": "unavailable: refused"}, activity["partitions"].([]any)[0])
}

func TestURLOfARunningNodeIsNotChanged(t *testing.T) {
	node := servertest.StartCluster(t, 2).Nodes[0]
	answer := sendRequest(t, node, "POST /v1/nodes/n2/url", `{"url": "http://127.0.0.1:1"}`)
	requireProblem(t, answer, http.StatusBadRequest, "invalid_request", "the liveness of n2 is up, expected down")
	require.Zero(t, node.RequestCount.Load())
}
