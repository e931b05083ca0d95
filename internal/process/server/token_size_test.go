package server_test

import (
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestHeaderHoldsTheLargestSessionToken(t *testing.T) {
	const positionBytes = 12
	var vector session.Vector
	for partition := range group.ID((session.MaxTokenBytes - 1) / positionBytes) {
		vector = append(vector, session.Position{Partition: partition, Index: 1 << 63})
	}
	token := vector.Encode()
	require.Greater(t, len(token), session.MaxTokenBytes-positionBytes)

	node := servertest.StartCluster(t, 1).Nodes[0]
	response := sendRequest(t, node, queryRoute, queryJSON, "Session-Token", base64.RawURLEncoding.EncodeToString(token))
	require.Equal(t, http.StatusOK, response.status, response.text)
	require.Equal(t, token, node.LastRequest.Load().SessionToken)
}
