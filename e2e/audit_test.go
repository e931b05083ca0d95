package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

func testAuditCommands(t *testing.T, cluster *devCluster) {
	cluster.createEntities(t, "r21/M1", "r22/P1")
	id, request := newCommandID(time.Now()), formatClaim("C1", "r21/M1", "r22/P1", 123400)
	response := cluster.runClientCommand(t, 0, "submit", "claims", "submit_claim", request, "--id", id).stdout
	proof := cluster.runClientCommand(t, 0, "audit", "proof", writeTemporaryFile(t, response)).stdout
	verify := func(expectedExitCode int, proof, request, result string) commandResult {
		t.Helper()
		return runCommand(t, expectedExitCode, "audit", "verify", "--trust-root", cluster.TrustRoot, writeTemporaryFile(t, proof),
			"--request", writeTemporaryFile(t, request), "--result", writeTemporaryFile(t, result))
	}
	report := verify(0, "\uFEFF"+proof, request, response).stdout
	for _, expected := range []string{id, `"module":"claims"`, `"command":"submit_claim"`, `"result_confirmed":true`, `"outcome":"result"`} {
		require.Contains(t, report, expected)
	}
	var answer struct{ Result, Receipt json.RawMessage }
	require.NoError(t, json.Unmarshal([]byte(response), &answer))
	verify(0, proof, request, string(answer.Result))
	verify(0, proof, request, strings.Replace(response, "{", `{"replayed": false, `, 1))
	verify(1, proof, request, `{"plan_paid_cents": 999999, "result": `+string(answer.Result)+`}`)
	var receipt client.Receipt
	require.NoError(t, json.Unmarshal(answer.Receipt, &receipt))
	receipt.Partition += 1 << 32
	altered, err := json.Marshal(map[string]any{"result": answer.Result, "receipt": receipt})
	require.NoError(t, err)
	require.Contains(t, verify(1, proof, request, string(altered)).stderr, "the receipt has partition")
	require.JSONEq(t, string(answer.Receipt), cluster.runClientCommand(t, 0, "audit", "receipt", "--id", id, "--home", "member:r21/M1").stdout)
	verify(0, cluster.runClientCommand(t, 0, "audit", "proof", "--id", id, "--home", "member:r21/M1").stdout, request, response)
	require.Contains(t, cluster.runClientCommand(t, 1, "audit", "receipt", "--id", id, "--home", "member:r21/M2").stderr, "not_found")
	require.Contains(t, cluster.runClientCommand(t, 1, "audit", "receipt", "--id", id, "--home", "r21/M1").stderr, "type:id")

	rejection := cluster.runClientCommand(t, 3, "submit", "claims", "submit_claim", request).stdout
	rejectionProof := cluster.runClientCommand(t, 0, "audit", "proof", writeTemporaryFile(t, rejection)).stdout
	require.Contains(t, verify(0, rejectionProof, request, rejection).stdout, `"outcome":"rejection"`)
	require.Contains(t, runCommand(t, 0, "audit", "verify", "--trust-root", cluster.TrustRoot, writeTemporaryFile(t, rejectionProof)).stdout,
		`"outcome":"unknown"`)
	require.Contains(t, verify(1, proof, request, rejection).stderr, "proof and receipt differ")
	require.Contains(t, verify(1, proof, strings.Replace(request, "123400", "123401", 1), response).stderr, "request is not the one in the leaf")
	require.Contains(t, verify(1, proof, request, strings.Replace(response, "123400", "123401", 1)).stderr, "result is not the one in the leaf")
	require.Contains(t, verify(1, `{"valid":true,`+proof[1:], request, response).stderr, "unknown object member")

	parsed, err := client.ParseProof([]byte(proof))
	require.NoError(t, err)
	checkWithTlog(t, parsed)
	checkPayoutProof(t, cluster, parsed)
	parsed.Checkpoint = parsed.Checkpoint[:strings.LastIndex(parsed.Checkpoint, "— ")]
	minorityProof, err := json.Marshal(parsed)
	require.NoError(t, err)
	require.Contains(t, verify(1, string(minorityProof), request, response).stderr, "members, expected at least")

	otherAuthority, err := audit.NewSigner(audit.GenerateAuthorityKey("other"))
	require.NoError(t, err)
	otherRoot := writeTemporaryFile(t, otherAuthority.GetVerifierKey())
	require.Contains(t, runCommand(t, 1, "audit", "verify", "--trust-root", otherRoot, writeTemporaryFile(t, proof)).stderr, "but the trust root is of")
}

