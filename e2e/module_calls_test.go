//go:build long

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

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const claimsModulesDirectory = modulebuild.ClaimsDirectory + "/modules/"

var modulesByHandler = map[string]string{
	"enroll_member": "eligibility", "check_eligibility": "eligibility",
	"submit_claim": "adjudication", "reverse_claim": "adjudication", "get_claim": "adjudication",
	"register_provider": "payout", "list_claims": "payout", "get_ledger": "payout",
}

// threeModuleBackend sends the standard workload to the three modules, so that its model checks their answers.
type threeModuleBackend struct {
	workload.Backend
	client *client.Client
}

func (b threeModuleBackend) Send(ctx context.Context, request workload.Request, done func(workload.Answer, error)) {
	workload.SendToModule(ctx, b.client, modulesByHandler[request.Handler], request, done)
}

type threeModuleFixture struct {
	t          *testing.T
	cluster    *localcluster.Cluster
	claimCount int
}

func (f *threeModuleFixture) runCommand(expectedExitCode int, arguments ...string) commandResult {
	return runCommand(f.t, expectedExitCode, append(arguments, "--cluster", f.cluster.GetClusterFilePath())...)
}

func (f *threeModuleFixture) getActiveHashes() map[string]client.Hash {
	modules, err := f.cluster.Client.ListModules(f.t.Context())
	require.NoError(f.t, err)
	hashes := map[string]client.Hash{}
	for _, module := range modules {
		hashes[module.Name] = module.ActiveCodeHash
	}
	return hashes
}

func (f *threeModuleFixture) verifyProof(expectedExitCode int, proof client.Proof) commandResult {
	document, err := json.Marshal(proof)
	path := filepath.Join(f.t.TempDir(), "proof.json")
	require.NoError(f.t, errors.Join(err, os.WriteFile(path, document, 0o600)))
	return runCommand(f.t, expectedExitCode, "audit", "verify", "--trust-root", f.cluster.GetClusterFile().TrustRoot, path)
}

// requireClaimUnder settles a claim across partitions, and requires that its proof names the three versions.
func (f *threeModuleFixture) requireClaimUnder(hashes map[string]client.Hash) client.Proof {
	f.claimCount++
	request := formatClaim(fmt.Sprintf("C%d", f.claimCount), "r00/M1", "r01/P1", 1)
	result := submitCommand(f.t, f.cluster, client.Command{Module: "adjudication", Name: "submit_claim", Request: request})
	require.Nil(f.t, result.Rejection)
	proof, err := f.cluster.Client.GetProof(f.t.Context(), result.Receipt)
	require.NoError(f.t, err)
	var verified client.VerifiedProof
	require.NoError(f.t, json.Unmarshal([]byte(f.verifyProof(0, *proof).stdout), &verified))
	require.Equal(f.t, hashes["adjudication"], verified.CodeHash)
	require.Equal(f.t, []client.Callee{
		{Module: "eligibility", CodeHash: hashes["eligibility"]}, {Module: "payout", CodeHash: hashes["payout"]},
	}, verified.Callees)
	return *proof
}

func (f *threeModuleFixture) requireChangedCalleesAreRefused(proof client.Proof) {
	for expectedError, change := range map[string]func(*client.Proof){
		"callees has 1 elements":    func(p *client.Proof) { p.Callees = p.Callees[:1] },
		"callees[0].code_hash":      func(p *client.Proof) { slices.Reverse(p.Callees) },
		"callees[1].module":         func(p *client.Proof) { p.Callees[1].Module = "other" },
		"callees[1]: code.preimage": func(p *client.Proof) { p.Callees[1].Code = p.Callees[0].Code },
	} {
		changed := proof
		changed.Callees = slices.Clone(proof.Callees)
		change(&changed)
		require.Contains(f.t, f.verifyProof(1, changed).stderr, expectedError)
	}
}

