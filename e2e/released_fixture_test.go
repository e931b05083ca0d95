package e2e

// Each fixture holds a cluster of three nodes and two partitions, with its archive, a backup and its gateway's
// call log, as a release wrote them. released_fixture_writer_test.go has its history.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// release is a commit whose stored data every later build must open.
type release struct {
	commit          string
	protocolVersion uint32
	// The fixture's claim of 50,000 cents. The first release accepted an ID with a space, and had no fee for a code with a modifier.
	largeClaimID, largeClaimCode string
}

var (
	firstRelease        = release{"10794c2", version.First, "X1 ", "99213-25"}
	secondRelease       = release{"fc25118", version.Second, "X1", "TEST-25"}
	thirdRelease        = release{"9722a29", version.Third, "X1", "TEST-25"}
	fourthRelease       = release{"3cee434d", version.Fourth, "X1", "TEST-25"}
	fifthRelease        = release{"0ce8378c", version.Fifth, "X1", "TEST-25"}
	releasedFixturePath = firstRelease.getFixturePath()
)

func (r release) getFixturePath() string {
	return "testdata/formats/replicated/" + r.commit + ".tar.zst"
}

func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, source := range []release{firstRelease, secondRelease, thirdRelease, fourthRelease, fifthRelease} {
		t.Run(source.commit, func(t *testing.T) { test(t, source) })
	}
}

// releasedLedgers are the ledgers of r00/P and r01/P at the end of the fixture's history.
var releasedLedgers = [2]model.Ledger{
	{ClaimCount: 2, PayableCents: 2300, PayoutIssuedCents: 2300, PayoutSettledCents: 2000},
	{
		ClaimCount: 4, PayableCents: 51900, PayoutIssuedCents: 52300, PayoutSettledCents: 50700,
		PayoutFailedCents: 400, OverpaymentCents: 400,
	},
}

func listLoopbackAddresses(basePort, count int) (addresses []string) {
	for index := range count {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
	}
	return addresses
}

func (f fixtureCluster) startBinary(binaryPath string, arguments ...string) *backgroundProcess {
	command := newCommand(f.T, arguments...)
	command.Path, command.Args[0] = binaryPath, binaryPath // A restart executes the latter.
	return startInBackground(f.T, command)
}

// startNodes moves the nodes to addresses and the gateway to gatewayURL, and keeps the configs' other fields as they are.
func (f fixtureCluster) startNodes(binaryPath string, addresses []string, gatewayURL string) (processes []*backgroundProcess) {
	const faultFlag = "--allow-fault-injection" // The first release lacks it.
	help, err := exec.CommandContext(f.Context(), binaryPath, "node", "--help").Output()
	require.NoError(f, err)
	dialAddresses, cacheDirectory := map[int]string{}, f.TempDir()
	for index, address := range addresses {
		dialAddresses[index+1] = address
	}
	for index, address := range addresses {
		path := f.getPath(fmt.Sprintf("n%d.json", index+1))
		var fields map[string]any
		content, err := os.ReadFile(path)
		require.NoError(f, errors.Join(err, json.Unmarshal(content, &fields)))
		fields["listen_address"], fields["dial_addresses"], fields["cache_directory"] = address, dialAddresses, cacheDirectory
		fields["wall_offset_file"], fields["use_huge_pages"] = "offset", false
		gateway := fields["cluster"].(map[string]any)["gateways"].([]any)[0].(map[string]any)
		arguments := []string{"node", "--config", path}
		if bytes.Contains(help, []byte(faultFlag)) {
			arguments = append(arguments, faultFlag)
		}
		if binaryPath == executable {
			gateway["scope_urls"] = []any{gateway["url"], gateway["lookup_url"], ""} // The stub moves with its keys.
		}
		gateway["url"], gateway["lookup_url"] = gatewayURL+gatewaystub.PayoutsPath, gatewayURL+gatewaystub.PayoutsPath
		require.NoError(f, config.WriteJSONFile(path, fields))
		processes = append(processes, f.startBinary(binaryPath, arguments...))
	}
	return processes
}

