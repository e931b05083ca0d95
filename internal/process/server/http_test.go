package server_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

const (
	commandID   = "01946f3a-7c00-7abc-8def-0123456789ab"
	submitRoute = "POST /v1/commands/claims/submit"
	queryRoute  = "POST /v1/queries/claims/get"
	queryJSON   = `{"member_id":"r01/M17"}`
)

type reply struct {
	status   int
	header   http.Header
	text     string
	document map[string]any
}

// sendRequest sends route, "METHOD /path". headers are name, value pairs that replace the defaults.
func sendRequest(t testing.TB, node *servertest.Node, route, body string, headers ...string) reply {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, node.URL+path, strings.NewReader(body))
	require.NoError(t, err)
	headers = append([]string{"Authorization", "Bearer " + servertest.Token, "Idempotency-Key", commandID}, headers...)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	answer := reply{status: response.StatusCode, header: response.Header, text: string(text)}
	if strings.HasSuffix(response.Header.Get("Content-Type"), "json") {
		require.NoError(t, json.Unmarshal(text, &answer.document))
	}
	return answer
}

func requireProblem(t *testing.T, answer reply, status int, code, detail string) {
	t.Helper()
	require.Equal(t, status, answer.status, answer.text)
	require.Equal(t, "application/problem+json", answer.header.Get("Content-Type"))
	require.EqualValues(t, status, answer.document["status"])
	require.Equal(t, code, answer.document["code"])
	require.Contains(t, answer.document["detail"], detail)
}

func TestCommandReturnsReceiptAndReplays(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	first := sendRequest(t, node, submitRoute, schematest.ClaimJSON, "Quorate-Priority", "batch")
	require.Equal(t, http.StatusOK, first.status, first.text)
	require.Contains(t, first.text, `{"result":`+schematest.ClaimJSON+`,"session_token":"`)
	require.Contains(t, first.text, `"receipt":{"command_id":"`+commandID+`","partition":1,"epoch":"1152921504606846977","log_index":1,"leaf_index":0,"tree_size":1,"audit_root":"`)
	require.Empty(t, first.header.Get("Idempotent-Replayed"))
	require.True(t, node.LastRequest.Load().BatchPriority)

	// Marshalling a map sorts the keys. The padding reaches the largest accepted size.
	reordered, err := json.Marshal(first.document["result"])
	require.NoError(t, err)
	retry := sendRequest(t, node, submitRoute, string(reordered)+strings.Repeat(" ", 1<<20-len(reordered)))
	require.Equal(t, first.text, retry.text)
	require.Equal(t, "true", retry.header.Get("Idempotent-Replayed"))

	query := sendRequest(t, node, queryRoute+"?consistency=session", queryJSON, "Session-Token", first.document["session_token"].(string))
	require.Equal(t, map[string]any{"result": map[string]any{"member_id": "r01/M17"}, "session_token": first.document["session_token"]}, query.document)
	require.True(t, node.LastRequest.Load().GetQuery().SessionConsistency)
	require.NotEmpty(t, node.LastRequest.Load().SessionToken)
}

func TestRejectionReplacesResult(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Rejection: &wire.Rejection{Code: "not_covered", Message: `a "quote"`}, Receipt: &wire.Receipt{}})
	})
	answer := sendRequest(t, node, submitRoute, schematest.ClaimJSON)
	require.Equal(t, map[string]any{"code": "not_covered", "message": `a "quote"`}, answer.document["rejection"])
	require.NotContains(t, answer.document, "result")
	require.Contains(t, answer.document, "receipt")
}

