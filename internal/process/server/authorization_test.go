package server_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/wireconnect"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// expectedRoles states the policy a second time. A route that is not listed must be for administrators only.
var expectedRoles = map[string]access.Role{
	"POST /v1/commands/{module}/{handler}":                                    access.RoleSubmit,
	"POST /v1/queries/{module}/{handler}":                                     access.RoleRead,
	"POST /v1/modules":                                                        access.RoleDeploy,
	"POST /v1/modules/{module}/versions/{code_hash}/activate":                 access.RoleDeploy,
	"GET /v1/partitions/{partition}/proofs/{leaf_index}":                      access.RoleAudit,
	"POST /v1/partitions/{partition}/proofs/{leaf_index}/confirm":             access.RoleAudit,
	"GET /v1/partitions/{partition}/root":                                     access.RoleAudit,
	"GET /v1/partitions/{partition}/effects":                                  access.RoleAudit,
	"GET /v1/partitions/{partition}/feed":                                     access.RoleFeed,
	"GET /v1/partitions/{partition}/rows":                                     access.RoleFeed,
	"GET /v1/operator-actions":                                                access.RoleAudit,
	"POST /v1/read-log/flush":                                                 access.RoleAudit,
	"GET /v1/receipts/{command_id}":                                           access.RoleAudit,
	"GET /metrics":                                                            access.RoleMonitor,
	"GET /v1/process":                                                         access.RoleMonitor,
	"GET /v1/nodes":                                                           access.RoleMonitor,
	"GET /v1/process/restartable":                                             access.RoleMonitor,
	"GET /v1/partitions/{partition}/leaves/{leaf_index}/effect-key":           access.RoleAudit,
	"GET /v1/partitions/{partition}/decisions/{decider}/{decider_leaf_index}": access.RoleAudit,
	"GET /v1/partitions/{partition}/leaves/{leaf_index}/effects":              access.RoleAudit,
	"GET /v1/partitions/{partition}/payments":                                 access.RoleAudit,
	"GET /v1/jobs":                                                            access.RoleMonitor,
	"GET /v1/jobs/{target_module}/{name}/{job_id}":                            access.RoleMonitor,
	"GET /v1/partitions":                                                      access.RoleMonitor,
	"GET /v1/activity":                                                        access.RoleMonitor,
	"GET /v1/modules/{module}/openapi":                                        access.RoleAny,
	"GET /v1/token":                                                           access.RoleAny,
	"GET /v1/status":                                                          access.RoleAny,
	"GET /v1/modules":                                                         access.RoleAny,
	"GET " + wireconnect.QuorateServiceDescribeProcedure:                      access.RoleAny,
	"GET " + wireconnect.QuorateServiceStreamProcedure:                        access.RoleAny,
}

func newCredential(token string, role access.Role, modules ...string) *wire.Credential {
	hash := sha256.Sum256([]byte(token))
	return &wire.Credential{TokenHash: hash[:], Name: "test", Roles: []string{string(role)}, Modules: modules}
}

// addToken returns a token that node accepts.
func addToken(node *servertest.Node, role access.Role, modules ...string) string {
	token := fmt.Sprint(role, modules)
	node.Credentials.Merge([]*wire.Credential{newCredential(token, role, modules...)})
	return token
}

func sendWithToken(t *testing.T, node *servertest.Node, token, route, body string) reply {
	return sendRequest(t, node, route, body, "Authorization", "Bearer "+token)
}

func listRoutes(node *servertest.Node) map[string]string {
	routes, parameter := map[string]string{}, regexp.MustCompile(`\{\w+\}`)
	for _, pattern := range append(node.Server.ListRoutePatterns(), "GET /metrics", "GET /debug/pprof/",
		"GET "+wireconnect.QuorateServiceDescribeProcedure, "GET "+wireconnect.QuorateServiceStreamProcedure) {
		routes[pattern] = parameter.ReplaceAllString(strings.Replace(pattern, "{module}", "claims", 1), "1")
	}
	return routes
}

