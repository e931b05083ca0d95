package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// submitAccepted requires that the handler does not reject the command.
func submitAccepted(t *testing.T, clusterClient *client.Client, module, name, request string) *client.Result {
	t.Helper()
	result, err := clusterClient.Submit(t.Context(), client.Command{Module: module, Name: name, Request: request})
	require.NoError(t, err)
	require.Nil(t, result.Rejection)
	return result
}
