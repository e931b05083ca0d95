package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestFeedIsNotEnabledUnderProtocol1(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	requireProblem(t, sendRequest(t, node, "POST /v1/partitions/1/feed/enable", ""), http.StatusBadRequest, "invalid_request", "protocol version 2")
	require.Zero(t, node.RequestCount.Load())
}