// startWorkload returns a function that waits for more answers, and one that ends the load and checks it.
func (f *threeModuleFixture) startWorkload() (waitForAnswers, verifyWorkload func()) {
	ctx, parameters := f.t.Context(), workload.GetStandardParameters(1)
	parameters.ProviderCount, parameters.MemberCount, parameters.CrossPartitionShare = 100, 500, 0.5
	backend, err := workload.NewClusterBackend(ctx, f.cluster.Client)
	require.NoError(f.t, err)
	run, err := workload.NewRun(threeModuleBackend{backend, f.cluster.Client}, parameters)
	require.NoError(f.t, err)
	require.NoError(f.t, run.SetUp(ctx))
	var isStopped atomic.Bool
	var answerCount atomic.Int64
	var load errgroup.Group
	load.Go(func() error {
		shouldContinue := func(int) bool { return !isStopped.Load() }
		return run.SendClosedLoop(ctx, 4, shouldContinue, func(workload.Completion) { answerCount.Add(1) })
	})
	waitForAnswers = func() {
		expectedCount := answerCount.Load() + 200
		waitUntil(f.t, func() error {
			if count := answerCount.Load(); count < expectedCount {
				return fmt.Errorf("the workload has %d answers, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	return waitForAnswers, func() {
		isStopped.Store(true)
		require.NoError(f.t, load.Wait())
		_, err := run.Verify(ctx, workload.VerifyOptions{CallLogPath: f.cluster.GetClusterFile().Gateway.CallLog})
		require.NoError(f.t, err)
		f.t.Logf("%d operations agree with the model", answerCount.Load())
	}
}

func TestThreeModulesSettleClaimsWhileOneIsRedeployed(t *testing.T) {
	ctx, directory := t.Context(), "../"+claimsModulesDirectory
	secondPayout, err := modulebuild.BuildExample(ctx, claimsModulesDirectory+"payout", 1)
	require.NoError(t, err)
	cluster := startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 4, ModuleDirectory: directory + "eligibility",
	})
	f := &threeModuleFixture{t: t, cluster: cluster}
	require.Contains(t, f.runCommand(1, "module", "deploy", directory+"adjudication").stderr, "payout is not deployed")
	f.runCommand(0, "module", "deploy", directory+"payout")
	f.runCommand(0, "module", "deploy", directory+"adjudication")
	submitCommand(t, cluster, client.Command{Module: "eligibility", Name: "enroll_member", Request: formatEnrollment("r00/M1")})
	submitCommand(t, cluster, client.Command{
		Module: "payout", Name: "register_provider", Request: `{"provider_id": "r01/P1", "bank_account": "A1"}`,
	})
	waitForAnswers, verifyWorkload := f.startWorkload()
	waitForAnswers()
	firstHashes, secondHashes := f.getActiveHashes(), f.getActiveHashes()
	f.requireChangedCalleesAreRefused(f.requireClaimUnder(firstHashes))

	secondHashes["payout"], err = cluster.Client.Deploy(ctx, execution.CompressArtifact(secondPayout))
	require.NoError(t, err)
	f.requireClaimUnder(secondHashes)
	waitForAnswers()
	leader, err := cluster.GetLeader(ctx, 1)
	require.NoError(t, err)
	leader.Kill()
	require.NoError(t, cluster.Client.RollBack(ctx, "payout", firstHashes["payout"]))
	require.NoError(t, errors.Join(leader.Start(), cluster.WaitUntilServing(ctx)))
	f.requireClaimUnder(firstHashes)
	waitForAnswers()
	verifyWorkload()

	waitUntil(t, func() error {
		summary := f.runCommand(0, "audit", "replay", "--module", directory+"payout").stderr
		require.Regexp(t, `would change 0 of \d+ outcomes; 0 are undetermined`, summary)
		if expected := "Module payout, code hash " + secondHashes["payout"].String(); !strings.Contains(summary, expected) {
			return fmt.Errorf("the replay lacks %q: %s", expected, summary)
		}
		return nil
	})
}
