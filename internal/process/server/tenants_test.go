package server_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/issuer"
	"github.com/nivara-health/quorate/internal/process/issuer/issuertest"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

var allTenantRoles = []string{"submit", "read", "audit", "feed"}

// addTenantToken returns a token, named name, with every role that a tenant can have.
func addTenantToken(node *servertest.Node, name, tenant string) string {
	hash := sha256.Sum256([]byte(name))
	node.Credentials.Merge([]*wire.Credential{{TokenHash: hash[:], Name: name, Roles: access.QualifyRoles(allTenantRoles, tenant)}})
	return name
}

func TestEveryOtherRouteRefusesATenant(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Refuse(wire.Code_CODE_OVERLOADED)
	token, openRoutes := addTenantToken(node, "clinic", "P1"), []string{
		"POST /v1/commands/{module}/{handler}", "POST /v1/queries/{module}/{handler}", "GET /v1/partitions/{partition}/feed",
		"GET /v1/partitions/{partition}/proofs/{leaf_index}", "POST /v1/partitions/{partition}/proofs/{leaf_index}/confirm",
		"GET /v1/modules", "GET /v1/modules/{module}/openapi", "GET /v1/token",
		"GET " + wireconnect.QuorateServiceDescribeProcedure, "GET " + wireconnect.QuorateServiceStreamProcedure,
	}
	for pattern, route := range listRoutes(node) {
		requestCount := node.RequestCount.Load()
		answer := sendWithToken(t, node, token, route, "{}")
		if slices.Contains(openRoutes, pattern) {
			require.NotContains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, answer.status, pattern)
			continue
		}
		requireProblem(t, answer, http.StatusForbidden, "forbidden", "has a tenant")
		require.Equal(t, requestCount, node.RequestCount.Load(), pattern)
	}
	requireProblem(t, sendWithToken(t, node, token, "GET /v1/partitions/0/feed?from=start&table=member/claims", ""), 403, "forbidden", "has a tenant")

	hash := sha256.Sum256([]byte("reader"))
	node.Credentials.Merge([]*wire.Credential{{TokenHash: hash[:], Name: "reader", Roles: access.QualifyRoles([]string{"read"}, "P1")}})
	requireProblem(t, sendWithToken(t, node, "reader", submitRoute, schematest.ClaimJSON), 403, "forbidden", "does not have role submit")
}

func TestRequestsGetTheCallerOfTheirToken(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	token, expected := addTenantToken(node, "clinic", "P1"), []byte(wire.NewCaller("clinic", "P1", allTenantRoles))
	for route, body := range map[string]string{submitRoute: schematest.ClaimJSON, queryRoute: queryJSON} {
		require.Equal(t, http.StatusOK, sendWithToken(t, node, token, route, body).status)
		require.Equal(t, expected, node.LastRequest.Swap(nil).Caller)
	}
	for _, request := range newStreamRequests() {
		request.Caller = wire.NewCaller("initial", "", []string{"admin"})
		require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, openStream(t, node, token, request), 1)[0].Code)
		require.Equal(t, expected, node.LastRequest.Swap(nil).Caller)
	}
}

func TestTenantGetsOnlyTheProofsOfItsOwnCommands(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	token, own := addTenantToken(node, "clinic", "P1"), wire.NewCaller("colleague", "P1", []string{"submit"})
	clientID, sentID := [16]byte{6: 0x70}, [16]byte{6: 0x80}
	for index, leaf := range []audit.Leaf{
		{Kind: audit.KindCommand, CommandID: clientID, Caller: own},
		{Kind: audit.KindCommand, CommandID: clientID, Caller: wire.NewCaller("clinic", "P10", []string{"submit"})},
		{Kind: audit.KindCommand, CommandID: clientID, Caller: wire.NewCaller("P1", "", []string{"admin"})},
		{Kind: audit.KindCommand, CommandID: clientID},
		{Kind: audit.KindCommand, CommandID: sentID, Caller: own},
		{Kind: audit.KindEffectResult, CommandID: clientID, Caller: own},
		{Kind: audit.KindEffectResults, MaskedResults: []audit.ResultID{{1}, {2}}},
	} {
		node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
			respond(&wire.Response{Detail: &wire.Response_Proof{Proof: &wire.Proof{Leaf: leaf.Append(nil)}}})
		})
		for route, body := range map[string]string{"GET /v1/partitions/0/proofs/0": "", "POST /v1/partitions/0/proofs/0/confirm": `{"response":{"result":{}}}`} {
			if answer := sendWithToken(t, node, token, route, body); index == 0 {
				require.Equal(t, http.StatusOK, answer.status, answer.text)
			} else {
				requireProblem(t, answer, http.StatusForbidden, "forbidden", "is not that of a command that this tenant has submitted")
			}
		}
	}
}