func TestEveryRouteRefusesEveryOtherRole(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.Refuse(wire.Code_CODE_OVERLOADED)
	revoked, expired := newCredential("revoked", access.RoleAdmin), newCredential("expired", access.RoleAdmin)
	revoked.Revoked, expired.ExpiresUnixNanos = true, time.Now().UnixNano()
	node.Credentials.Merge([]*wire.Credential{revoked, expired})
	routes := listRoutes(node)
	for pattern := range expectedRoles {
		require.Contains(t, routes, pattern)
	}
	for pattern, route := range routes {
		requireRefusal := func(token string, expectedStatus int) {
			requestCount, lastAction := node.RequestCount.Load(), node.Host.LastAction.Load()
			require.Equal(t, expectedStatus, sendWithToken(t, node, token, route, "{}").status, "%s with token %q", pattern, token)
			require.Equal(t, requestCount, node.RequestCount.Load(), pattern)
			require.Same(t, lastAction, node.Host.LastAction.Load(), pattern)
		}
		for _, token := range []string{"", "unknown", "revoked", "expired"} {
			requireRefusal(token, http.StatusUnauthorized)
		}
		for _, role := range access.Roles {
			if expected := expectedRoles[pattern]; role != expected && role != access.RoleAdmin && expected != access.RoleAny {
				requireRefusal(addToken(node, role), http.StatusForbidden)
				continue
			}
			status := sendWithToken(t, node, addToken(node, role), route, "{}").status
			require.NotContains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, status, "%s with role %s", pattern, role)
		}
	}
}

func TestRouteWithoutRolePanics(t *testing.T) {
	require.Panics(t, servertest.StartCluster(t, 1).Nodes[0].Server.GuardRouteWithoutRole)
}

func TestScopedTokenReachesOnlyItsModules(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	artifact := execution.CompressArtifact(&wire.Artifact{Manifest: wire.Marshal(schematest.NewManifest())})
	for _, request := range []struct {
		role        access.Role
		route, body string
	}{
		{access.RoleSubmit, submitRoute, schematest.ClaimJSON},
		{access.RoleRead, queryRoute, queryJSON},
		{access.RoleDeploy, "POST /v1/modules", string(artifact)},
		{access.RoleAudit, "GET /v1/partitions/1/proofs/0?tree_size=1", ""},
	} {
		requireProblem(t, sendWithToken(t, node, addToken(node, request.role, "other"), request.route, request.body), 403, "forbidden", "limited to modules other")
		answer := sendWithToken(t, node, addToken(node, request.role, "other", "claims"), request.route, request.body)
		require.Equal(t, http.StatusOK, answer.status, answer.text)
	}
	for _, route := range []string{"GET /v1/partitions/0/effects?gateway=bank", "GET /v1/operator-actions"} {
		requireProblem(t, sendWithToken(t, node, addToken(node, access.RoleAudit, "claims"), route, ""), 403, "forbidden", "covers all")
	}
}

func newStreamRequests() []*wire.Request {
	command := newCommand(nil)
	command.GetCommand().Module = "claims"
	return []*wire.Request{
		command, {Operation: &wire.Request_Query{Query: &wire.Query{Module: "claims"}}},
	}
}

func TestStreamChecksEveryRequest(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	for _, role := range access.Roles {
		for _, modules := range [][]string{nil, {"claims"}, {"other"}} {
			// Every other operation of the protocol, present or future, is refused.
			requests := newStreamRequests()
			operations := (&wire.Request{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
			for index := range operations.Len() {
				if request, field := (&wire.Request{}), operations.Get(index); field.Name() != "command" && field.Name() != "query" {
					request.ProtoReflect().Set(field, request.ProtoReflect().NewField(field))
					requests = append(requests, request)
				}
			}
			requestCount := node.RequestCount.Load()
			stream := openStream(t, node, addToken(node, role, modules...), requests...)
			for tag, response := range receiveResponses(t, stream, len(requests)) {
				expected := wire.Code_CODE_FORBIDDEN
				if tag < 2 && !slices.Contains(modules, "other") && (role == access.RoleAdmin || role == []access.Role{access.RoleSubmit, access.RoleRead}[tag]) {
					expected = wire.Code_CODE_OK
					requestCount++
				}
				require.Equal(t, expected, response.Code, "role %s, modules %v, request %v", role, modules, requests[tag])
			}
			require.Equal(t, requestCount, node.RequestCount.Load())
		}
	}
}

func publishCredentials(t *testing.T, cluster *servertest.Cluster, credentials ...*wire.Credential) {
	source := schematest.NewCatalog(schematest.NewManifest())
	source.Credentials = credentials
	compiled, err := catalog.Compile(source)
	require.NoError(t, err)
	cluster.Catalog.Store(compiled)
}

func TestRevocationReachesOpenStreamAndOutlivesOlderCatalog(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	node, valid := cluster.Nodes[0], newCredential("service", access.RoleSubmit)
	revoked := access.Clone(valid)
	revoked.Revoked = true

	// The node has not seen the token yet, and asks the control group.
	publishCredentials(t, cluster, valid)
	stream := openStream(t, node, "service", newCommand(nil))
	require.Equal(t, wire.Code_CODE_OK, receiveResponses(t, stream, 1)[0].Code)
	for _, published := range []*wire.Credential{revoked, valid} {
		publishCredentials(t, cluster, published)
		node.RefreshCatalog(func() {})
		require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{newCommand(nil)}}))
		require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, receiveResponses(t, stream, 1)[0].Code)
	}

	description := sendRequest(t, node, "POST "+wireconnect.QuorateServiceDescribeProcedure, "{}", "Content-Type", "application/json")
	require.Contains(t, description.text, "modules")
	require.NotContains(t, description.text, "credentials")
	require.Len(t, node.GetCatalog().GetCredentials(), 1)
}