func (f fixtureCluster) readStoreFormat() string {
	content, err := os.ReadFile(f.getPath("n1/store/FORMAT"))
	require.NoError(f, err)
	return string(content)
}

func (f fixtureCluster) waitForLedgers(connection *client.Client, expected [2]model.Ledger) {
	waitUntil(f.T, func() error {
		var ledgers [2]model.Ledger
		for index := range ledgers {
			request := fmt.Sprintf(`{"provider_id": "r%02d/P"}`, index)
			result, err := connection.Query(f.Context(), client.Query{Module: "claims", Name: "get_ledger", Request: request})
			if err != nil {
				return err
			}
			require.NoError(f, result.Decode(&ledgers[index]))
		}
		if ledgers != expected {
			return fmt.Errorf("the ledgers are %+v, expected %+v", ledgers, expected)
		}
		return nil
	})
}

// waitForReview returns the one intent that needs review.
func (f fixtureCluster) waitForReview(connection *client.Client) (intent client.Intent) {
	waitUntil(f.T, func() error {
		intents, err := connection.ListEffects(f.Context(), client.EffectFilter{Partition: 1, Gateway: "bank"})
		if err != nil || len(intents) != 1 || intents[0].State != "needs_review" {
			return errors.Join(err, fmt.Errorf("the intents that are not pending are %+v, expected one in review", intents))
		}
		intent = intents[0]
		return nil
	})
	return intent
}

func formatFixtureClaim(claimID, providerID, procedureCode string, billedCents int) string {
	return fmt.Sprintf(`{"claim_id": %q, "member_id": "r00/M", "provider_id": %q, "service_date": "2020-06-01",
		"lines": [{"procedure_code": %q, "billed_cents": %d}]}`, claimID, providerID, procedureCode, billedCents)
}

// verifyReleasedState requires the fixture's receipts, proofs, ledgers and review queue. The gateway must be down.
func (f fixtureCluster) verifyReleasedState(connection *client.Client, receipts []fixtureReceipt) client.Intent {
	f.verifyReceipts(connection, receipts)
	f.waitForLedgers(connection, releasedLedgers)
	f.verifyTransfers(connection)
	return f.waitForReview(connection)
}

func (f fixtureCluster) verifyTokens(addresses []string) {
	for name, expectedCode := range map[string]client.Code{"reader": client.CodeForbidden, "revoked": client.CodeUnauthenticated} {
		token, err := os.ReadFile(f.getPath(name + ".token"))
		require.NoError(f, err)
		connection, err := client.New(client.Config{URLs: []string{"http://" + addresses[0]}, Token: string(token), DisableDirectRouting: true})
		require.NoError(f, err)
		f.Cleanup(connection.Close)
		command := client.Command{Module: "claims", Name: "reissue_payouts", Request: `{"provider_id": "r00/P"}`}
		_, err = connection.Submit(f.Context(), command)
		require.Equal(f, expectedCode, client.GetCode(err), "%s: %v", name, err)
		if name == "reader" {
			f.waitForLedgers(connection, releasedLedgers)
		}
	}
}

// verifyTodaysClaimsModule deploys it, and applies its rules to the claims that the released one stored.
func (f fixtureCluster) verifyTodaysClaimsModule(connection *client.Client, source release) {
	artifact, err := modulebuild.BuildClaims(f.Context())
	require.NoError(f, err)
	_, err = connection.Deploy(f.Context(), execution.CompressArtifact(artifact))
	require.NoError(f, err)
	for _, claimID := range []string{"Ab1", "r1"} {
		command := client.Command{Module: "claims", Name: "submit_claim", Request: formatFixtureClaim(claimID, "r01/P", "TEST", 1)}
		result, err := connection.Submit(f.Context(), command)
		require.NoError(f, err)
		require.NotNil(f, result.Rejection, claimID)
		require.Equal(f, "duplicate_claim", result.Rejection.Code, claimID)
	}
	submitAccepted(f.T, connection, "claims", "reverse_claim",
		fmt.Sprintf(`{"claim_id": %q, "member_id": "r00/M", "provider_id": "r01/P"}`, source.largeClaimID))
	submitAccepted(f.T, connection, "claims", "submit_claim", formatFixtureClaim("n1", "r01/P", "99213-25", 50000))
	submitAccepted(f.T, connection, "claims", "submit_claim", formatFixtureClaim("N2", "r00/P", "TEST", 50))
	// An unchanged replacement pays nothing.
	submitAccepted(f.T, connection, "claims", "replace_claim", formatFixtureClaim("aB1", "r00/P", "TEST", 3000))
}

