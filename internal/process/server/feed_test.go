package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestFeedAndItsRoleAreRefusedUnderProtocol1(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for route, body := range map[string]string{
		"GET /v1/partitions/1/feed?from=start":          "",
		"GET /v1/partitions/1/rows?table=member/claims": "",
		"POST /v1/partitions/1/feed/enable":             "",
		"POST /v1/tokens":                               fmt.Sprintf(`{"token_hash": "%064x", "name": "warehouse", "roles": ["feed"]}`, 1),
	} {
		requireProblem(t, sendRequest(t, node, route, body), http.StatusBadRequest, "invalid_request", "protocol version 2")
	}
	require.Zero(t, node.RequestCount.Load())
}
