package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func testClusterFile(t *testing.T, cluster *devCluster) {
	info, err := os.Stat(cluster.clusterFilePath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	content, err := os.ReadFile(cluster.clusterFilePath)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(content, &fields))
	getKeys := func(object any) []string { return slices.Sorted(maps.Keys(object.(map[string]any))) }
	require.Equal(t, []string{"gateway", "nodes", "token", "trust_root"}, getKeys(fields))
	require.Equal(t, []string{"call_log", "url"}, getKeys(fields["gateway"]))
	require.Equal(t, []string{"command", "data_dir", "id", "pid", "url"}, getKeys(fields["nodes"].([]any)[0]))

	require.Equal(t, filepath.Join(cluster.directory, "trust-root"), cluster.TrustRoot)
	require.Equal(t, filepath.Join(cluster.directory, "gateway", "calls.jsonl"), cluster.Gateway.CallLog)
	require.FileExists(t, cluster.TrustRoot)
	require.Len(t, cluster.Nodes, 5)
	for index, node := range cluster.Nodes {
		require.Equal(t, fmt.Sprintf("n%d", index+1), node.ID)
		require.Equal(t, filepath.Join(cluster.directory, node.ID), node.DataDirectory)
		require.Equal(t, []string{executable, "node"}, node.Command[:2])
		require.NoError(t, syscall.Kill(node.PID, 0))
	}
}

func testWriteToMinority(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r15/M1", "r16/P8")
	signalMajority := func(signal syscall.Signal) {
		for _, node := range cluster.Nodes[2:] {
			require.NoError(t, syscall.Kill(node.PID, signal))
		}
	}
	signalMajority(syscall.SIGSTOP)
	defer signalMajority(syscall.SIGCONT)
	url, authorization := cluster.Nodes[0].URL, "Bearer "+cluster.Token
	waitUntil(t, func() error {
		if sendHTTP(t, http.MethodGet, url+"/readyz", "").statusCode == http.StatusOK {
			return errors.New("a node of the minority is ready")
		}
		return nil
	})
	id, claim := newCommandID(time.Now()), formatClaim("C1", "r15/M1", "r16/P8", 20_000)
	response := sendHTTP(t, http.MethodPost, url+"/v1/commands/claims/submit_claim", claim, "Authorization", authorization, "Idempotency-Key", id)
	if response.statusCode == http.StatusGatewayTimeout {
		response.requireProblem(t, 504, "outcome_unknown")
	} else {
		response.requireProblem(t, 503, "unavailable")
		require.NotEmpty(t, response.header.Get("Retry-After"))
	}
	sendHTTP(t, http.MethodPost, url+"/v1/queries/claims/get_ledger", `{"provider_id": "r16/P8"}`, "Authorization", authorization).
		requireProblem(t, 503, "unavailable")

	signalMajority(syscall.SIGCONT)
	cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id).requireResult(t, `{"plan_paid_cents": 8000}`)
	cluster.waitForLedger(t, "r16/P8", `{"claim_count": 1, "payout_settled_cents": 8000}`)
}

func TestDevResumesAndStopsItsChildren(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--nodes", "3", "--partitions", "2")
	cluster.createEntities(t, "r00/M1", "r01/P1")
	id, claim := newCommandID(time.Now()), formatClaim("C1", "r00/M1", "r01/P1", 20_000)
	receipt := cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id).requireResult(t, `{}`).Receipt

	require.Contains(t, runCommand(t, 1, "dev", "--data-dir", cluster.directory).stderr, "another process runs a cluster")
	require.FileExists(t, cluster.clusterFilePath)

	// A dead node stays down until its command is run, here with its data directory deleted.
	node := cluster.Nodes[2]
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	cluster.waitForOutput(t, "n3 exited")
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	restarted := startInBackground(t, newCommand(t, node.Command[1:]...))
	waitUntil(t, func() error {
		return newCommand(t, "status", "--cluster", cluster.clusterFilePath, "--node", node.ID, "--timeout", "1s").Run()
	})
	require.Equal(t, http.StatusOK, cluster.callNode(t, 2, http.MethodGet, "/readyz", "").statusCode)
	requireValidProof(t, cluster, receipt)
	require.Zero(t, restarted.stopWithSignal(syscall.SIGTERM), restarted.readOutput())

	require.Zero(t, cluster.stopWithSignal(syscall.SIGTERM), cluster.readOutput())
	require.NoError(t, checkNoProcessUses(cluster.directory))
	conflict := runCommand(t, 1, "dev", "--data-dir", cluster.directory, "--partitions", "8")
	require.Contains(t, conflict.stderr, "--partitions is 8, but the cluster was created with 2")

	resumed := startDevCluster(t, cluster.directory, "--nodes", "3", "--gateway-rate", "500")
	require.Equal(t, cluster.Token, resumed.Token)
	require.Equal(t, receipt, resumed.postCommand(t, "submit_claim", claim, "Idempotency-Key", id).Receipt)
	resumed.waitForLedger(t, "r01/P1", `{"claim_count": 1, "payout_settled_cents": 8000}`)
	if runtime.GOOS == "linux" {
		resumed.stopWithSignal(syscall.SIGKILL)
		waitUntil(t, func() error { return checkNoProcessUses(cluster.directory) })
	}
}

func TestRetryAfterTheRetentionIsTooOld(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--nodes", "3", "--partitions", "1", "--dedup-retention", "5s")
	cluster.createEntities(t, "r00/M1", "r00/P1")
	id, claim := newCommandID(time.Now()), formatClaim("C1", "r00/M1", "r00/P1", 20_000)
	first := cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id).requireResult(t, `{}`)
	waitUntil(t, func() error {
		retry := cluster.postCommand(t, "submit_claim", claim, "Idempotency-Key", id)
		if retry.statusCode == http.StatusOK {
			require.Equal(t, first.Receipt, retry.Receipt)
			return errors.New("the retry still returns its receipt")
		}
		retry.requireProblem(t, 410, "too_old")
		return nil
	})
	require.Equal(t, "duplicate_claim", cluster.postCommand(t, "submit_claim", claim).Rejection.Code)
	cluster.waitForLedger(t, "r00/P1", `{"claim_count": 1, "payout_issued_cents": 8000, "payout_settled_cents": 8000}`)
	require.Zero(t, cluster.stopWithSignal(syscall.SIGINT), cluster.readOutput())
	require.NoError(t, checkNoProcessUses(cluster.directory))
}