// checkPayoutProof follows the proof of a claim on its provider's partition to the outcome of its payout.
func checkPayoutProof(t *testing.T, cluster *devCluster, claimProof *client.Proof) {
	fetchDocument := func(document any, format string, arguments ...any) {
		path := fmt.Sprintf("/v1/partitions/%d/", claimProof.Partition) + fmt.Sprintf(format, arguments...)
		require.NoError(t, json.Unmarshal(cluster.callNode(t, 0, "GET", path, "").body, document))
	}
	var trace struct {
		Results []struct {
			LeafIndex uint64 `json:"leaf_index"`
			KeyPrefix string `json:"key_prefix"`
		}
		TreeSize uint64 `json:"tree_size"`
	}
	waitUntil(t, func() error {
		if fetchDocument(&trace, "leaves/%d/effects", claimProof.LeafIndex); len(trace.Results) == 0 {
			return errors.New("the payout has no result")
		}
		return nil
	})
	var effect struct{ Key string }
	var resultProof client.Proof
	fetchDocument(&effect, "leaves/%d/effect-key?key_prefix=%s", trace.Results[0].LeafIndex, trace.Results[0].KeyPrefix)
	fetchDocument(&resultProof, "proofs/%d?tree_size=%d", trace.Results[0].LeafIndex, trace.TreeSize)
	require.Equal(t, claimProof.CodeHash, resultProof.CodeHash)
	trustRoot, err := client.LoadTrustRoot(cluster.TrustRoot)
	require.NoError(t, err)
	outcome, err := trustRoot.VerifyEffectResult(claimProof, &resultProof, effect.Key)
	require.NoError(t, err)
	require.Equal(t, "applied", outcome)
	_, err = trustRoot.VerifyEffectResult(claimProof, &resultProof, "0"+effect.Key)
	require.ErrorContains(t, err, "records no result")
}

// checkWithTlog verifies the paths of proof with a Merkle library that the product does not use.
func checkWithTlog(t *testing.T, proof *client.Proof) {
	convertPath := func(path []client.Hash) (hashes []tlog.Hash) {
		for _, hash := range path {
			hashes = append(hashes, tlog.Hash(hash))
		}
		return hashes
	}
	_, treeText, _ := strings.Cut(proof.Checkpoint, "\n")
	signed, err := tlog.ParseTree([]byte("go.sum database tree\n" + treeText))
	require.NoError(t, err)
	size, root := int64(proof.TreeSize), tlog.Hash(proof.AuditRoot)
	require.NoError(t, tlog.CheckRecord(convertPath(proof.InclusionPath), size, root, int64(proof.LeafIndex), tlog.RecordHash(proof.Leaf)))
	require.NoError(t, tlog.CheckTree(convertPath(proof.ConsistencyPath), signed.N, signed.Hash, size, root))
}

// Each phase runs under load, and the final verification covers every receipt, balance and payment.
func TestDivergedReplicasAreRebuiltAndProofsFollowReceipts(t *testing.T) {
	t.Parallel()
	const concurrency, partition = 32, 0
	faultDirectory := t.TempDir()
	cluster := startLocalCluster(t, localcluster.Options{PartitionCount: 2, ConfigureNode: func(node *config.Node) {
		node.RowFaultDirectory = filepath.Join(faultDirectory, node.ID.String())
		require.NoError(t, os.Mkdir(node.RowFaultDirectory, 0o700))
	}})
	run := setUpWorkload(t, cluster.Client, workloadSize{providerCount: 20, memberCount: 100})

	var isFinished atomic.Bool
	ctx, cancelLoad := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancelLoad()
	loadErr := make(chan error, 1)
	go func() {
		loadErr <- run.SendClosedLoop(ctx, concurrency, func(int) bool { return !isFinished.Load() }, func(workload.Completion) {})
	}()

	expectedCounts := map[string]int{}
	for _, isLeader := range []bool{true, false} {
		target, err := cluster.GetLeader(ctx, partition)
		require.NoError(t, err)
		if !isLeader {
			target = cluster.Nodes[(slices.Index(cluster.Nodes, target)+1)%len(cluster.Nodes)]
		}
		expectedCounts[target.Name]++
		require.NoError(t, os.WriteFile(daemon.GetRowFaultPath(filepath.Join(faultDirectory, target.Name), partition), nil, 0o600))
		waitUntil(t, func() error {
			counts, err := cluster.ReadStepCounts(ctx, target)
			if count := counts["replica.rebuild"]; err == nil && count < expectedCounts[target.Name] {
				err = fmt.Errorf("%s has begun %d rebuilds, expected %d", target.Name, count, expectedCounts[target.Name])
			}
			return err
		})
		output, err := os.ReadFile(target.LogPath)
		require.NoError(t, err)
		require.Regexp(t, `partition 0 diverged from nodes \[.*\] at log index \d+`, string(output))
		require.NoError(t, cluster.WaitUntilServing(ctx))
	}
	for _, node := range cluster.Nodes {
		counts, err := cluster.ReadStepCounts(ctx, node)
		require.NoError(t, err)
		require.Equal(t, expectedCounts[node.Name], counts["replica.rebuild"], "rebuilds of %s", node.Name)
	}

	minority := cluster.Nodes[:2]
	localcluster.KillNodes(minority...)
	for index := range 20 {
		request := fmt.Sprintf(`{"provider_id": "r%02d/audited", "bank_account": "021000021-1"}`, index)
		result, err := cluster.Client.Submit(ctx, client.Command{Module: "claims", Name: "register_provider", Request: []byte(request)})
		require.NoError(t, err)
		require.NoError(t, cluster.Client.VerifyReceipt(ctx, result.Receipt))
	}
	require.NoError(t, localcluster.StartNodes(minority...))
	isFinished.Store(true)
	require.NoError(t, <-loadErr)
	require.NoError(t, cluster.WaitUntilServing(ctx))

	require.NoError(t, run.ResendCommands(ctx))
	report, err := run.Verify(ctx, workload.VerifyOptions{CallLogPath: cluster.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.IdenticalRetryCount, report.ClaimCount+report.ReversalCount)
	require.Equal(t, cluster.PartitionCount*len(cluster.Nodes), report.ReplicaCount)
	require.Positive(t, report.AppliedPayoutCount)
}
