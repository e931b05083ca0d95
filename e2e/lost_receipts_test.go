//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// restartAfter calls action with copyPath while the cluster's only node is down.
func restartAfter(t *testing.T, cluster *localcluster.Cluster, action func(*localcluster.Node, string) error, copyPath string) {
	node := cluster.Nodes[0]
	node.Kill()
	require.NoError(t, errors.Join(action(node, copyPath), localcluster.StartNodes(node), cluster.WaitUntilServingAfterLoss(t.Context())))
}

func TestFileJobReportsTheLinesThatAnOldDiskHasLost(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	inputPath, copyPath, input := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "copy"), ""
	submitWithLine := func(expectedExitCode int, providerID string) string {
		input += fmt.Sprintf(`{"provider_id": %q, "bank_account": "A"}`+"\n", providerID)
		require.NoError(t, os.WriteFile(inputPath, []byte(input), 0o600))
		return runCommand(t, expectedExitCode, "submit", "claims", "register_provider", "--file", inputPath, "--cluster", cluster.GetClusterFilePath()).stderr
	}
	submitWithLine(0, "r00/kept")
	restartAfter(t, cluster, (*localcluster.Node).CopyData, copyPath)
	require.Contains(t, submitWithLine(0, "r00/lost"), "1 answered in earlier runs")
	restartAfter(t, cluster, (*localcluster.Node).RollBackData, copyPath)
	require.Contains(t, submitWithLine(1, "r01/new"), "line 2: too_old")
	output := submitWithLine(1, "r00/new")
	require.Contains(t, output, "3 answered in earlier runs")
	require.Contains(t, output, "3 accepted, 0 rejected, 1 failed")
}

// requireRefusals sends two requests that the catalog cannot encode, through the Go client and over HTTP.
func requireRefusals(t *testing.T, clusterFilePath string, id client.CommandID, expectedFieldCode, expectedHandlerCode client.Code) {
	t.Helper()
	file, err := client.LoadClusterFile(clusterFilePath)
	require.NoError(t, err)
	connection, err := client.New(file.GetConfig())
	require.NoError(t, err)
	defer connection.Close()
	const request = `{"provider_id": "r00/P", "bank_account": "A", "added_field": 1}`
	for handler, expected := range map[string]client.Code{"register_provider": expectedFieldCode, "added_handler": expectedHandlerCode} {
		_, err := connection.Submit(t.Context(), client.Command{ID: id, Module: "claims", Name: handler, Request: request})
		require.Equal(t, expected, client.GetCode(err), err)
		response := sendHTTP(t, http.MethodPost, file.Nodes[0].URL+"/v1/commands/claims/"+handler, request,
			"Authorization", "Bearer "+file.Token, "Idempotency-Key", id.String())
		require.Contains(t, strings.ReplaceAll(string(response.body), " ", ""), fmt.Sprintf(`"code":%q`, expected))
	}
}

func TestRetryThatALostVersionMayHaveRunIsNotRefusedAsInvalid(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	clusterFilePath, copyPath := l.old.GetClusterFilePath(), filepath.Join(t.TempDir(), "copy")
	id := l.old.Client.NewCommandID()
	requireRefusals(t, clusterFilePath, id, client.CodeInvalidRequest, client.CodeNotFound)

	restartAfter(t, l.old, (*localcluster.Node).CopyData, copyPath)
	restartAfter(t, l.old, (*localcluster.Node).RollBackData, copyPath)
	requireRefusals(t, clusterFilePath, id, client.CodeOutcomeUnknown, client.CodeOutcomeUnknown)
	pipe := newCommand(t, "submit", "claims", "register_provider", "--file", "-", "--with-ids", "--concurrency", "1", "--cluster", clusterFilePath)
	pipe.Stdin = strings.NewReader(strings.Repeat(fmt.Sprintf(`{"command_id": %q, "request": {}}`+"\n", id), 2))
	output, err := pipe.Output()
	require.Error(t, err)
	require.Contains(t, string(output), `{"line":2,"error":{"code":"outcome_unknown"`, "the first line must not stop the pipe")

	l.registerAndArchive(l.old.Client, 0)
	l.createBackup(clusterFilePath)
	localcluster.KillNodes(l.old.Nodes...)
	restored := l.restoreToNode()
	require.NoError(t, restored.Start())
	l.registerAndArchive(restored.client, 0)
	requireRefusals(t, restored.clusterFilePath, id, client.CodeTooOld, client.CodeTooOld)
	waitUntil(t, func() error {
		id = restored.client.NewCommandID()
		if _, err := restored.client.Submit(t.Context(), client.Command{ID: id, Module: "added"}); client.GetCode(err) == client.CodeOutcomeUnknown {
			return err // The ID is within 2 s of the control group's epoch.
		}
		return nil
	})
	requireRefusals(t, restored.clusterFilePath, id, client.CodeInvalidRequest, client.CodeNotFound)
}