func TestTokenWithTenantIsValidated(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	postToken := func(fields string) reply {
		hash := sha256.Sum256([]byte(fields))
		return sendRequest(t, node, "POST /v1/tokens", fmt.Sprintf(`{"token_hash":%q,%s}`, hex.EncodeToString(hash[:]), fields))
	}
	const valid = `"name":"clinic","roles":["submit","claims:approver"],"tenant":"r05/P1"`
	for fields, expected := range map[string]string{
		`"roles":["submit"],"tenant":""`:                                 "tenant has 0 bytes",
		`"roles":["submit"],"tenant":null`:                               "tenant is null",
		`"roles":["submit"],"tenant":"P1\r"`:                             "control character",
		`"roles":["submit"],"tenant":"` + strings.Repeat("P", 256) + `"`: "tenant has 256 bytes",
		`"roles":["admin"],"tenant":"P1"`:                                "covers all tenants",
		`"roles":["read","deploy"],"tenant":"P1"`:                        "roles[1] is deploy",
		`"roles":["monitor"],"tenant":"P1"`:                              "covers all tenants",
		`"roles":["submit@P1"]`:                                          "roles[0] is unknown",
		`"roles":["approver"]`:                                           "NAMESPACE:NAME",
		`"tenant":"P1"`:                                                  "roles has 0 entries",
	} {
		requireProblem(t, postToken(`"name":"clinic",`+fields), 400, "invalid_request", expected)
	}
	created := postToken(valid)
	require.Contains(t, created.text, `"roles":["submit","claims:approver"],"tenant":"r05/P1"`)
	rotation := fmt.Sprintf(`"replaces":%q`, created.document["id"])
	requireProblem(t, postToken(rotation+`,"tenant":"r05/P2"`), 400, "invalid_request", "tenant must be absent")
	require.Contains(t, postToken(rotation).text, `"tenant":"r05/P1"`)
}

func TestTenantOverItsRateIsRefusedAlone(t *testing.T) {
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 1 }).Nodes[0]
	// The body costs 256 requests, so no stall of this test lets the tenant recover.
	flooding := addTenantToken(node, "flooding", "P1")
	require.Equal(t, http.StatusOK, sendWithToken(t, node, flooding, queryRoute, queryJSON+strings.Repeat(" ", 1<<20-len(queryJSON))).status)
	refusal := sendWithToken(t, node, addTenantToken(node, "colleague", "P1"), queryRoute, queryJSON)
	requireProblem(t, refusal, http.StatusTooManyRequests, "overloaded", "tenant_requests_per_second")
	require.NotEqual(t, "1", refusal.header.Get("Retry-After"))
	require.Equal(t, http.StatusOK, sendWithToken(t, node, addTenantToken(node, "other", "P2"), queryRoute, queryJSON).status)
	for range 5 {
		require.Equal(t, http.StatusOK, sendRequest(t, node, queryRoute, queryJSON).status)
	}

	// Opening the stream is charged too, so its first requests may be refused.
	stream := openStream(t, node, addTenantToken(node, "streaming", "P3"))
	for isAdmitted := false; !isAdmitted; {
		require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(make([]byte, 1<<20))}}))
		isAdmitted = receiveResponses(t, stream, 1)[0].Code == wire.Code_CODE_OK
	}
	requestCount := node.RequestCount.Load()
	require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(nil)}}))
	response := receiveResponses(t, stream, 1)[0]
	require.Equal(t, []any{wire.Code_CODE_OVERLOADED, true, requestCount}, []any{response.Code, response.AtCapacity, node.RequestCount.Load()})
	require.Greater(t, node.Server.GetTenantRefusalCount(), uint64(1))
}

