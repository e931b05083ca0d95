package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "requests.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func testSubmitAndQueryCommands(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r11/M1", "r12/P6")
	formatOwnClaim := func(claimID string) string { return formatClaim(claimID, "r11/M1", "r12/P6", 100) }
	id := newCommandID(time.Now())
	first := cluster.runClientCommand(t, 0, "submit", "claims", "submit_claim", formatOwnClaim("C1"), "--id", id)
	withID := writeTemporaryFile(t, fmt.Sprintf(`{"command_id": %q, "request": %s}`, id, formatOwnClaim("C1")))
	retry := cluster.runClientCommand(t, 0, "submit", "claims", "submit_claim", "--with-ids", "--file", withID, "--results=-")
	require.Equal(t, removeSessionToken(t, []byte(first.stdout)), removeSessionToken(t, []byte(strings.Replace(retry.stdout, `"line":1,`, "", 1))))
	require.Contains(t, cluster.runClientCommand(t, 3, "submit", "claims", "submit_claim", formatOwnClaim("C1")).stdout, "duplicate_claim")
	require.Contains(t, cluster.runClientCommand(t, 1, "submit", "claims", "absent_handler", "{}").stderr, "not_found")

	const lineWithID = `{"command_id": %q, "request": %s}` + "\n"
	withFutureID := writeTemporaryFile(t, fmt.Sprintf(lineWithID+lineWithID, newCommandID(time.Now().AddDate(10, 0, 0)), formatOwnClaim("C9"), id, formatOwnClaim("C1")))
	for range 2 {
		future := cluster.runClientCommand(t, 1, "submit", "claims", "submit_claim", "--with-ids", "--file", withFutureID, "--results=-", "--timeout=3s")
		require.Contains(t, future.stderr, "1 accepted, 0 rejected, 1 failed")
		require.Contains(t, future.stdout, `"code":"invalid_request"`)
	}

	lines := []string{formatOwnClaim("C2"), "", `{"claim_id": 3}`, formatOwnClaim("C1"), "not JSON", formatOwnClaim("C3")}
	output := cluster.runClientCommand(t, 1, "submit", "claims", "submit_claim", "--results=-", "--file", writeTemporaryFile(t, "\uFEFF"+strings.Join(lines, "\r\n")))
	var answers []string
	for line := range strings.Lines(output.stdout) {
		var answer struct {
			Line             int
			Error, Rejection struct{ Code string }
		}
		require.NoError(t, json.Unmarshal([]byte(line), &answer))
		answers = append(answers, fmt.Sprint(answer.Line, answer.Error.Code, answer.Rejection.Code))
	}
	require.Equal(t, []string{"1", "3invalid_request", "4duplicate_claim", "5invalid_request", "6"}, answers)
	require.Contains(t, output.stderr, "line 5: ")
	require.Contains(t, output.stderr, "2 accepted, 1 rejected, 2 failed")
	require.Contains(t, cluster.runClientCommand(t, 0, "query", "claims", "get_ledger", `{"provider_id": "r12/P6"}`).stdout, `"claim_count":3`)
}

func testOperatorCommands(t *testing.T, cluster *devCluster) {
	artifactPath := filepath.Join(t.TempDir(), "claims.artifact")
	codeHash := regexp.MustCompile(`[0-9a-f]{64}`).FindString(runCommand(t, 0, "module", "build", "../examples/claims", "-o", artifactPath).stdout)
	require.NotEmpty(t, codeHash)
	require.Contains(t, cluster.runClientCommand(t, 0, "module", "deploy", artifactPath).stdout, codeHash)
	require.Regexp(t, `claims +`+codeHash+`.*true`, cluster.runClientCommand(t, 0, "module", "list").stdout)
	require.Contains(t, cluster.runClientCommand(t, 0, "cluster", "confirm-clock", "n2").stdout, "n2")

	cluster.createEntities(t, "r13/M1", "r13/P7")
	cluster.runClientCommand(t, 0, "effects", "pause", "--partition", "13")
	cluster.postCommand(t, "submit_claim", formatClaim("C1", "r13/M1", "r13/P7", 20_000)).requireResult(t, `{}`)
	var intent client.Intent
	require.NoError(t, json.Unmarshal([]byte(cluster.runClientCommand(t, 0, "effects", "list", "--pending", "--json").stdout), &intent))
	require.Regexp(t, `\n13 .* 1 +serving; bank is paused`, cluster.runClientCommand(t, 0, "status").stdout)

	// Another body under the intent's key makes it wait for an operator.
	const otherPayout = `{"claim_id": "X", "member_id": "M", "provider_id": "P", "bank_account": "A", "amount_cents": 1}`
	require.Less(t, sendHTTP(t, "POST", cluster.Gateway.URL+"/v1/payouts", otherPayout, "Idempotency-Key", intent.Key).statusCode, 300)
	cluster.runClientCommand(t, 0, "effects", "resume")
	waitUntil(t, func() error {
		if list := cluster.runClientCommand(t, 0, "effects", "list", "--partition", "13").stdout; !strings.Contains(list, "needs_review") {
			return fmt.Errorf("no effect needs review: %s", list)
		}
		return nil
	})
	cluster.runClientCommand(t, 0, "effects", "resolve", intent.Key, "declined", "--note", "the bank has no such payout")
	cluster.waitForLedger(t, "r13/P7", `{"payout_failed_cents": 8000}`)
	cluster.runClientCommand(t, 1, "effects", "resolve", intent.Key, "applied")
}

func TestCreatedClusterServes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	arguments := []string{"cluster", "create", directory, "--partitions", "1", "--node-url", fmt.Sprintf("http://127.0.0.1:%d", reserveBasePort(t))}
	runCommand(t, 0, arguments...)
	require.Contains(t, runCommand(t, 1, arguments...).stderr, "exists")
	clusterFilePath := filepath.Join(directory, "cluster.json")
	file, err := client.LoadClusterFile(clusterFilePath)
	require.NoError(t, err)
	startInBackground(t, newCommand(t, file.Nodes[0].Command[1:]...))
	waitUntil(t, func() error { return newCommand(t, "status", "--cluster", clusterFilePath).Run() })
}

func TestUsageErrorsNameTheFlag(t *testing.T) {
	t.Parallel()
	absentPath := filepath.Join(t.TempDir(), "absent")
	for expected, arguments := range map[string][]string{
		"--data-dir":                   {"dev"},
		"--nodes is 0":                 {"dev", "--data-dir", absentPath, "--nodes", "0"},
		"either a JSON request":        {"submit", "claims", "submit_claim", "--cluster", absentPath},
		"--id":                         {"submit", "claims", "submit_claim", "{}", "--id", "7", "--cluster", absentPath},
		"--accept-data-loss":           {"cluster", "recover", "0", "--node", "n1", "--cluster", absentPath},
		"cross-partition share is 8":   {"bench", "--cross-partition", "8"},
		`--node-cpus has the item "3-`: {"bench", "--node-cpus", "0,3-1"},
	} {
		require.Contains(t, runCommand(t, 2, arguments...).stderr, expected)
	}
	require.Contains(t, runCommand(t, 1, "status", "--cluster", absentPath).stderr, absentPath)
	require.NoDirExists(t, absentPath)
}