func TestReleasedClusterOpensAndContinues(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, verifyClusterOpensAndContinues)
}

func verifyClusterOpensAndContinues(t *testing.T, source release) {
	f, receipts := unpackFormatFixture(t, source.getFixturePath())
	require.NoError(t, f.replayArchive(f.readRoots()))
	addresses := listLoopbackAddresses(reserveBasePort(t), 4)
	nodeAddresses, gatewayAddress := addresses[:3], addresses[3]
	connection := f.connect(nodeAddresses, f.startNodes(executable, nodeAddresses, "http://"+gatewayAddress)[0])
	reviewed := f.verifyReleasedState(connection, receipts)
	f.verifyTokens(nodeAddresses)
	process, err := connection.GetProcess(t.Context(), "")
	require.NoError(t, err)
	require.EqualValues(t, version.OldestServed, process.ProtocolVersion)
	waitUntil(t, func() error {
		if format := f.readStoreFormat(); !strings.Contains(format, "3") {
			return fmt.Errorf("the control group has not recorded protocol 5: FORMAT is %q", format)
		}
		return nil
	})

	waitUntil(t, func() error { return connection.RaiseProtocolVersion(t.Context(), version.Supported.Newest) })
	f.verifyTodaysClaimsModule(connection, source)
	f.startBinary(executable, "gateway-stub", "--listen", gatewayAddress, "--data-dir", f.getPath("gateway"))
	decline := client.EffectOperation{
		Partition: 1, Gateway: "bank", Sequence: reviewed.Sequence, Key: reviewed.Key, Action: client.EffectResolveDeclined,
	}
	require.ErrorContains(t, connection.OperateEffects(t.Context(), decline), "payments are held")
	f.supplyStatement(connection) // The fixture has no restart markers, so its start is a cold start.
	waitUntil(t, func() error { return connection.ReleaseHold(t.Context(), "bank", client.HoldRelease{}) })
	if !version.OutputCommit.AppliesAt(source.protocolVersion) {
		f.resendReviewedIntents(connection)
	}
	waitUntil(t, func() error {
		decline.Revision = f.waitForReview(connection).Revision
		return connection.OperateEffects(t.Context(), decline)
	})
	// The 9,200 cents of n1 are recovered from the 50,000 of the reversed claim.
	ledgers := [2]model.Ledger{
		{ClaimCount: 3, PayableCents: 2350, PayoutIssuedCents: 2350, PayoutSettledCents: 2350},
		{
			ClaimCount: 4, PayableCents: 11100, PayoutIssuedCents: 52300, PayoutSettledCents: 51400,
			PayoutFailedCents: 900, OverpaymentCents: 41200,
		},
	}
	f.waitForLedgers(connection, ledgers)
	// A later claim needs no review. The first release has recorded no key scope, so there a look-up proves nothing.
	if source == firstRelease {
		f.endReconciliation(connection)
	}
	submitAccepted(t, connection, "claims", "submit_claim", formatFixtureClaim("N3", "r00/P", "TEST", 10))
	ledgers[0] = model.Ledger{ClaimCount: 4, PayableCents: 2360, PayoutIssuedCents: 2360, PayoutSettledCents: 2360}
	f.waitForLedgers(connection, ledgers)
	var paidClaimIDs []string
	require.NoError(t, gatewaystub.ReadCallLog(filepath.Join(f.getPath("gateway"), gatewaystub.CallLogName), func(call *gatewaystub.Call) error {
		if call.Outcome != "applied" {
			return nil
		}
		var claim model.Claim
		err := json.Unmarshal(call.Body, &claim)
		paidClaimIDs = append(paidClaimIDs, claim.ClaimID)
		return err
	}))
	require.ElementsMatch(t, []string{"aB1", source.largeClaimID, "R1", "LOST_REPLY", "UNSENT", "N2", "N3"}, paidClaimIDs)
	f.verifyReceipts(connection, receipts)
	f.waitForArchive(connection)
}

