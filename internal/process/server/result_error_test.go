package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestCommittedBinaryStringIsAnErrorBesideItsReceipt(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Result: []byte("\x0a\x01\xff"), Receipt: &wire.Receipt{CodeHash: schematest.GetCodeHash(0)}})
	})
	answer := sendRequest(t, node, submitRoute, schematest.ClaimJSON)
	require.Equal(t, http.StatusOK, answer.status)
	require.Contains(t, answer.document["result_error"], "field claim_id: string is not valid UTF-8")
	require.NotContains(t, answer.document, "result")
	require.Contains(t, answer.document, "receipt")
}
