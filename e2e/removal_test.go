//go:build long

package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func TestAddedNodeHonorsRevocationAndRemovedNodeIsRefused(t *testing.T) {
	cluster := createDevCluster(t, "--tls", "--nodes", "3", "--partitions", "2")
	httpClient, err := cluster.NewHTTPClient()
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()
	nodeURL := "https://127.0.0.1:" + strconv.Itoa(reserveBasePort(t))
	waitForStatus := func(expected int, path, token string) {
		t.Helper()
		waitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, nodeURL+path, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if token == cluster.Token {
				require.NotEqual(t, http.StatusOK, response.StatusCode, "the revoked token was accepted")
			}
			return checkContains(response.Status, strconv.Itoa(expected))
		})
	}

	// The new node's config holds the hash of the initial token, which is revoked before it starts.
	var initial client.Token
	require.NoError(t, json.Unmarshal([]byte(cluster.runClientCommand(t, 0, "token", "list", "--json").stdout), &initial))
	adminToken := strings.TrimSpace(cluster.runClientCommand(t, 0, "token", "create", "operator", "--role", "admin").stdout)
	t.Setenv("QUORATE_TOKEN", adminToken)
	cluster.runClientCommand(t, 0, "token", "revoke", initial.ID)
	cluster.runClientCommand(t, 0, "cluster", "add", nodeURL)
	configPath := filepath.Join(cluster.directory, "n4.json")
	added := startInBackground(t, newCommand(t, "node", "--config", configPath))
	waitForStatus(http.StatusUnauthorized, "/v1/tokens", cluster.Token)
	waitForStatus(http.StatusOK, "/readyz", adminToken)
	cluster.runClientCommand(t, 0, "cluster", "restart", "--node", "n4")

	// Its certificate and the cluster secret stay valid, and with an empty disk it does not know of its removal.
	cluster.runClientCommand(t, 0, "cluster", "remove", "n4")
	added.stopWithSignal(syscall.SIGTERM)
	waitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(cluster.directory, "archive", "founders", "*.removed", "*"))
		return checkContains(strings.Join(paths, " "), "0000000000000004")
	})
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, "n4")))
	require.NoError(t, os.Rename(configPath+".removed", configPath))
	removed := startInBackground(t, newCommand(t, "node", "--config", configPath))
	removed.waitForOutput(t, "the node has been removed")
	waitForStatus(http.StatusServiceUnavailable, "/readyz", adminToken)
	require.NotContains(t, removed.readOutput(), "peer is reachable")

	// A removed node is no part of a rolling restart or of an upgrade.
	require.NotContains(t, cluster.runClientCommand(t, 0, "cluster", "restart").stdout, "n4")
	cluster.runClientCommand(t, 0, "cluster", "finalize-upgrade")
}
