//go:build long

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// archiveFixture submits claims for a member on partition 0 and a provider on partition 1.
type archiveFixture struct {
	t        *testing.T
	cluster  *localcluster.Cluster
	location blobstore.Config
	receipts []client.Receipt
}

func newArchiveFixture(t *testing.T, location blobstore.Config) *archiveFixture {
	f := &archiveFixture{t: t, location: location, cluster: startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2, DedupRetention: 5 * time.Second,
		ConfigureNode: func(node *config.Node) {
			node.LogBytes = config.MinLogBytes
			node.Archive = config.Archive{BlobStore: location, LocalLeafCount: 8, MaxBacklogBytes: 256 << 10}
		},
	})}
	submitCommand(t, f.cluster, client.Command{Module: "claims", Name: "enroll_member", Request: formatEnrollment("r00/M1")})
	submitCommand(t, f.cluster, client.Command{Module: "claims", Name: "register_provider", Request: `{"provider_id": "r01/P1", "bank_account": "A1"}`})
	return f
}

// newClaim returns a claim of about 10 KB. Its first line has procedureCode.
func (f *archiveFixture) newClaim(procedureCode string) client.Command {
	request := formatClaim(fmt.Sprintf("C%d", len(f.receipts)), "r00/M1", "r01/P1", 100)
	lines := fmt.Sprintf(`[{"procedure_code": %q, "billed_cents": 900}, `, procedureCode) + strings.Repeat(`{"procedure_code": "TEST", "billed_cents": 1}, `, 900)
	return client.Command{Module: "claims", Name: "submit_claim", Request: strings.Replace(request, "[", lines, 1)}
}

func (f *archiveFixture) submitClaims(claimCount int, procedureCode string) {
	for range claimCount {
		result := submitCommand(f.t, f.cluster, f.newClaim(procedureCode))
		require.Nil(f.t, result.Rejection)
		f.receipts = append(f.receipts, result.Receipt)
	}
}

func (f *archiveFixture) countStep(node *localcluster.Node, step string) int {
	counts, err := f.cluster.ReadStepCounts(f.t.Context(), node)
	require.NoError(f.t, err)
	return counts[step]
}

func (f *archiveFixture) replayArchive(expectedExitCode int, flags ...string) commandResult {
	return runCommand(f.t, expectedExitCode, append([]string{"audit", "replay", "--cluster", f.cluster.GetClusterFilePath()}, flags...)...)
}

// requireRefusalDuringOutage removes the key file, without which no node can write to the archive.
func (f *archiveFixture) requireRefusalDuringOutage() {
	clientConfig := f.cluster.GetClusterFile().GetConfig()
	clientConfig.DisableRetries = true
	singleClient, err := client.New(clientConfig)
	require.NoError(f.t, err)
	defer singleClient.Close()
	require.NoError(f.t, os.Rename(f.location.KeyFile, f.location.KeyFile+".away"))
	waitUntil(f.t, func() error {
		result, err := singleClient.Submit(f.t.Context(), f.newClaim("TEST"))
		if err == nil {
			f.receipts = append(f.receipts, result.Receipt)
		} else if client.GetCode(err) == client.CodeUnavailable && strings.Contains(err.Error(), "max_backlog_bytes") {
			return nil
		}
		return errors.Join(errors.New("the claim was not refused for the backlog"), err)
	})
	require.NoError(f.t, os.Rename(f.location.KeyFile+".away", f.location.KeyFile))
}

// rotateKey ends with a key file that lacks the first key.
func (f *archiveFixture) rotateKey() {
	runCommand(f.t, 0, "archive", "add-key", f.location.KeyFile)
	f.submitClaims(50, "TEST")
	rekey := func() string {
		return runCommand(f.t, 0, "archive", "rekey", "--cluster", f.cluster.GetClusterFilePath()).stdout
	}
	require.NotContains(f.t, rekey(), "Rewrote 0 ")
	require.Contains(f.t, rekey(), "Rewrote 0 ")
	f.deleteOlderKeys()
}

func (f *archiveFixture) deleteOlderKeys() {
	keys, err := os.ReadFile(f.location.KeyFile)
	require.NoError(f.t, err)
	newestKey, _, _ := bytes.Cut(keys, []byte("\n"))
	require.NoError(f.t, config.WriteFileAtomically(f.location.KeyFile, newestKey))
}

// submitClaimsUntilCompacted returns once no log on nodes has the first claim. A full log still keeps its last seconds.
func (f *archiveFixture) submitClaimsUntilCompacted(nodes []*localcluster.Node) {
	first := f.receipts[0]
	for _, node := range nodes {
		waitUntil(f.t, func() error {
			indexes, err := f.cluster.ReadReplicaGauge(f.t.Context(), node, "quorate_replica_first_index")
			if index := indexes[fmt.Sprint(first.Partition)]; err == nil && uint64(index) <= first.LogIndex {
				f.submitClaims(1, "TEST")
				err = fmt.Errorf("the first index of %s is %d, expected more than %d", node.Name, index, first.LogIndex)
			}
			return err
		})
	}
}

