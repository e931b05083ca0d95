package daemon

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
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
