package server_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestHalfClosedConnectionIsNotReportedAsATimeout(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(*wire.Request, func(*wire.Response)) {})
	method, path, _ := strings.Cut(submitRoute, " ")
	request, err := http.NewRequest(method, node.URL+path, strings.NewReader(schematest.ClaimJSON))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + servertest.Token}, "Idempotency-Key": {commandID}}
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "outcome_unknown")
	require.Contains(t, string(response), "closed its side of the connection")
}
