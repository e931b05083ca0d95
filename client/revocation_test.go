package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// The status lists all four nodes as up, as it does in the first seconds of a split.
func TestRevocationSucceedsOnlyIfAMajorityOfNodesConfirmsIt(t *testing.T) {
	for confirmingCount, expectsSuccess := range map[int]bool{2: false, 3: true} {
		var nodes []map[string]string
		for index := range 4 {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if index >= confirmingCount {
					w.Header().Set("Content-Type", "application/problem+json")
					w.WriteHeader(http.StatusForbidden)
					fmt.Fprint(w, `{"code": "forbidden"}`)
					return
				}
				_ = json.NewEncoder(w).Encode(map[string]any{
					"replicated": true, "control": map[string]string{"leader": "n1"}, "nodes": nodes, "tokens": []client.Token{{ID: "leaked", Revoked: true}},
				})
			}))
			t.Cleanup(server.Close)
			nodes = append(nodes, map[string]string{"id": fmt.Sprint("n", index+1), "url": server.URL, "liveness": "up"})
		}
		connection, err := client.New(client.Config{URLs: []string{nodes[0]["url"]}, Token: "admin", DisableDirectRouting: true})
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		if err = connection.RevokeTokenEverywhere(t.Context(), "leaked"); expectsSuccess {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "node n3 may accept the token")
		}
	}
}

func TestRotationWithUnknownOutcomeReturnsTheSecret(t *testing.T) {
	var registered atomic.Pointer[client.TokenRequest]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request client.TokenRequest
		if r.URL.Path == "/v1/tokens" && json.NewDecoder(r.Body).Decode(&request) == nil && registered.CompareAndSwap(nil, &request) {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.Header().Set("Quorate-Direct", "true")
		w.WriteHeader(http.StatusUnauthorized)
		fmt.Fprint(w, `{"status": 401, "code": "unauthenticated"}`)
	}))
	t.Cleanup(server.Close)
	connection, err := client.New(client.Config{URLs: []string{server.URL}, Token: "admin", DisableDirectRouting: true})
	require.NoError(t, err)
	t.Cleanup(connection.Close)

	secret, _, err := connection.CreateToken(t.Context(), client.TokenRequest{Replaces: "own"})
	require.Equal(t, client.CodeOutcomeUnknown, client.GetCode(err))
	require.EqualValues(t, registered.Load().TokenHash, sha256.Sum256([]byte(secret)))
	secret, _, err = connection.CreateToken(t.Context(), client.TokenRequest{Replaces: "own"})
	require.Equal(t, client.CodeUnauthenticated, client.GetCode(err))
	require.Empty(t, secret)
}