func TestOperatorActionDoesNotRunWithoutRecord(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	node.ClockOffset.Store(1)
	node.Host.IsDiskFull.Store(true)
	requireProblem(t, sendRequest(t, node, "POST /v1/clock/confirm", ""), 503, "unavailable", "cannot record the action")
	require.EqualValues(t, 1, node.ClockOffset.Load())

	node.Host.IsDiskFull.Store(false)
	sendRequest(t, node, "POST /v1/groups/2/force-recovery", "")
	action := node.Host.LastAction.Load()
	require.Equal(t, []any{"POST /v1/groups/2/force-recovery", "initial", uint32(400)}, []any{action.Request, action.TokenName, action.Status})
	sendRequest(t, node, submitRoute, schematest.ClaimJSON)
	require.Same(t, action, node.Host.LastAction.Load())
}

func TestTokenRequestIsValidated(t *testing.T) {
	node := servertest.StartCluster(t, 1).Nodes[0]
	hash := fmt.Sprintf(`"token_hash": "%x"`, sha256.Sum256([]byte("new")))
	for body, expectedDetail := range map[string]string{
		`"name": "a", "roles": ["read"]`:                                   "token_hash is missing",
		hash + `, "name": "a b", "roles": ["read"]`:                        "name does not match",
		hash + `, "name": "a"`:                                             "roles has 0 entries",
		hash + `, "name": "a", "roles": ["any"]`:                           "roles[0] is unknown",
		hash + `, "name": "a", "roles": ["admin"], "modules": ["claims"]`:  "modules must be empty",
		hash + `, "name": "a", "roles": ["read"], "module": "claims"`:      `unknown object member name "module"`,
		hash + `, "name": "a", "expires_at": "2020-01-01T00:00:00Z"`:       "expires_at",
		hash + `, "name": "a", "roles": ["read"]} {"trailing": "document"`: "after top-level value",
	} {
		requireProblem(t, sendRequest(t, node, "POST /v1/tokens", "{"+body+"}"), 400, "invalid_request", expectedDetail)
	}
	require.Zero(t, node.RequestCount.Load())
	require.Equal(t, http.StatusOK, sendRequest(t, node, "POST /v1/tokens", "{"+hash+`, "name": "a", "roles": ["read"]}`).status)
	requireProblem(t, sendRequest(t, node, "POST /v1/tokens", "{"+hash+`, "name": "a", "roles": ["admin"]}`), 422, "id_conflict", "another name")
}

func TestRestartNeedsSpareVoterInEveryGroup(t *testing.T) {
	node := servertest.StartCluster(t, 5).Nodes[0]
	route := fmt.Sprintf("POST /v1/process/%s/restart", sendRequest(t, node, "GET /v1/process", "").document["process_id"])
	setCurrentNodes := func(lastPartition ...uint32) {
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			status := &wire.PartitionStatus{CurrentNodes: []uint32{1, 2, 3, 4, 5}}
			if request.Group == servertest.PartitionCount-1 {
				status.CurrentNodes = slices.Clone(lastPartition)
			}
			respond(&wire.Response{Detail: &wire.Response_PartitionStatus{PartitionStatus: status}})
		})
	}
	setCurrentNodes(1, 2, 3)
	requireProblem(t, sendRequest(t, node, route, ""), 503, "unavailable", "partition 2 has no spare voter")
	setCurrentNodes(1, 2, 3, 4)
	require.Equal(t, http.StatusOK, sendRequest(t, node, "POST /v1/process/earlier/restart", "").status)
	require.Zero(t, node.Host.RestartCount.Load())
	require.Equal(t, http.StatusOK, sendRequest(t, node, route, "").status)
	require.EqualValues(t, 1, node.Host.RestartCount.Load())
}