func TestInvalidRequestsNeverReachTheBackend(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for _, test := range []struct {
		route, body  string
		headers      []string
		status       int
		code, detail string
	}{
		{submitRoute, schematest.ClaimJSON, []string{"Authorization", "Bearer wrong"}, 401, "unauthenticated", "Authorization"},
		{"GET /metrics", "", []string{"Authorization", ""}, 401, "unauthenticated", ""},
		{"GET /absent", "", []string{"Authorization", ""}, 401, "unauthenticated", ""},
		{"GET /absent", "", nil, 404, "not_found", "no route"},
		{"GET /v1/commands/claims/submit", "", nil, 405, "invalid_request", "expected POST"},
		{"POST /v1/commands/absent/submit", "{}", nil, 404, "not_found", "not deployed"},
		{"POST /v1/commands/claims/record", "{}", nil, 404, "not_found", "no command"},
		{submitRoute, schematest.ClaimJSON, []string{"Idempotency-Key", ""}, 400, "invalid_request", "Idempotency-Key"},
		{submitRoute, schematest.ClaimJSON, []string{"Idempotency-Key", strings.Replace(commandID, "7abc", "4abc", 1)}, 400, "invalid_request", "UUIDv7"},
		{submitRoute, schematest.ClaimJSON, []string{"Session-Token", "AA=="}, 400, "invalid_request", "base64url"},
		{submitRoute, schematest.ClaimJSON, []string{"Session-Token", "AQE"}, 400, "invalid_request", "malformed"},
		{submitRoute, schematest.ClaimJSON, []string{"Quorate-Priority", "high"}, 400, "invalid_request", "Quorate-Priority"},
		{submitRoute, `{"claim_id":1}`, nil, 400, "invalid_request", "field claim_id"},
		{submitRoute, strings.Repeat(" ", 1<<20+1), nil, 413, "too_large", "1048576"},
		{submitRoute, strings.Repeat(" ", 10<<20), nil, 413, "too_large", "1048576"},
		{queryRoute + "?consistency=weak", queryJSON, nil, 400, "invalid_request", "consistency"},
		{"GET /v1/partitions/3/root", "", nil, 404, "not_found", "partition 3"},
		{"GET /v1/partitions/x/root", "", nil, 400, "invalid_request", "partition"},
		{"GET /v1/partitions/0/root?tree_size=0", "", nil, 400, "invalid_request", "tree_size"},
		{"GET /v1/partitions/0/proofs/-1", "", nil, 400, "invalid_request", "leaf_index"},
		{"GET /v1/partitions/0/effects?gateway=" + strings.Repeat("g", 1000), "", nil, 400, "invalid_request", "gateway has 1000 bytes"},
		{"POST /v1/partitions/0/effects", `{"action":"resume"}`, nil, 400, "invalid_request", "field gateway is missing"},
		{"POST /v1/partitions/0/effects", `{"gateway":"bank","action":"delete"}`, nil, 400, "invalid_request", "field action"},
		{"POST /v1/partitions/0/effects", `{"gateway":"bank","action":"pause","x":1}`, nil, 400, "invalid_request", "field x"},
		{"POST /v1/groups/65535/force-recovery", "", nil, 404, "not_found", "partition"},
	} {
		requireProblem(t, sendRequest(t, node, test.route, test.body, test.headers...), test.status, test.code, test.detail)
	}
	require.Zero(t, node.RequestCount.Load())
}

func TestBackendCodesBecomeProblems(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for code, expected := range map[wire.Code]struct {
		status           int
		name, retryAfter string
	}{
		wire.Code_CODE_FORBIDDEN:       {403, "forbidden", ""},
		wire.Code_CODE_SESSION_LOST:    {409, "session_lost", ""},
		wire.Code_CODE_TOO_OLD:         {410, "too_old", ""},
		wire.Code_CODE_ID_CONFLICT:     {422, "id_conflict", ""},
		wire.Code_CODE_CLOCK_SKEW:      {425, "clock_skew", "1"},
		wire.Code_CODE_OVERLOADED:      {429, "overloaded", "1"},
		wire.Code_CODE_NOT_LEADER:      {503, "unavailable", "1"},
		wire.Code_CODE_OUTCOME_UNKNOWN: {504, "outcome_unknown", "1"},
		99:                             {504, "outcome_unknown", "1"},
	} {
		node.Refuse(code)
		answer := sendRequest(t, node, submitRoute, schematest.ClaimJSON)
		requireProblem(t, answer, expected.status, expected.name, "refused")
		require.Equal(t, expected.retryAfter, answer.header.Get("Retry-After"))
	}
}