// requireProofsFromRebuiltNode asks a node whose state came from a snapshot.
func (f *archiveFixture) requireProofsFromRebuiltNode() {
	node := f.cluster.Nodes[0]
	node.Kill()
	require.NoError(f.t, node.WipeData())
	f.submitClaims(300, "TEST")
	f.submitClaimsUntilCompacted(f.cluster.Nodes[1:])
	require.NoError(f.t, node.Start())
	require.NoError(f.t, f.cluster.WaitUntilServing(f.t.Context()))
	require.Positive(f.t, f.countStep(node, "replica.install_snapshot"))
	waitUntil(f.t, func() error {
		if f.countStep(node, "core.collect_dedup_records") == 0 {
			return errors.New("no dedup record has been collected")
		}
		return nil
	})
	for _, receipt := range f.receipts {
		proof, err := f.cluster.Client.GetProof(f.t.Context(), receipt)
		require.NoError(f.t, err)
		require.NoError(f.t, proof.Verify(receipt))
	}
	requireRootOnEveryNode(f.t, f.cluster, f.receipts[20])
	require.Positive(f.t, f.countStep(node, "partition.read_archive"))
}

// copyClaimsModule returns the claims example as a Go module of its own, with feeCents as the fee of 99213.
func copyClaimsModule(t *testing.T, feeCents int) string {
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	directory := t.TempDir()
	for _, path := range []string{"examples/claims", "sdk"} {
		require.NoError(t, os.CopyFS(filepath.Join(directory, path), os.DirFS(filepath.Join(repository, path))))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module github.com/nivara-health/quorate\n\ngo 1.26.0\n"), 0o600))
	schedulePath := filepath.Join(directory, "examples/claims/adjudication/fee_schedule.csv")
	schedule, err := os.ReadFile(schedulePath)
	require.NoError(t, err)
	schedule = bytes.Replace(schedule, []byte("99213,9200"), fmt.Appendf(nil, "99213,%d", feeCents), 1)
	require.NoError(t, os.WriteFile(schedulePath, schedule, 0o600))
	return filepath.Join(directory, "examples/claims")
}

// requireCandidateChanges expects that a fee changes exactly the claims of receipts.
func (f *archiveFixture) requireCandidateChanges(feeCents int, receipts []client.Receipt) {
	var expectedIDs, changedIDs []string
	for _, receipt := range receipts {
		expectedIDs = append(expectedIDs, receipt.CommandID.String())
	}
	for line := range strings.Lines(f.replayArchive(0, "--module", copyClaimsModule(f.t, feeCents)).stdout) {
		var change replay.Change
		require.NoError(f.t, json.Unmarshal([]byte(line), &change))
		require.Contains(f.t, string(change.Recorded.Result), `"allowed_cents":1900`)
		require.Contains(f.t, string(change.Candidate.Result), `"allowed_cents":1500`)
		changedIDs = append(changedIDs, change.CommandID.String())
	}
	require.Equal(f.t, expectedIDs, changedIDs)
}

func TestArchiveKeepsProofsAndReplays(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, location blobstore.Config) {
		f := newArchiveFixture(t, location)
		f.submitClaims(3, "99213")
		f.submitClaims(100, "TEST")
		f.requireRefusalDuringOutage()
		f.rotateKey()
		f.requireProofsFromRebuiltNode()

		// A claim's receipt is on partition 1, where the results of payouts follow it.
		last := submitCommand(t, f.cluster, client.Command{Module: "claims", Name: "enroll_member", Request: formatEnrollment("r00/M2")}).Receipt
		waitUntil(t, func() error {
			output := f.replayArchive(0, "--trust-root", f.cluster.GetClusterFile().TrustRoot).stdout
			if !strings.Contains(output, fmt.Sprintf("root %s\nPartition 0: a majority has signed the first %d leaves", last.AuditRoot, last.TreeSize)) {
				return fmt.Errorf("the replay does not end with the signed root of the last receipt: %s", output)
			}
			return nil
		})
		f.cluster.KillAll()
		otherDirectory := t.TempDir()
		runCommand(t, 0, "cluster", "create", otherDirectory, "--node-url", f.cluster.Nodes[0].URL)
		require.Contains(t, f.replayArchive(1, "--trust-root", filepath.Join(otherDirectory, "trust-root")).stderr, "verify the last checkpoint")
		f.requireCandidateChanges(500, f.receipts[:3])

		store := blobtest.Open(t, location)
		names, err := store.List(t.Context(), "ledger/00001/")
		require.NoError(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "/markers/") })
		require.NoError(t, store.Delete(t.Context(), names[len(names)/2]))
		require.Contains(t, f.replayArchive(1).stderr, "partition 1: the archive has a gap")
	})
}

// TestModuleBuildIsReproducible compiles everything twice, the standard library included, in different directories.
func TestModuleBuildIsReproducible(t *testing.T) {
	build := func(directory string) string {
		t.Setenv("GOCACHE", t.TempDir())
		return runCommand(t, 0, "module", "build", directory).stdout
	}
	expected := build("../examples/claims")
	require.Contains(t, expected, "code hash")
	require.Equal(t, expected, build(copyClaimsModule(t, 9200)))
	require.NotEqual(t, expected, runCommand(t, 0, "module", "build", copyClaimsModule(t, 500)).stdout)
}
