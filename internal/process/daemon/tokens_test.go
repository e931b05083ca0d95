package daemon

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/access"
)

func (n *testNode) waitForStatus(expected int, token string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		statusCode, _ := n.sendRequest(http.MethodGet, "/metrics", token)
		return statusCode == expected
	}, testTimeout, pollInterval, "node %s, status %d", n.ID, expected)
}

func TestHalfOfTheNodesLearnOfARevocationThroughTheArchive(t *testing.T) {
	nodes := createNodes(t, 2, nil)
	startNodes(nodes...)
	admin := nodes[0].newClient(nodes[0].token)
	secret, created, err := admin.CreateToken(t.Context(), client.TokenRequest{Name: "leaked", Roles: []string{"monitor"}})
	require.NoError(t, err)
	nodes[1].waitForStatus(http.StatusOK, secret)
	nodes[1].stop()
	revocation, err := admin.RevokeToken(t.Context(), nodes[0].URL, created.ID)
	require.NoError(t, err)
	require.False(t, revocation.Replicated)
	nodes[0].stop()
	nodes[1].start()
	nodes[1].waitForStatus(http.StatusOK, nodes[1].token)
	nodes[1].waitForStatus(http.StatusUnauthorized, secret)
}

func TestTokensOutliveControlGroupOutageAndOldDisks(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	startNodes(nodes...)
	survivor, initialToken := nodes[0], nodes[0].token
	initialHash := sha256.Sum256([]byte(initialToken))

	// Rotate the initial token.
	adminToken, rotated, err := survivor.newClient(initialToken).CreateToken(t.Context(), client.TokenRequest{Replaces: hex.EncodeToString(initialHash[:8])})
	require.NoError(t, err)
	require.Equal(t, []string{"admin"}, rotated.Roles)
	admin := survivor.newClient(adminToken)
	monitorToken, monitor, err := admin.CreateToken(t.Context(), client.TokenRequest{Name: "prometheus", Roles: []string{"monitor"}})
	require.NoError(t, err)
	for _, node := range nodes {
		node.token = adminToken
		node.requireStatus(http.StatusOK, http.MethodGet, "/metrics", monitorToken)
		node.waitForStatus(http.StatusUnauthorized, initialToken)
	}
	_, err = admin.RevokeToken(t.Context(), "", rotated.ID)
	require.ErrorContains(t, err, "cannot revoke itself")

	// Without a control group, and even without its data directory, a node knows the tokens and revokes one.
	nodes[1].stop()
	nodes[2].stop()
	require.ErrorContains(t, admin.RevokeTokenEverywhere(t.Context(), monitor.ID), "node n2 may accept the token")
	survivor.stop()
	require.NoError(t, os.RemoveAll(survivor.DataDirectory))
	survivor.start()
	survivor.waitForStatus(http.StatusOK, adminToken)
	for _, token := range []string{initialToken, monitorToken} {
		survivor.requireStatus(http.StatusUnauthorized, http.MethodGet, "/metrics", token)
	}

	// The revocation and its record reach the others once the cluster is back.
	startNodes(nodes[1:]...)
	for _, node := range nodes {
		node.waitForStatus(http.StatusUnauthorized, monitorToken)
	}
	var actions []client.OperatorAction
	var index int
	require.Eventually(t, func() bool {
		actions, _ = admin.ListOperatorActions(t.Context(), "")
		index = slices.IndexFunc(actions, func(action client.OperatorAction) bool {
			return action.Request == "POST /v1/tokens/"+monitor.ID+"/revoke"
		})
		return index >= 0
	}, testTimeout, pollInterval)
	revocation := actions[index]
	require.Equal(t, []any{"n1", rotated.ID, access.InitialTokenName, http.StatusOK}, []any{revocation.Node, revocation.TokenID, revocation.TokenName, revocation.Status})
	later, err := admin.ListOperatorActions(t.Context(), revocation.ID)
	require.NoError(t, err)
	require.NotContains(t, later, revocation)
	require.NotContains(t, later, actions[0])
	leafIndexes := map[uint64]bool{}
	for _, action := range actions {
		leafIndexes[action.LeafIndex] = true
		survivor.requireStatus(http.StatusOK, http.MethodGet, fmt.Sprintf("/v1/partitions/0/proofs/%d", action.LeafIndex), adminToken)
	}
	require.Len(t, leafIndexes, len(actions))
}

func TestNodeWithoutTokensAllowsOnlyMonitoring(t *testing.T) {
	node := createNodes(t, 3, nil)[0]
	node.start()
	node.waitForMetric("quorate_ready 0")
	node.requireStatus(http.StatusServiceUnavailable, http.MethodPost, "/v1/clock/confirm", node.token)
	node.requireStatus(http.StatusServiceUnavailable, http.MethodGet, "/metrics", "a token that the cluster may know")
}

func TestTokenFileOfAnotherClusterIsIgnored(t *testing.T) {
	path, hash := filepath.Join(t.TempDir(), "tokens"), sha256.Sum256(nil)
	written, err := openCredentialFile(path, "first", access.NewRegistry(hash[:]))
	require.NoError(t, err)
	written.registry.Merge(written.registry.List())
	require.NoError(t, written.SaveCredentials())
	for clusterID, expected := range map[string]bool{"first": true, "second": false} {
		read, err := openCredentialFile(path, clusterID, access.NewRegistry(nil))
		require.NoError(t, err)
		require.Equal(t, expected, read.registry.Find(hash[:]) != nil)
	}
}

func FuzzParseCredentialSet(f *testing.F) {
	f.Add([]byte(`{"formatVersion": 1, "credentials": [{"tokenHash": "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=", "name": "a", "roles": ["read"]}]}`))
	f.Add([]byte(`{"formatVersion": 1, "credentials": [{}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		set, _ := parseCredentialSet(content)
		for _, credential := range set.GetCredentials() {
			require.Len(t, access.GetTokenID(credential), 16)
		}
	})
}
