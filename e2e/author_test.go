package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestAuthorWorkflow shares one cluster of a new project between its subtests.
func TestAuthorWorkflow(t *testing.T) {
	t.Parallel()
	project := filepath.Join(t.TempDir(), "wallet")
	runCommand(t, 0, "module", "new", project)
	cluster := createDevCluster(t, "--module", project, "--nodes", "3", "--partitions", "2")
	t.Run("killed file submission", func(t *testing.T) { testKilledFileSubmission(t, cluster) })
	t.Run("redeployment and logs", func(t *testing.T) { testRedeploymentAndLogs(t, cluster, project) })
}

// Deposits have no business key, so only their command IDs prevent a second execution.
func testKilledFileSubmission(t *testing.T, cluster *devCluster) {
	const lineCount = 2000
	deposits := strings.Repeat(`{"account_id": "r01/file", "amount_cents": 1}`+"\n", lineCount/2)
	path := writeTemporaryFile(t, deposits+"{not JSON\n"+deposits)
	arguments := []string{"submit", "wallet", "deposit", "--file", path, "--concurrency", "8"}
	countAnswers := func() int {
		results, _ := os.ReadFile(path + ".results.jsonl")
		return bytes.Count(results, []byte("\n"))
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGKILL} {
		previousCount := countAnswers()
		process := startInBackground(t, newCommand(t, append(arguments, "--cluster", cluster.clusterFilePath)...))
		waitUntil(t, func() error {
			if count := countAnswers(); count == previousCount && count <= lineCount {
				return fmt.Errorf("the results file still has %d answers", count)
			}
			return nil
		})
		process.stopWithSignal(signal)
	}
	require.Contains(t, cluster.runClientCommand(t, 1, arguments...).stderr, "2000 accepted, 0 rejected, 1 failed")
	require.Equal(t, lineCount+1, countAnswers())
	require.Contains(t, cluster.runClientCommand(t, 1, append(arguments, "--results=-")...).stdout, `{"line":1001,"error":{"code":"invalid_request"`)
	require.Contains(t, cluster.runClientCommand(t, 0, "query", "wallet", "get_account", `{"account_id": "r01/file"}`).stdout, `"balance_cents":2000}`)
}

func testRedeploymentAndLogs(t *testing.T, cluster *devCluster, project string) {
	mainPath := filepath.Join(project, "main.go")
	original, err := os.ReadFile(mainPath)
	require.NoError(t, err)
	saveEdit := func(oldText, newText string) (lineNumber int) {
		before, after, found := strings.Cut(string(original), oldText)
		require.True(t, found)
		require.NoError(t, os.WriteFile(mainPath, []byte(before+newText+after), 0o600))
		return strings.Count(before, "\n") + 1
	}
	deposit := []string{"submit", "wallet", "deposit", `{"account_id": "r00/private", "amount_cents": 1}`}

	cluster.waitForOutput(t, fmt.Sprintf(`main.go:%d:2: package modules/wallet imports "os/exec"`, saveEdit(`"math"`, `_ "os/exec"; "math"`)))
	cluster.runClientCommand(t, 0, deposit...)

	location := fmt.Sprintf("(at modules/wallet/main.go:%d)", saveEdit("ctx.Log(", "_ = request.AccountID[99]; ctx.Log("))
	cluster.waitForOutput(t, "Deployed version")
	require.Contains(t, cluster.runClientCommand(t, 3, deposit...).stdout, location)
	cluster.waitForOutput(t, "wallet.deposit: handler_panic: runtime error: index out of range [99] with length 11 "+location)
	require.Equal(t, 1, strings.Count(cluster.readOutput(), "wallet.deposit: deposit to r00/private"))
	nodeLog, err := os.ReadFile(filepath.Join(cluster.directory, "logs", "n1.log"))
	require.NoError(t, err)
	require.NotContains(t, string(nodeLog), "r00/private")

	saveEdit("1,balance_cents", "1,renamed_cents")
	cluster.waitForOutput(t, "To discard the earlier versions")
}