func TestIndexReadsCountTowardTheRateOfTheirTenant(t *testing.T) {
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.TenantRequestsPerSecond = 1000 }).Nodes[0]
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE, Message: "a partition is down", IndexReadCount: 1_000_000})
	})
	token := addTenantToken(node, "scanning", "P1")
	requireProblem(t, sendWithToken(t, node, token, queryRoute, queryJSON), http.StatusServiceUnavailable, "unavailable", "a partition is down")
	requireProblem(t, sendWithToken(t, node, token, queryRoute, queryJSON), http.StatusTooManyRequests, "overloaded", "tenant_requests_per_second")

	stream := openStream(t, node, addTenantToken(node, "streaming", "P2"))
	for _, expectedCode := range []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED} {
		require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{Operation: &wire.Request_Query{Query: &wire.Query{}}}}}))
		require.Equal(t, expectedCode, receiveResponses(t, stream, 1)[0].Code)
	}
}

func startNodeWithIssuer(t *testing.T) (*servertest.Node, *issuertest.Issuer) {
	mock := issuertest.Start(t)
	verifier := issuer.NewVerifier(issuer.Options{OIDC: mock.GetConfig(), GetTime: time.Now, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, verifier.RefreshKeys(t.Context()))
	node := servertest.StartConfiguredCluster(t, 1, func(config *server.Config) { config.Issuer = verifier }).Nodes[0]
	return node, mock
}

func TestOIDCTokenIsATenantsToken(t *testing.T) {
	node, mock := startNodeWithIssuer(t)
	token := mock.IssueToken("P1", map[string]any{"roles": []string{"read", "admin"}})
	require.Equal(t, http.StatusOK, sendWithToken(t, node, token, queryRoute, queryJSON).status)
	require.Equal(t, []byte(wire.NewCaller("oidc:user", "P1", []string{"read"})), node.LastRequest.Load().Caller)
	require.Contains(t, sendWithToken(t, node, token, "GET /v1/token", "").text, `"name":"oidc:user","roles":["read"],"tenant":"P1"`)
	requireProblem(t, sendWithToken(t, node, token, "GET /v1/status", ""), 403, "forbidden", "has a tenant")
	requireProblem(t, sendWithToken(t, node, mock.IssueToken("", nil), queryRoute, queryJSON), 401, "unauthenticated", "claim tenant")

	mock.IsDown.Store(true)
	mock.AddKey()
	requireProblem(t, sendWithToken(t, node, mock.IssueToken("P1", nil), queryRoute, queryJSON), 503, "unavailable", "signing key")
}

func TestStreamRenewsItsTokenOnlyForTheSameTenant(t *testing.T) {
	node, mock := startNodeWithIssuer(t)
	for token, expected := range map[string]connect.Code{
		mock.IssueToken("P2", nil): connect.CodeUnavailable, servertest.Token: connect.CodeUnavailable, "unknown": connect.CodeUnauthenticated,
	} {
		stream, renewed := openStream(t, node, mock.IssueToken("P1", nil)), mock.IssueToken("P1", map[string]any{"sub": "renewed"})
		require.NoError(t, stream.Send(&wire.RequestBatch{RenewedToken: renewed, Requests: []*wire.Request{newCommand(nil)}}))
		require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)
		require.Equal(t, "oidc:renewed", string(wire.Caller(node.LastRequest.Swap(nil).Caller).GetSubject()))

		_ = stream.Send(&wire.RequestBatch{RenewedToken: token, Requests: []*wire.Request{newCommand(nil)}}) // Receive reports a failure.
		require.Equal(t, expected, connect.CodeOf(receiveEnd(stream)))
		require.Nil(t, node.LastRequest.Load())
	}
}

func TestClientSendsItsNewTokenOnOpenStreams(t *testing.T) {
	node, mock := startNodeWithIssuer(t)
	connection, err := client.New(client.Config{URLs: []string{node.URL}, Token: mock.IssueToken("P1", nil), RequestTimeout: time.Minute})
	require.NoError(t, err)
	defer connection.Close()
	for index, tenant := range []string{"P1", "P1", "P1", "P2"} {
		subject := fmt.Sprint("user", index)
		require.NoError(t, connection.SetToken(mock.IssueToken(tenant, map[string]any{"sub": subject, "roles": "read"})))
		_, err := connection.Query(t.Context(), client.Query{Module: "claims", Name: "get", Request: []byte(queryJSON)})
		require.NoError(t, err)
		require.Equal(t, []byte(wire.NewCaller("oidc:"+subject, tenant, []string{"read"})), node.LastRequest.Load().Caller)
	}
}

func TestBearerTokenMayFollowSeveralSpaces(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	require.Equal(t, http.StatusOK, sendRequest(t, node, "GET /v1/token", "", "Authorization", "bearer   "+servertest.Token).status)
}
