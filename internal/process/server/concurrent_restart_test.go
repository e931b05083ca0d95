package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestSecondRestartIsRefusedWhileLeadersStillCountTheFirstNode(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	for index, expected := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		node := cluster.Nodes[index]
		node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
			respond(&wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: &wire.PartitionStatus{CurrentNodes: []uint32{1, 2, 3}}}})
		})
		processID := sendRequest(t, node, "GET /v1/process", "").document["process_id"]
		require.Equal(t, expected, sendRequest(t, node, fmt.Sprintf("POST /v1/process/%s/restart", processID), "").status)
	}
}