func TestRetryAfterIsTheRetryDelayRoundedUp(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for delayMillis, expected := range map[uint32]string{0: "1", 100: "1", 1000: "1", 1001: "2", 3000: "3"} {
		node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
			respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: delayMillis})
		})
		header := sendRequest(t, node, submitRoute, schematest.ClaimJSON).header
		require.Equal(t, expected, header.Get("Retry-After"))
		require.Equal(t, delayMillis > 0, header.Get("Quorate-Excess-Load") == "true")
	}
}

func TestNodeWithoutCatalogIsUnavailable(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node := cluster.Nodes[0]
	require.Equal(t, http.StatusOK, sendRequest(t, node, "GET /readyz", "", "Authorization", "").status)
	cluster.Catalog.Store(nil)
	node.Catalog.Store(nil)
	for _, route := range []string{submitRoute, "GET /v1/modules", "GET /readyz"} {
		requireProblem(t, sendRequest(t, node, route, schematest.ClaimJSON), 503, "unavailable", "")
	}
	require.Equal(t, http.StatusOK, sendRequest(t, node, "GET /healthz", "", "Authorization", "").status)
	require.Equal(t, "up 1\n", sendRequest(t, node, "GET /metrics", "").text)
}

func TestLaggingCatalogIsRefreshed(t *testing.T) {
	cluster := servertest.StartCluster(t, 2)
	second := schematest.NewManifest()
	second.Handlers[1].Name, second.Handlers[0].Result[0].Name = "find", "renamed"
	cluster.Deploy(t, schematest.NewManifest(), second)
	require.Equal(t, http.StatusOK, sendRequest(t, cluster.Nodes[0], "POST /v1/queries/claims/find", queryJSON).status)
	require.Contains(t, sendRequest(t, cluster.Nodes[1], submitRoute, schematest.ClaimJSON).document["result"], "renamed")
}

func TestLaggingCatalogDoesNotRestrictACommand(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node, withNote := cluster.Nodes[0], schematest.NewManifestWithNote()
	cluster.Deploy(t, withNote, schematest.NewManifest())
	node.Catalog.Store(cluster.Catalog.Load())
	cluster.Deploy(t, withNote, schematest.NewManifest(), withNote)
	require.Equal(t, http.StatusOK, sendRequest(t, node, submitRoute, `{"note":"",`+schematest.ClaimJSON[1:]).status)
	require.NotEmpty(t, node.LastRequest.Load().GetCommand().FieldPresence)
}

func TestUndecodableResultIsOutcomeUnknown(t *testing.T) {
	t.Parallel()
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Receipt: &wire.Receipt{CodeHash: schematest.GetCodeHash(7)}})
	})
	requireProblem(t, sendRequest(t, node, submitRoute, schematest.ClaimJSON), 504, "outcome_unknown", "code hash")
}

func TestStatusAnswersWithoutSilentPartitions(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 2)
	cluster.Leaders[1].Store(0)
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		if request.Group != 1 {
			respond(cluster.Execute(request))
		}
	})
	partitions := sendRequest(t, cluster.Nodes[0], "GET /v1/status", "").document["partitions"]
	require.Len(t, partitions, servertest.PartitionCount)
	require.Subset(t, partitions.([]any)[0], map[string]any{"id": 0.0, "leader": "n1", "replicas": []any{"n1", "n2"}, "serving": true})
	require.Subset(t, partitions.([]any)[1], map[string]any{"id": 1.0, "leader": "", "serving": false, "error": "unavailable: no response within 500ms"})
}
