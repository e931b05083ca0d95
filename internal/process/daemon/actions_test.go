package daemon

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestAcknowledgedActionOutlivesItsNode(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	startNodes(nodes...)
	_, created, err := nodes[0].newClient(nodes[0].token).CreateToken(t.Context(), client.TokenRequest{Name: "reports", Roles: []string{"read"}})
	require.NoError(t, err)
	nodes[0].stop()

	actions, err := nodes[1].newClient(nodes[1].token).ListOperatorActions(t.Context(), "")
	require.NoError(t, err)
	require.NotEmpty(t, actions)
	last := actions[len(actions)-1]
	require.Equal(t, http.StatusOK, last.Status)
	require.Contains(t, last.Detail, created.ID)
	require.NotZero(t, last.LeafIndex)
}

func TestFailedActionDoesNotWaitForItsRecordInAnOutage(t *testing.T) {
	// This host has no node, so an attempt to replicate the record would panic.
	h := &host{actionSpool: &actionSpool{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}}
	h.isReplicationFailing.Store(true)
	action := &wire.OperatorAction{Id: []byte{1}, Status: http.StatusBadRequest}
	require.ErrorContains(t, h.EndAction(t.Context(), action), "not replicated")
	require.FileExists(t, h.getPath(action))
}

func TestRecoveryActionWithoutAMajorityOutlivesItsNode(t *testing.T) {
	nodes := createNodes(t, 5, nil)
	startNodes(nodes...)
	for _, node := range nodes[2:] {
		node.stop()
	}
	const request = "POST /v1/clock/confirm"
	// A copy that a busy machine delays is given up, so the action is repeated until one exists.
	require.Eventually(t, func() bool {
		statusCode, _ := nodes[0].sendRequest(http.MethodPost, "/v1/clock/confirm", nodes[0].token)
		paths, _ := (&actionSpool{directory: nodes[1].ConfigPath + ".actions"}).listActionFiles()
		return statusCode == http.StatusOK && len(paths) > 0
	}, testTimeout, pollInterval)
	nodes[0].stop()
	startNodes(nodes[2:]...)
	admin := nodes[1].newClient(nodes[1].token)
	require.Eventually(t, func() bool {
		actions, _ := admin.ListOperatorActions(t.Context(), "")
		return len(actions) > 0 && actions[0].Request == request && actions[0].Node == "n1" && actions[0].Status == http.StatusOK
	}, testTimeout, pollInterval)
}