// resendReviewedIntents follows a loss below protocol 4. That gets the manual hold, so UNSENT and N2 need review too. A look-up settles LOST_REPLY.
func (f fixtureCluster) resendReviewedIntents(connection *client.Client) {
	var intents []client.Intent
	waitUntil(f.T, func() (err error) {
		intents, err = connection.ListEffects(f.Context(), client.EffectFilter{})
		if err == nil && len(intents) != 2 {
			err = fmt.Errorf("partition 0 has %d intents in review, expected 2", len(intents))
		}
		return err
	})
	for _, intent := range intents {
		require.NoError(f.T, connection.OperateEffects(f.Context(), client.EffectOperation{
			Sequence: intent.Sequence, Key: intent.Key, Revision: intent.Revision, Action: client.EffectResend,
		}))
	}
}

// supplyStatement lists what the gateway has applied. It is refused unless payments are held.
func (f fixtureCluster) supplyStatement(connection *client.Client) {
	payments := []map[string]any{}
	require.NoError(f, gatewaystub.ReadCallLog(filepath.Join(f.getPath("gateway"), gatewaystub.CallLogName), func(call *gatewaystub.Call) error {
		if call.Outcome == gatewaystub.OutcomeApplied {
			payments = append(payments, map[string]any{"idempotency_key": call.Key, "body": json.RawMessage(bytes.Clone(call.Body))})
		}
		return nil
	}))
	f.supplyPayments(connection, payments)
}

func (f fixtureCluster) endReconciliation(connection *client.Client) {
	status, err := connection.GetStatus(f.Context())
	require.NoError(f, err)
	for partition := range status.Partitions {
		operation := client.EffectOperation{Partition: partition, Gateway: "bank", Action: client.EffectEndReconciliation}
		waitUntil(f.T, func() error { return connection.OperateEffects(f.Context(), operation) })
	}
}

func (f fixtureCluster) supplyPayments(connection *client.Client, payments []map[string]any) {
	waitUntil(f.T, func() error {
		statement, err := json.Marshal(map[string]any{"since": time.Unix(0, 0), "until": time.Now(), "payment_count": len(payments), "payments": payments})
		require.NoError(f, err)
		return connection.SupplyStatement(f.Context(), "bank", statement)
	})
}

func TestReleasedBackupRestores(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, verifyBackupRestores)
}

func TestRestoreOfAReleaseKeepsNoTokens(t *testing.T) {
	t.Parallel()
	f, _ := unpackFormatFixture(t, fourthRelease.getFixturePath())
	refusal := runCommand(t, 1, append([]string{
		"backup", "restore", f.getPath("restored"), "--dry-run", "--keep-tokens", "--archive", f.getPath("archive"), "--archive-keys", f.getPath("archive-keys"),
	}, f.listBackupFlags()...)...)
	require.Contains(t, refusal.stderr, "earlier releases record no revocation")
}

func verifyBackupRestores(t *testing.T, source release) {
	f, receipts := unpackFormatFixture(t, source.getFixturePath())
	addresses := listLoopbackAddresses(reserveBasePort(t), 2)
	restored := f.restoreBackup("--node-url", "http://"+addresses[0])
	connection := restored.connect(addresses[:1], restored.startNodes(executable, addresses[:1], "http://"+addresses[1])[0])
	restored.verifyReleasedState(connection, receipts)
	restored.verifyTodaysClaimsModule(connection, source)
}
