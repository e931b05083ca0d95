package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestTokenRequestIsParsedStrictly(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	prefix := `{"token_hash": "` + strings.Repeat("1", 64) + `", "name": "reader", "roles": ["read"]`
	for suffix, expected := range map[string]string{
		`, "roles": ["admin"]}`: "duplicate", `, "ROLES": ["admin"]}`: "ROLES", `, "modules": null}`: "field modules is null", `}{}`: "after top-level value",
	} {
		requireProblem(t, sendRequest(t, node, "POST /v1/tokens", prefix+suffix), http.StatusBadRequest, "invalid_request", expected)
	}
}

func TestEmptyListOfModulesGrantsNoToken(t *testing.T) {
	body := `{"name": "service", "roles": ["read"], "modules": [], "token_hash": "0101010101010101010101010101010101010101010101010101010101010101"}`
	answer := sendRequest(t, servertest.StartCluster(t, 1).Nodes[0], "POST /v1/tokens", body)
	requireProblem(t, answer, http.StatusBadRequest, "invalid_request", "modules is empty")
}
